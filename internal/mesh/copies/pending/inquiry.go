package pending

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// An Inquiry ends the copies that have outlasted their claims. A holder that is away while a claim is accepted and expires cannot
// tell its copy from the last one of a claim that still waits. So it asks the claim's own node, one node at a time.
//
// It also asks each new process of a node about all its copies. If the disk was put back, the holder answers for those that it lacks.
// If the node goes away, the holder answers for the old ones that still waited there.
//
// Invariant: a copy goes only on that node's record of having accepted the claim. That it lacks the claim proves nothing,
// since its disk may have been put back.
type Inquiry struct {
	node
	host Host
	// unasked has the copies to ask about, by their nodes' names.
	unasked queues
	// link is a visit to one of those, which has yet to answer about the ids in asked.
	link  *links.Link
	asked []claim.ID
	// heard has each node's last process that has been asked about all, and hearing those that are being.
	heard, hearing map[string]uint64
	// lacked has the claims that their own nodes have lost.
	lacked map[claim.ID]bool
	// waiting has, by their nodes' names, the old claims that still waited there when they were last asked about.
	// stillWaiting gathers those of the present visit.
	waiting      map[string][]claim.ID
	stillWaiting []claim.ID
	// news is set once lacked has grown, or a node has restarted. processes is their sum at polledAt.
	news      bool
	processes uint64
	polledAt  time.Duration
}

func newInquiry(n node, host Host) Inquiry {
	return Inquiry{node: n, host: host, heard: map[string]uint64{}, lacked: map[claim.ID]bool{}, waiting: map[string][]claim.ID{}}
}

// hasNews reports whether there is cause for an audit.
func (q *Inquiry) hasNews() bool {
	if now := q.links.Now(); now >= q.polledAt+absencePoll {
		var sum uint64
		for _, key := range q.links.Roster().Keys {
			sum += q.host.ProcessOf(key)
		}
		q.news, q.processes, q.polledAt = q.news || sum != q.processes, sum, now
	}
	return q.news && len(q.unasked) == 0
}

// take returns what an audit must know: the processes that have yet to be asked about all, by name, and a copy of lacked.
func (q *Inquiry) take() (unheard map[string]uint64, lacked map[claim.ID]bool) {
	r := q.links.Roster()
	q.news, unheard = q.news && len(q.unasked) > 0, map[string]uint64{}
	for rank, key := range r.Keys {
		if n, process := &r.Nodes[rank], q.host.ProcessOf(key); !n.Ephemeral && process != q.heard[n.Name] {
			unheard[n.Name] = process
		}
	}
	return unheard, maps.Clone(q.lacked)
}

// begin takes the copies to ask about, unless it is still busy with the last. What fails is left to the next audit.
// It forgets the lacked claims that have left the pool.
func (q *Inquiry) begin(byNode queues, unheard map[string]uint64, left map[claim.ID]bool) {
	maps.DeleteFunc(q.lacked, func(id claim.ID, _ bool) bool { return left[id] })
	if len(q.unasked) == 0 {
		q.unasked, q.hearing = byNode, unheard
	}
}

func (q *Inquiry) advance() {
	for len(q.unasked) > 0 {
		switch l := q.link; {
		case l == nil:
			q.visit(q.unasked.names()[0])
		case l.Closed() || q.unasked[l.Peer().Name].len == 0:
			name := l.Peer().Name
			if !l.Closed() {
				q.heard[name] = cmp.Or(q.hearing[name], q.heard[name])
				slices.SortFunc(q.stillWaiting, claim.ID.Compare)
				q.waiting[name] = q.stillWaiting
			}
			delete(q.unasked, name)
			q.link, q.asked, q.stillWaiting = nil, nil, nil
		case l.Open() && q.asked == nil:
			q.asked = q.unasked[l.Peer().Name].front(min(q.unasked[l.Peer().Name].len, peers.MaxIDs))
			q.links.Send(l, &wire.Inquiry{IDs: q.asked}, nil)
		default:
			return
		}
	}
}

func (q *Inquiry) visit(name string) {
	r := q.links.Roster()
	if n, _ := r.View.Node(name); name != r.Self.Name && r.RankOf(n) < r.Len() {
		q.link = q.links.Dial(n, wire.Visit)
	} else {
		delete(q.unasked, name)
	}
}

// Answer takes a peer's question, and reports whether it is in place.
func (q *Inquiry) Answer(l *links.Link, msg *wire.Inquiry) bool {
	if l.Purpose() != wire.Visit || len(msg.IDs) > peers.MaxIDs {
		return false
	}
	answer := new(wire.Expired)
	q.links.WorkFor(l, func() {
		answer.IDs, answer.Lacked, answer.Waiting = q.store.Outlived(msg.IDs), q.store.Unexplained(msg.IDs), q.pendingAmong(msg.IDs)
	}, func() { q.links.Send(l, answer, nil) })
	return true
}

// Answered takes a peer's answer, and reports whether it is in place.
func (q *Inquiry) Answered(l *links.Link, msg *wire.Expired) bool {
	if l != q.link || q.asked == nil {
		return false
	}
	expired := q.amongAsked(msg.IDs)
	for _, id := range q.amongAsked(msg.Lacked) {
		if !q.lacked[id] && id.Clock() >= q.own().Horizon { // an older one may be stale, though a restore keeps it from lapsing
			q.news, q.lacked[id] = true, true
		}
	}
	young := func(id claim.ID) bool { return id.Clock() >= q.own().Horizon }
	q.stillWaiting = append(q.stillWaiting, slices.DeleteFunc(q.amongAsked(msg.Waiting), young)...)
	q.unasked[l.Peer().Name].pop(len(q.asked))
	q.asked = nil
	if len(expired) > 0 {
		q.links.Work(func() { q.store.DiscardCopies(expired) }, func() {})
	}
	return true
}

func (q *Inquiry) amongAsked(ids []claim.ID) []claim.ID {
	slices.SortFunc(ids, claim.ID.Compare)
	return slices.DeleteFunc(slices.Clone(q.asked), func(id claim.ID) bool {
		_, named := slices.BinarySearchFunc(ids, id, claim.ID.Compare)
		return !named
	})
}
