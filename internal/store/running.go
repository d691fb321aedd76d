package store

import (
	"context"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/pause"
)

// Running is a call that a collection may have to wait for.
type Running struct{ count *atomic.Int64 }

// Done ends the call.
func (r Running) Done() { r.count.Add(-1) }

// readers counts the calls that are running, in two eras.
type readers struct {
	era     atomic.Uint32
	running [2]atomic.Int64
}

func (r *readers) enter() Running {
	count := &r.running[r.era.Load()%2]
	count.Add(1)
	return Running{count}
}

// awaitEarlier returns once every call that began before this one has ended.
func (r *readers) awaitEarlier(ctx context.Context) error {
	for range r.running {
		for old := &r.running[(r.era.Add(1)-1)%2]; old.Load() > 0; {
			if err := pause.For(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
