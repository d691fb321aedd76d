// Package copies gets claims flushed on other hosts and in other zones, and counts the acknowledged claims that only this disk holds.
//
// A publish sends its claims to both of this node's keepers, which take them to the trees. It asks the quicker to flush
// them, and the other too if that one is late. It asks by id, which works while the peer is far behind. A handover asks
// for the whole log, by position, and in a drain for the whole pool. An audit keeps a second copy of each pending claim,
// and a reclaim fetches those back after a loss. All of this has links of its own.
package copies

import (
	"encoding/binary"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// Store is the part of the store that second copies need.
type Store interface {
	Held(ids []claim.ID) ([]store.Status, error)
	AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error)
	PendingIDs() (lasting, mere []claim.ID, err error)
	Waiting() int
	ScanPool(from uint32, visit func(store.Pooled) bool) (next uint32, err error)
	Adopt(ids []claim.ID) error
	Sync() error
}

// Host is what second copies need of the rest of the protocol.
type Host interface {
	Head() uint64
	// Keepers returns the nodes that take this one's claims to the trees.
	Keepers() []*identity.Node
	// Hurry sends this node's own claims up the trees now, since a keeper may lack some.
	Hurry()
	// Members is that of package tree.
	Members() roster.Set
	// Watermark is when the peer is last known, by way of any node, to have been running.
	Watermark(peer *identity.Node) time.Duration
	// Listening is that of package coverage.
	Listening() bool
	// Own is that of package cuts.
	Own() retention.Cut
}

// Request is one request for second copies.
type Request struct {
	// Held says for each id whether a second node has flushed it. It may change until the request is done or cancelled.
	Held []bool
	// CutOff is set if a publish is done without its second copies, because no other zone can be reached.
	CutOff bool
	// Holder is the node that has taken a handover, once that is done. It has no name if none was left to ask.
	Holder identity.Node
	// Leaving names the nodes that a drain's handover has passed over, because they are drained themselves.
	Leaving []string
	// Full names those that have lately had no room for its pending claims.
	Full []string

	ids []claim.ID
	// confirmed is set once all of them, and the records, are Safe.
	confirmed bool
	// first is nil unless this is an ephemeral node's publish. It has the first holder of each id, or of the records, and firsts counts those found.
	first  []*identity.Node
	firsts int
	// blocks has the claims of a publish if all were accepted at cut, and given the peers that have been sent those.
	blocks []pack.Frame
	bytes  int // that they take plain
	cut    retention.Cut
	given  []*peer
	// open lists the indexes of the ids that are still to be asked about.
	open []int
	// needs says how well each must be held. Until that is looked up, it must be accepted.
	needs []wire.Holding
	// parents lists ancestors that a peer has said it lacks.
	parents []claim.ID
	// through is a position in the log past all of the claims.
	through uint64
	done    func()
	over    bool
	// lacking is set if the last answer left out some of what was asked.
	lacking bool
	// The request was made at began, was last put to asking, and is next to be at dueAt.
	began, dueAt time.Duration
	asking       *peer

	// A handover is taken by one process, which is none of the excluded nor on their hosts.
	handover bool
	process  uint64
	excluded []identity.Node
	// anyZone is set once a drain has found all nodes in other zones to be leaving, in a lab that does not require zones.
	anyZone bool
	// That of a drain is unlisted until it has the pool's ids, and listing while a job finds them. The peer keeps the first
	// so many for good, and the rest are mere copies.
	drain, unlisted, listing bool
	lasting                  int
	// level is set if the last answer was that the log is held. Until then nothing is said of the pool.
	level bool
	// The holder has said that it lacks the first lacked of the open claims. Only those are sent.
	lacked int
}

