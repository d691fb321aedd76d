package store

import (
	"context"
	"math/rand/v2"
	"time"
)

// The scrubber reads this much of the log each tick, and rests between passes.
const (
	scrubBytes = 4 << 20
	scrubTick  = 2 * time.Second
	scrubRest  = time.Hour
)

// scrub looks for damage in what nobody is reading, so that it is repaired
// while peers still have sound copies. Damage takes the store out of service.
func (s *Store) scrub(ctx context.Context) {
	for s.scrubPass(ctx, scrubTick) == nil && sleep(ctx, scrubRest) == nil {
	}
}

// scrubPass reads every record, then the whole index. It starts at a random
// claim, so that a node that restarts often still covers its whole log.
func (s *Store) scrubPass(ctx context.Context, tick time.Duration) error {
	s.mu.RLock()
	v, claims := s.view(), uint64(s.head.claims)
	s.mu.RUnlock()
	start := rand.Uint64N(claims + 1)
	for done := uint64(0); done < claims; {
		if err := sleep(ctx, tick); err != nil {
			return err
		}
		bytes := 0
		err := s.readInSteps(ctx, func() (bool, error) {
			for n := 0; n < readStep && done < claims; n, done = n+1, done+1 {
				record, _, err := v.record(uint32((start + done) % claims))
				if err != nil {
					return false, err
				}
				bytes += record.Size()
			}
			return done == claims || bytes >= scrubBytes, nil
		})
		if err != nil {
			return err
		}
	}
	return s.judge(s.ix.db.Check(ctx))
}
