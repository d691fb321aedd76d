package mcp

import (
	"context"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// warningsLife is how long the node's warnings are reused, so that a run of calls asks for the status once.
const warningsLife = 5 * time.Second

// asideLimit bounds a call that an answer can do without, so that a frozen node costs one time-out.
const asideLimit = 10 * time.Second

// warnings remembers what the node's status last warned of.
type warnings struct {
	mu     sync.Mutex
	latest []string
	readAt time.Time
}

// of never fails: an answer is of use without them.
func (w *warnings) of(ctx context.Context, node *client.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, asideLimit)
	defer cancel()
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.readAt) > warningsLife {
		if status, err := node.With(client.RetryFor(0)).Status(ctx); err == nil {
			w.latest, w.readAt = status.Warnings, time.Now()
		}
	}
	return w.latest
}