// Copies is the state of getting second copies.
type Copies struct {
	links    *links.Table
	store    Store
	host     Host
	requests []*Request
	peers    []*peer
	// A spare was last dialled at dialledAt.
	dialledAt, tendedAt time.Duration
	// failedAt has, for each node, when it last could not be dialled or was given up as behind.
	failedAt map[string]time.Duration
	// tendedHead is where the log ended at tendedAt.
	tendedHead uint64
	// placed is of the last roster that was asked about.
	placed placement
	reach  reach
	signs  signs
	// spanning spaces the dials to a zone that has no link.
	spanning backoff

	// With those of the audit, lone is at least the number of acknowledged claims that have only this disk. makingUp is the
	// handover that will make up for the first of them, and holders has the process of each peer that has confirmed anything.
	lone     uint64
	makingUp *Request
	holders  map[string]uint64
	// followed is the roster whose departures lone allows for.
	followed *roster.Roster
	// unspread is those of them that this process knows.
	unspread []wire.Prefix

	audit   audit
	reclaim reclaim
}

// New returns the Copies of a node that starts with so many claims that may have one copy, beside its pool.
func New(t *links.Table, s Store, host Host, lone uint64) *Copies {
	return &Copies{
		links: t, store: s, host: host, lone: max(lone, uint64(s.Waiting())), holders: map[string]uint64{}, followed: t.Roster(), failedAt: map[string]time.Duration{},
		reclaim: reclaim{called: map[string]bool{}},
	}
}

// Unspread returns the claims for which this process has found no second copy. Do not write to it.
func (c *Copies) Unspread() []wire.Prefix {
	if c.placement().alone {
		return nil
	}
	return c.unspread
}

// Lone returns at least the number of acknowledged claims that only this disk holds.
func (c *Copies) Lone() uint64 {
	if c.makingUp != nil { // the audit that began with it goes over the same claims
		return max(c.lone, c.audit.lone())
	}
	return c.lone + c.audit.lone()
}

// Confirm starts asking for a second copy of accepted or pending claims, and calls done once all have one.
// The blocks, if given, are those of the ids that are accepted. The rest are read from the store.
// Records precede everything on a link, so with no ids it confirms that a peer holds this node's records.
func (c *Copies) Confirm(ids []claim.ID, blocks []pack.Frame, done func()) *Request {
	r := &Request{done: done, cut: c.host.Own(), began: c.links.Now()}
	r.begin(ids, c.host.Head())
	c.requests = append(c.requests, r)
	if c.links.Roster().Self.Ephemeral {
		r.first = make([]*identity.Node, max(1, len(ids)))
	}
	if c.placement().alone && !c.host.Listening() && !c.placement().required {
		for i := range r.Held {
			r.Held[i] = true
		}
		c.lone += uint64(len(ids))
		c.host.Hurry()
		c.complete(r)
	} else if len(ids) > 0 {
		c.offer(r, blocks)
	}
	return r
}

// offer gives the blocks of a publish to every keeper.
func (c *Copies) offer(r *Request, frames []pack.Frame) {
	claims := wire.CountBlocks(frames)
	for _, f := range frames {
		for i := range f.Blocks {
			r.bytes += f.Blocks[i].Size() + binary.MaxVarintLen16
		}
	}
	if r.bytes <= maxBytes {
		r.blocks = frames
	}
	sent, keepers := 0, c.host.Keepers()
	for _, p := range c.peers {
		if p.keeper && p.give(r) && p.link.Open() && p.isAmong(keepers) { // the links follow the keepers only now and then
			sent++
		}
	}
	if claims < len(r.ids) {
		r.blocks, r.given = nil, nil
	}
	if claims > 0 && sent < max(1, len(keepers)) {
		c.host.Hurry()
	}
}

func (r *Request) begin(ids []claim.ID, through uint64) {
	r.ids, r.Held, r.through = ids, make([]bool, len(ids)), through
	r.reopen()
}

func (r *Request) reopen() {
	clear(r.Held)
	r.open, r.lacked = make([]int, len(r.ids)), 0
	for i := range r.open {
		r.open[i] = i
	}
}

// Possible reports whether the roster has a node that could take a handover after these holders.
func (c *Copies) Possible(holders []identity.Node) bool {
	return c.possible(&Request{excluded: holders, drain: true})
}

func (c *Copies) possible(r *Request) bool {
	return slices.ContainsFunc(c.links.Roster().Nodes, func(n identity.Node) bool { return c.suits(&n, r) })
}

// Cancel gives up on a request. The claims of a publish that still have no second copy count as lone.
func (c *Copies) Cancel(r *Request) {
	if !r.over && !r.handover {
		c.lone += uint64(len(r.open))
		for _, i := range r.open {
			c.unspread = append(c.unspread, wire.PrefixOf(r.ids[i]))
		}
	}
	r.over = true
}

