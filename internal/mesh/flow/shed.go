package flow

import "time"

// Sheds reports whether to refuse an agent's single claim without an Offer, which would only put it in the place of one
// from an agent that is about as busy. It needs no other input before it, and no Advance after it.
func (g *Gate) Sheds(now time.Duration, agent string) bool {
	q := &g.waiting
	l := q.byAgent[agent]
	if l == nil || q.claims == 0 || !g.Refusing() || float64(q.claims+1) <= g.size()*g.share.All/2 {
		return false
	}
	for _, other := range q.active {
		if len(other.fresh) > 0 && other.offered > 2*l.offered {
			return false
		}
	}
	l.offer(now, 1)
	g.refusedAt = g.links.Now()
	return true
}
