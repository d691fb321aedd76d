package pending

import (
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// answersInquiries is the feature level of the first release that does.
const answersInquiries = 4

// An Inquiry ends the copies that have outlasted their claims. A holder that is away while a claim is accepted and expires cannot
// tell its copy from the last one of a claim that still waits. So it asks the claim's own node, one node at a time.
//
// Invariant: a copy goes only on that node's record of having accepted the claim. That it lacks the claim proves nothing,
// since its disk may have been put back.
type Inquiry struct {
	node
	// unasked has the copies from before the horizon, by their nodes' names.
	unasked queues
	// link is a visit to one of those, which has yet to answer about the ids in asked.
	link  *links.Link
	asked []claim.ID
}

// begin takes the copies to ask about, unless it is still busy with the last. What fails is left to the next audit.
func (q *Inquiry) begin(byNode queues) {
	if len(q.unasked) == 0 {
		q.unasked = byNode
	}
}

func (q *Inquiry) advance() {
	for len(q.unasked) > 0 {
		switch l := q.link; {
		case l == nil:
			q.visit(slices.Min(slices.Collect(maps.Keys(q.unasked))))
		case l.Closed() || q.unasked[l.Peer().Name].len == 0 || l.Open() && l.Hello().Level < answersInquiries:
			delete(q.unasked, l.Peer().Name)
			q.link, q.asked = nil, nil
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
	q.links.WorkFor(l, func() { answer.IDs = q.store.Outlived(msg.IDs) }, func() { q.links.Send(l, answer, nil) })
	return true
}

// Answered takes a peer's answer, and reports whether it is in place.
func (q *Inquiry) Answered(l *links.Link, msg *wire.Expired) bool {
	if l != q.link || q.asked == nil {
		return false
	}
	slices.SortFunc(msg.IDs, claim.ID.Compare)
	expired := slices.DeleteFunc(slices.Clone(q.asked), func(id claim.ID) bool {
		_, named := slices.BinarySearchFunc(msg.IDs, id, claim.ID.Compare)
		return !named
	})
	q.unasked[l.Peer().Name].pop(len(q.asked))
	q.asked = nil
	if len(expired) > 0 {
		q.links.Work(func() { q.store.DiscardCopies(expired) }, func() {})
	}
	return true
}
