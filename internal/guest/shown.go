package guest

import (
	"maps"
	"net/http"
	"time"
)

// A Showing says that a peer has answered a call, so the guest's agents may know of any claim that it held.
type Showing struct {
	Node string `json:"node"`
	// Ago is how long ago it last did, in microseconds.
	Ago int64 `json:"ago"`
}

// Moment returns when that was, given when Ago was true.
func (s Showing) Moment(now time.Time) time.Time {
	return now.Add(-time.Duration(s.Ago) * time.Microsecond)
}

// shown is what peers have shown. Guest.mu guards it.
type shown struct {
	// shownAt is when any last answered, and shownBy has that for each that has done so lately.
	shownAt time.Time
	shownBy map[*peer]time.Time
}

func (s *shown) noteAnswer(p *peer, a *Answer) {
	if a.Status < http.StatusBadRequest {
		s.shownAt = time.Now()
		s.shownBy[p] = s.shownAt
	}
}

// showings returns those of the last minute, by all processes but one.
func (s *shown) showings(but uint64) (all []Showing) {
	maps.DeleteFunc(s.shownBy, func(_ *peer, at time.Time) bool { return time.Since(at) > remembered })
	for p, at := range s.shownBy {
		if p.process != but {
			all = append(all, Showing{p.node.Name, time.Since(at).Microseconds()})
		}
	}
	return all
}

// Shown returns the showings of the last minute, even once the node is home.
func (g *Guest) Shown() []Showing {
	if !g.HasPassed() {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.showings(0)
}

// HasShown reports whether peers have answered calls, and the node's own store has yet to take over.
func (g *Guest) HasShown() bool {
	if !g.Away() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.shownAt.IsZero()
}
