package store

import (
	"context"
	"errors"
	"time"
)

// work runs job whenever it is woken, and once a second while it lacks room.
func (s *Store) work(ctx context.Context, wake <-chan struct{}, job func() error) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-retry:
		}
		switch err := job(); {
		case err == nil:
			retry = nil
		case errors.Is(err, ErrFull):
			retry = time.After(time.Second)
		case ctx.Err() != nil:
			return
		default:
			_ = s.fail(err)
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
