package spread

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/links"
)

// lostAfter is how long a claim holds its place in the window. Some never come back, such as those that a pull has taken.
const lostAfter = 2 * time.Second

// abroad follows this node's own claims until a wave of either tree carries them.
type abroad struct {
	runs      []run
	returning rate
	// The last to come back took trip, and did so at backAt.
	trip, backAt time.Duration
}

// Abroad says how this node's own claims fare. One that is alone waits for none.
func (s *Spread) Abroad(alone bool) (own flow.Abroad) {
	a, now, back := &s.abroad, s.links.Now(), 0
	for i, r := range slices.Backward(a.runs) {
		if last := r.entries[len(r.entries)-1]; last.down|last.sent != 0 || alone {
			for _, r := range a.runs[:i+1] {
				back += len(r.entries)
			}
			a.runs, a.trip, a.backAt = slices.Delete(a.runs, 0, i+1), now-r.at, now
			break
		}
		if now < r.at+lostAfter {
			own.Claims += len(r.entries)
		}
	}
	for len(a.runs) > 0 && now > a.runs[0].at+links.MaxSilence {
		a.runs = a.runs[1:]
	}
	if back > 0 || len(a.runs) == 0 { // a stall does not narrow the window
		a.returning.add(now, back)
	}
	own.Returning, own.Trip = a.returning.perSecond(), max(0, a.trip-(now-a.backAt))
	return own
}
