package peers

import (
	"time"

	"tallowreach.example/echomem/internal/backoff"
)

// What got nowhere is tried again after firstBackoff, and then half as often down to lastBackoff.
const firstBackoff, lastBackoff = 250 * time.Millisecond, 30 * time.Second

// Backoff spaces the tries of something that keeps failing. The next is due at Until.
type Backoff struct{ Until, gap time.Duration }

// Fail notes a try.
func (b *Backoff) Fail(now time.Duration) {
	b.gap = backoff.Policy{First: firstBackoff, Longest: lastBackoff}.Next(b.gap)
	b.Until = now + b.gap
}
