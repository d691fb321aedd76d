// Package progress says how far a long task has got, and how long the rest will take.
package progress

import (
	"fmt"
	"time"
)

// Report is one moment of a task, in any unit. The zero Report means that there is no task.
type Report struct {
	// Done counts all that is done, and Left what remains.
	Done, Left uint64
	// Gained is the part of Done that this attempt has done, in Elapsed.
	Gained  uint64
	Elapsed time.Duration
}

// Running reports whether anything remains.
func (r Report) Running() bool { return r.Left > 0 }

// Share returns how much is done, from 0 to 1.
func (r Report) Share() float64 {
	if !r.Running() {
		return 0
	}
	return float64(r.Done) / (float64(r.Done) + float64(r.Left))
}

// longest bounds an estimate, since a task that has stalled has none.
const longest = 1000 * time.Hour

// Remaining returns how long the rest will take at the mean rate so far, in whole seconds. It is 0 until there is a rate.
func (r Report) Remaining() time.Duration {
	if !r.Running() || r.Gained == 0 {
		return 0
	}
	exact := min(float64(r.Elapsed)*float64(r.Left)/float64(r.Gained), float64(longest))
	return max(time.Second, time.Duration(exact).Round(time.Second))
}

// String is such as "41% done, about 12 min left".
func (r Report) String() string {
	done := fmt.Sprintf("%d%% done", int(100*r.Share()))
	switch left := r.Remaining(); {
	case left == 0:
		return done
	case left < 2*time.Minute:
		return fmt.Sprintf("%s, about %.0f s left", done, left.Seconds())
	case left < 2*time.Hour:
		return fmt.Sprintf("%s, about %.0f min left", done, left.Minutes())
	default:
		return fmt.Sprintf("%s, about %.1f h left", done, left.Hours())
	}
}
