// Package recall asks a peer which claims it had accepted by a past time, for a node that has no record of that time.
package recall

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// idsPerFrame keeps each answer well within the silence after which a visit ends.
	idsPerFrame = 256
	// mostPeers is how many are tried for one question.
	mostPeers = 16
	// level is the feature level of the first release that answers.
	level = 3
)

// Record says which of some claims this node had accepted at a moment. It returns nil if that is not known. It may read the disk.
type Record func(at time.Duration, ids []claim.ID) []bool

// Table has a node's open questions.
type Table struct {
	links     *links.Table
	coverage  *coverage.Table
	record    Record
	questions []*question
}

type question struct {
	at   time.Duration
	ids  []claim.ID
	done func(accepted []bool)
	// accepted has the answers so far. link is a visit to the peer that is being asked, and untried are those to ask next.
	accepted []bool
	link     *links.Link
	asked    int // how many ids await an answer on link
	untried  []identity.Node
}

// New returns a Table that answers peers from a record.
func New(t *links.Table, c *coverage.Table, record Record) *Table {
	return &Table{links: t, coverage: c, record: record}
}

// Ask finds out which of some claims a peer had accepted at a moment. Where no peer can say, the answer is false.
func (t *Table) Ask(at time.Duration, ids []claim.ID, done func(accepted []bool)) {
	q, r := &question{at: at, ids: ids, done: done}, t.links.Roster()
	for _, rank := range t.links.Rand.Perm(r.Len()) {
		if rank != r.Rank && t.links.Now() < t.coverage.At(rank)+coverage.Lifetime && len(q.untried) < mostPeers {
			q.untried = append(q.untried, r.Nodes[rank])
		}
	}
	t.questions = append(t.questions, q)
}

// Advance takes the next step of each question.
func (t *Table) Advance() { t.questions = slices.DeleteFunc(t.questions, t.advance) }

func (t *Table) advance(q *question) (ended bool) {
	left, unlinked := q.ids[len(q.accepted):], q.link == nil || q.link.Closed()
	switch {
	case len(left) == 0 || unlinked && len(q.untried) == 0:
		q.done(append(q.accepted, make([]bool, len(left))...))
		return true
	case unlinked:
		q.link, q.untried, q.asked = t.links.Dial(q.untried[0], wire.Visit), q.untried[1:], 0
	case !q.link.Open() || q.asked > 0:
	case q.link.Hello().Level < level:
		q.link = nil
		return t.advance(q)
	default:
		// The Hello was made before now, so the moment that the peer looks up can only be too early.
		q.asked = min(len(left), idsPerFrame)
		t.links.Send(q.link, &wire.Recall{Clock: q.link.Hello().Clock, Ago: links.AtMost(t.links.Now() - q.at), IDs: left[:q.asked]}, nil)
	}
	return false
}

// Answer takes a peer's question, and reports whether it is in place.
func (t *Table) Answer(l *links.Link, asked *wire.Recall) bool {
	if l.Purpose() != wire.Visit || len(asked.IDs) > idsPerFrame {
		return false
	}
	answer := new(wire.Recalled)
	t.links.WorkFor(l, func() {
		for _, accepted := range t.record(asked.Clock-asked.Ago, asked.IDs) {
			held := wire.Absent
			if accepted {
				held = wire.Accepted
			}
			answer.Held = append(answer.Held, held)
		}
	}, func() { t.links.Send(l, answer, nil) })
	return true
}

// Answered takes a peer's answer, and reports whether it is in place.
func (t *Table) Answered(l *links.Link, answer *wire.Recalled) bool {
	i := slices.IndexFunc(t.questions, func(q *question) bool { return q.link == l && q.asked > 0 })
	if i < 0 {
		return false
	}
	switch q := t.questions[i]; len(answer.Held) {
	case 0:
		q.link = nil
	case q.asked:
		for _, held := range answer.Held {
			q.accepted = append(q.accepted, held == wire.Accepted)
		}
		q.asked = 0
	default:
		return false
	}
	return true
}
