package store

import (
	"context"
	"errors"
	"time"

	"tallowreach.example/echomem/internal/pause"
)

// work runs job whenever it is woken, and once a second while the disk takes no writes.
func (s *Store) work(ctx context.Context, wake <-chan struct{}, job func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		err := job()
		for errors.Is(err, ErrUnwritable) && pause.For(ctx, time.Second) == nil {
			err = job()
		}
		if err != nil && ctx.Err() == nil {
			_ = s.health.fail(err)
			return
		}
	}
}

// signal wakes a worker, or leaves it word if it is busy.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
