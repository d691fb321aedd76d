package mesh

import (
	"context"
	"time"

	"tallowreach.example/echomem/claim"
)

// AcceptedBy reports, for each claim, whether a peer is known to have accepted it by a time of Now's clock.
func (m *Mesh) AcceptedBy(ctx context.Context, then time.Time, ids []claim.ID) ([]bool, error) {
	answer := make(chan []bool, 1)
	m.input(func(now time.Duration) {
		ago := min(max(m.Now().Sub(then), 0), longestAgo)
		m.machine.Recall(now, now-ago, ids, func(accepted []bool) { answer <- accepted })
	})
	select {
	case accepted := <-answer:
		return accepted, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-m.ctx.Done():
		return nil, m.ctx.Err()
	}
}

// longestAgo is before any lab began, and keeps sums of durations from overflowing.
const longestAgo = 25 * 365 * 24 * time.Hour

// arrivals is the recall.Record of this node.
func (m *Mesh) arrivals(at time.Duration, ids []claim.ID) []bool {
	dating := m.Now() // first, so that a stall makes the time earlier
	now, _ := m.clock.read(time.Now())
	return m.store.AcceptedBy(dating.Add(at-now), ids)
}