// Stop gives up on every request, and returns Lone.
func (c *Copies) Stop() uint64 {
	for _, r := range c.requests {
		c.Cancel(r)
	}
	return c.Lone()
}

func (c *Copies) complete(r *Request) {
	r.over, r.confirmed = true, true
	r.done()
}

// Opened takes any link that has opened. A holder that has come back with a lost disk no longer has its copies.
func (c *Copies) Opened(l *links.Link) {
	name, hello := l.Peer().Name, l.Hello()
	if process, holds := c.holders[name]; holds && process != hello.Process && !hello.Trusted {
		delete(c.holders, name)
		c.doubtLog()
	}
	c.reached(l.Peer())
	if l.Asks() && !l.Dialled() {
		c.calledBack(l)
	}
	if slices.Contains(c.reclaim.links, l) {
		c.links.Send(l, new(wire.Reclaim), nil)
	} else if l.Asks() {
		c.retry()
	}
}

// doubtLog counts the whole log as lone, until a handover has made up for it.
func (c *Copies) doubtLog() {
	c.lone += c.host.Head()
}

// noteDepartures doubts the whole log when any permanent node leaves the roster, or comes to share this one's zone, since no node
// remembers who has which second copy.
func (c *Copies) noteDepartures() {
	r := c.links.Roster()
	gone := func(n identity.Node) bool { return r.RankOf(n) == r.Len() }
	if r.Hash != c.followed.Hash && slices.ContainsFunc(c.followed.View.Permanent(), gone) {
		c.doubtLog()
	} else if r != c.followed && c.placement().narrows(placementOf(c.followed)) {
		c.doubtLog()
		c.lone += uint64(c.store.Waiting())
	}
	c.followed = r
}

// Advance asks about all that is due.
func (c *Copies) Advance() {
	c.noteDepartures()
	c.forgetClosed()
	if !c.placement().alone {
		c.makeUp()
		c.advanceAudit()
	}
	if c.links.Now() >= c.tendedAt+tendEvery {
		c.tend()
	}
	c.advanceReach()
	c.requests = slices.DeleteFunc(c.requests, func(r *Request) bool { return r.over })
	for _, r := range c.requests {
		switch {
		case r.listing || !c.links.Due(r.dueAt):
		case r.unlisted:
			c.list(r)
		default:
			c.ask(r)
		}
	}
	for _, p := range c.peers {
		c.askWaiting(p)
	}
}

// makeUp begins the audit or the handover that is due. The pool is listed before the log is handed over, so a lone claim
// is in one or the other.
func (c *Copies) makeUp() {
	lone, known := c.lone, len(c.unspread)
	switch needed := lone > 0 && c.makingUp == nil; {
	case c.audit.listing:
	case needed && c.store.Waiting() == 0:
		c.handOverLog(lone, known)
	case needed && c.auditDue(true):
		c.beginAudit(func(stillOpen uint64) {
			c.lone += stillOpen
			c.handOverLog(lone+stillOpen, known)
		})
	case !needed && c.store.Waiting() > 0 && c.auditDue(c.audit.roster != c.links.Roster().Hash || c.audit.horizon != c.host.Own().Horizon):
		c.beginAudit(nil)
	}
}

// handOverLog makes up for so many lone claims, and the first of the unspread ones.
// An ephemeral node needs two holders for that.
func (c *Copies) handOverLog(lone uint64, known int, holders ...identity.Node) {
	c.makingUp = c.handOver(&Request{excluded: holders, done: func() {
		if c.links.Roster().Self.Ephemeral && len(holders) == 0 && !c.placement().single {
			c.handOverLog(lone, known, c.makingUp.Holder)
			return
		}
		c.lone, c.unspread, c.makingUp = c.lone-lone, slices.Clone(c.unspread[known:]), nil
	}})
	c.makingUp.begin(nil, c.host.Head())
}

// retry asks at once about all that is open, because a link has come or gone.
func (c *Copies) retry() {
	for _, r := range c.requests {
		r.dueAt = 0
	}
}
