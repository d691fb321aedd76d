package retention

import (
	"cmp"
	"slices"
	"time"
)

// A node that is away may hold sightings which a later resolve closes. Had that resolve gone when the node returns, they would reopen
// a fixed bug. So a cut keeps every resolve that may have been signed during the longest absence. A resolve can be dated back as far
// as the horizon, so the cut names the horizon as it was when that absence began.

// AbsenceLevel is the feature level from which a Cut's Away is such a horizon.
const AbsenceLevel = 5

// move records that this node has had a horizon from a moment on.
type move struct {
	at      time.Duration
	horizon uint64
}

// away returns the Away of the next cut.
func (m *Machine) away(f *Facts) uint64 {
	if f.Level < AbsenceLevel {
		return uint64(f.Away)
	}
	heardAt := f.OldestWatermark()
	unheard := heardAt < m.moves[0].at
	for len(m.moves) > 1 && m.moves[1].at <= heardAt {
		m.moves = m.moves[1:]
	}
	if f.Away == 0 {
		return 0
	}
	horizon := slices.MinFunc(m.moves, func(a, b move) int { return cmp.Compare(a.horizon, b.horizon) }).horizon
	if unheard { // it left before this process started. If the present cut knew of no absence, that was after its far horizon was old
		horizon = min(horizon, cmp.Or(m.told.Cut.Away, m.told.Cut.Far))
	}
	return max(1, horizon)
}
