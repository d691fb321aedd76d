package store

import (
	"context"
	"math/rand/v2"
	"time"

	"tallowreach.example/echomem/internal/store/ledger"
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
	claims := s.Head() - s.options.firstSeq
	start := rand.Uint64N(claims + 1)
	for done := uint64(0); done < claims; {
		if err := sleep(ctx, tick); err != nil {
			return err
		}
		err := s.readLedger(func(r ledger.Reader) error {
			for bytes := 0; bytes < scrubBytes && done < claims; done++ {
				record, err := r.Record(r.First() + (start+done)%claims)
				if err != nil {
					return err
				}
				bytes += record.Size()
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.health.judgeRead(s.db.Check(ctx))
}
