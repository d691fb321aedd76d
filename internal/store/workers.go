package store

import (
	"context"
	"errors"
	"time"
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
		for errors.Is(err, ErrUnwritable) && sleep(ctx, time.Second) == nil {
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

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
