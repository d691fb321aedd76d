// Package backoff says how long to wait between the tries of something that keeps failing. It reads no clock.
package backoff

import "time"

// Policy is a wait that doubles from First up to Longest.
type Policy struct{ First, Longest time.Duration }

// Next returns the wait that follows another. The one that follows 0 is First.
func (p Policy) Next(last time.Duration) time.Duration { return min(max(2*last, p.First), p.Longest) }

// Nth returns the wait after n doublings.
func (p Policy) Nth(n int) time.Duration {
	wait := p.Next(0)
	for ; n > 0 && wait < p.Longest; n-- {
		wait = p.Next(wait)
	}
	return wait
}
