package repair

import "time"

const (
	// stall is how long a pull waits for the peer's next frame.
	stall = 3 * time.Second
	// In each term a pull must end, or bring termClaims or termBytes. A lie could otherwise keep all others waiting.
	// A slow disk at either end looks the same, so the peer is not shunned for it.
	term       = 20 * time.Second
	termClaims = 1000
	termBytes  = 1 << 20
	// A backlog is starved once it has waited for blocks so much longer than it has spent on them. That doubles each
	// time that a search changes its peer, for the cause may be this node's own link.
	starvedAfter = 2 * time.Second
)

// pace is how well a peer keeps up with a pull.
type pace struct {
	// waitingSince is when the pull last asked the peer for something.
	waitingSince time.Duration
	// termEnds is when the pull must have brought another termClaims, or termBytes, of which it has these so far.
	termEnds              time.Duration
	termClaims, termBytes int
	// waited is how much longer the pull has lately waited for blocks than it has had some, as of waitedAt.
	// Since then it has grown with the time if trend is 1, and shrunk if it is -1.
	waited, waitedAt, trend time.Duration
	// place is worked out once that is too long, and placed is then set. stood is set once the node has stood back for it.
	place
	placed, stood bool
}

// abandons brings a pull's pace up to date. It drops the link of one that has stalled or goes on for nothing, and reports whether it has.
func (r *Repair) abandons(s *session) bool {
	p, l, now := s.pull, s.link, r.links.Now()
	p.waited, p.waitedAt, p.trend = max(0, p.waited+p.trend*(now-p.waitedAt)), now, -1
	if (p.expected > 0 || p.state == asking && !l.Held() && r.crosses(s)) && len(p.arrived) == 0 {
		p.trend = 1
	}
	if p.waited > starvedAfter && l.Slow() {
		r.narrowUntil = now + term
	}
	if r.isStarved(p) && r.crosses(s) {
		r.standBack(s)
	}
	if p.termClaims >= termClaims || p.termBytes >= termBytes {
		p.termEnds, p.termClaims, p.termBytes = now+term, 0, 0
	} else if now > p.termEnds {
		r.links.Drop(l, "the pull neither ends nor brings claims")
	}
	if patience := r.links.Patience(stall); (p.state == asking || p.expected > 0) && len(p.arrived) == 0 && r.links.Due(p.waitingSince+patience) && r.links.Silent(l, patience) {
		r.links.Drop(l, "the pull has stalled")
	}
	return l.Closed()
}

// isStarved reports whether a backlog's peer is too slow for it to keep other pulls out. The first node of a side waits
// up to three times as long as the last, since the link may be quick enough once the others have left it.
func (r *Repair) isStarved(p *pull) bool {
	longer := 2 * starvedAfter * time.Duration(p.later) / time.Duration(p.earlier+1+p.later)
	return p.waited > (starvedAfter+longer)<<r.search.changes
}
