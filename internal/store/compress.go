package store

import (
	"context"
	"errors"
	"time"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/pause"
)

// compressRest separates the looks for a finished file of the log.
const compressRest = 5 * time.Second

// compressLog compresses each file of the log once it is finished, with half a core at most. A file that it cannot
// compress stays as it is: whatever is wrong with the disk, the writer and the scrubber are the ones to find it.
func (s *Store) compressLog(ctx context.Context) {
	for rest := time.Duration(0); pause.For(ctx, rest) == nil; {
		began := time.Now()
		found, err := s.log.Compress(ctx)
		if errors.Is(err, blocklog.ErrSync) {
			_ = s.health.fail(err)
			return
		}
		rest = compressRest
		if found {
			rest = time.Since(began)
		}
	}
}
