package flow

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// recent is how far back an agent's offers count.
const recent = 2 * time.Second

// lines holds the tickets that wait, and serves their agents in turn: each gets as many claims through as any other
// that wants them. It is self-clocked fair queueing (Golestani, 1994), in which time is counted in claims.
type lines struct {
	byAgent map[string]*line
	// active is the lines with a ticket, and so many tickets of so many claims can be refused.
	active          []*line
	tickets, claims int
	// round is the turn that was served last.
	round int
}

// A line is one agent's tickets, oldest first.
type line struct {
	// The pieces of batches that are under way go before fresh tickets, and are never refused.
	pieces, fresh []*Ticket
	// served is the turn after which its next ticket counts.
	served int
	// offered is about the claims of the recent time up to offeredAt, whatever became of them.
	offered   float64
	offeredAt time.Duration
}

func (q *lines) lineOf(agent string) *line {
	if q.byAgent[agent] == nil {
		q.byAgent[agent] = new(line)
	}
	return q.byAgent[agent]
}

// offer adds to what the agent has offered, and returns what that was.
func (l *line) offer(now time.Duration, claims int) float64 {
	before := l.offered * math.Exp((l.offeredAt-now).Seconds()/recent.Seconds())
	l.offered, l.offeredAt = before+float64(claims), now
	return before
}

func (l *line) empty() bool { return len(l.pieces)+len(l.fresh) == 0 }

func (l *line) listOf(t *Ticket) *[]*Ticket {
	if t.piece {
		return &l.pieces
	}
	return &l.fresh
}

func (q *lines) push(t *Ticket) {
	l := t.line
	if l.empty() {
		l.served, q.active = max(l.served, q.round), append(q.active, l)
	}
	*l.listOf(t) = append(*l.listOf(t), t)
	if !t.piece {
		q.tickets, q.claims = q.tickets+1, q.claims+t.claims
	}
}

// remove takes out a ticket, if it is there.
func (q *lines) remove(t *Ticket) {
	list := t.line.listOf(t)
	switch i := slices.Index(*list, t); {
	case i < 0:
		return
	case i == 0:
		*list = (*list)[1:]
	default:
		*list = slices.Delete(*list, i, i+1)
	}
	if !t.piece {
		q.tickets, q.claims = q.tickets-1, q.claims-t.claims
	}
	if t.line.empty() {
		q.active = slices.DeleteFunc(q.active, func(l *line) bool { return l == t.line })
	}
}

// turn returns when a ticket at the head of its line is due. A batch counts as one piece, since each later one takes a turn too.
func (t *Ticket) turn() int { return t.line.served + min(t.claims, largePiece) }

// next returns the ticket whose turn it is, and the piece that comes first, which may be the same. Either may be nil.
// It passes over the pieces that are not ready.
func (q *lines) next(ready func(piece *Ticket) bool) (first, piece *Ticket) {
	sooner := func(best, t *Ticket) *Ticket {
		if best == nil || t.turn() < best.turn() {
			return t
		}
		return best
	}
	for _, l := range q.active {
		if i := slices.IndexFunc(l.pieces, ready); i >= 0 {
			first, piece = sooner(first, l.pieces[i]), sooner(piece, l.pieces[i])
		} else if len(l.fresh) > 0 {
			first = sooner(first, l.fresh[0])
		}
	}
	return first, piece
}

func (q *lines) serve(t *Ticket) {
	t.line.served = t.turn()
	q.round = max(q.round, t.line.served)
	q.remove(t)
}

// oldest returns the fresh ticket that has waited longest, or nil.
func (q *lines) oldest() (t *Ticket) {
	for _, l := range q.active {
		if len(l.fresh) > 0 && (t == nil || l.fresh[0].since < t.since) {
			t = l.fresh[0]
		}
	}
	return t
}

// excess returns the oldest fresh ticket of the agent that has most of them, or else offers most. It is nil unless two wait.
func (q *lines) excess() *Ticket {
	longest := slices.MaxFunc(q.active, func(a, b *line) int {
		return cmp.Or(cmp.Compare(len(a.fresh), len(b.fresh)), cmp.Compare(a.offered, b.offered))
	})
	if len(longest.fresh) == 0 || longest.fresh[0].claims == q.claims {
		return nil
	}
	return longest.fresh[0]
}
