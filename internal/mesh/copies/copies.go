// Package copies gets claims flushed on other hosts, and counts the acknowledged claims that only this disk holds.
//
// A publish asks about its claims by id, which works while the peer is far behind. A handover asks for the whole log,
// by position, and the whole pool.
package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

// Store is the part of the store that second copies need.
type Store interface {
	Held(ids []claim.ID) ([]store.Status, error)
	AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error)
	PendingIDs() ([]claim.ID, error)
	NextLasting(*store.Lasting) ([]expiry.Offer, error)
	Sync() error
	Expiry() store.Expiry
}

// Host is what second copies need of the rest of the protocol.
type Host interface {
	Head() uint64
	// Flush sends a tree link the log before a position, and reports whether all of that has been sent.
	Flush(l *links.Link, position uint64) bool
	// Members and IsSibling are those of package tree.
	Members() roster.Set
	IsSibling(rank int) bool
	// Want is that of package repair.
	Want(peer *identity.Node, ids []claim.ID)
}

// Request is one request for second copies.
type Request struct {
	// Held says for each id whether a second node has flushed it. It may change until the request is done or cancelled.
	Held []bool
	// Holder is the node that has taken a handover, once that is done.
	Holder identity.Node

	ids []claim.ID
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
	// dueAt is when to ask next.
	dueAt time.Duration

	// A handover is taken by one process, which is none of the excluded nor on their hosts.
	handover bool
	process  uint64
	excluded []identity.Node
	// step is the request that a whole handover has got to. floor is the peer's, and old is set if it must take claims from before that.
	step  *Request
	floor uint64
	old   bool
}

// Copies is the state of getting second copies.
type Copies struct {
	links     *links.Table
	store     Store
	host      Host
	requests  []*Request
	peers     []*peer
	dialledAt time.Duration
	// slowest is how long recent answers took. A slow disk lengthens that, and says nothing of how soon waves come.
	slowest links.Lateness
	// manyHosts is set if the roster of hostsOf has a node on another host.
	manyHosts bool
	hostsOf   *roster.Roster

	// lone is at least the number of acknowledged claims that have only this disk. makingUp is the handover that will make
	// up for the first of them, and holders has the process of each peer that has confirmed anything.
	lone     uint64
	makingUp *Request
	holders  map[string]uint64
}

// New returns the Copies of a node that starts with so many claims that may have one copy.
func New(t *links.Table, s Store, host Host, lone uint64) *Copies {
	return &Copies{links: t, store: s, host: host, lone: lone, holders: map[string]uint64{}}
}

// Lone returns at least the number of acknowledged claims that only this disk holds.
func (c *Copies) Lone() uint64 { return c.lone }

// Confirm starts asking for a second copy of accepted or pending claims, and calls done once all have one, but for any that has expired at the peer.
// Records precede everything on a link, so with no ids it confirms that a peer holds this node's records.
func (c *Copies) Confirm(ids []claim.ID, done func()) *Request {
	r := &Request{done: done}
	c.begin(r, ids)
	if c.links.Roster().Alone() {
		for i := range r.Held {
			r.Held[i] = true
		}
		c.lone += uint64(len(ids))
		c.complete(r)
	}
	return r
}

func (c *Copies) begin(r *Request, ids []claim.ID) {
	r.ids, r.Held, r.through = ids, make([]bool, len(ids)), c.host.Head()
	r.reopen()
	c.requests = append(c.requests, r)
}

func (r *Request) reopen() {
	clear(r.Held)
	r.open = make([]int, len(r.ids))
	for i := range r.open {
		r.open[i] = i
	}
}

// Possible reports whether the roster has a node that could take a handover after these holders.
func (c *Copies) Possible(holders []identity.Node) bool {
	return slices.ContainsFunc(c.links.Roster().Nodes, func(n identity.Node) bool { return c.suits(&n, holders) })
}

// Cancel gives up on a request. The claims of a publish that still have no second copy count as lone.
func (c *Copies) Cancel(r *Request) {
	if !r.over && !r.handover {
		c.lone += uint64(len(r.open))
	}
	if r.over = true; r.step != nil {
		r.step.over = true
	}
}

// Stop gives up on every request, and returns Lone.
func (c *Copies) Stop() uint64 {
	for _, r := range c.requests {
		c.Cancel(r)
	}
	return c.lone
}

func (c *Copies) complete(r *Request) {
	r.over = true
	r.done()
}

// Opened takes any link that has opened. A holder that has come back with a lost disk no longer has its copies.
func (c *Copies) Opened(l *links.Link) {
	name, hello := l.Peer().Name, l.Hello()
	if process, holds := c.holders[name]; holds && process != hello.Process && !hello.Trusted {
		delete(c.holders, name)
		c.lone += c.host.Head()
	}
	if l.Purpose() == wire.Copy {
		c.retry()
	}
}

// Advance asks about all that is due. The uplink, which may be nil, is preferred because it gets the claims anyway.
func (c *Copies) Advance(uplink *links.Link) {
	if lone := c.lone; lone > 0 && c.makingUp == nil && !c.links.Roster().Alone() {
		c.makingUp = c.handOver(nil, true, func() { c.lone, c.makingUp = c.lone-lone, nil })
	}
	c.keepLinks()
	c.requests = slices.DeleteFunc(c.requests, func(r *Request) bool { return r.over })
	for _, r := range c.requests {
		if c.links.Due(r.dueAt) {
			c.ask(r, uplink)
		}
	}
	for _, p := range c.peers {
		c.askWaiting(p)
	}
}

// retry asks at once about all that is open, because a link has come or gone.
func (c *Copies) retry() {
	for _, r := range c.requests {
		r.dueAt = 0
	}
}
