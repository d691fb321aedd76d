package health

import (
	"sync/atomic"
	"time"
)

// Losses are added up over a window. A part is slow after slowAfter of bad windows, and well after wellAfter of good ones.
const window, slowAfter, wellAfter = time.Second, 2 * time.Second, 5 * time.Second

// gauge judges one part. One goroutine feeds it, and any may read slow.
type gauge struct {
	slow atomic.Bool
	// lost is how much of span, the window so far, was lost. bad and good are the lengths of the present run of windows.
	span, lost, bad, good time.Duration
}

// note takes a sample, which found so much of a span of time lost. It reports whether more are needed.
func (g *gauge) note(span, lost time.Duration) (watching bool) {
	if g.span, g.lost = g.span+span, g.lost+lost; g.span < window {
		return true
	}
	if 3*g.lost > g.span {
		g.bad, g.good = g.bad+g.span, 0
	} else {
		g.bad, g.good = 0, g.good+g.span
	}
	g.span, g.lost = 0, 0
	if g.bad >= slowAfter {
		g.slow.Store(true)
	} else if g.good >= wellAfter {
		g.slow.Store(false)
	}
	return g.bad > 0 || g.slow.Load()
}
