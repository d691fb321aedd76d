package pause

import (
	"context"
	"time"
)

const (
	// Paced work rests this many times as long as it has run, once that is a slice.
	restFactor, slice = 4, 2 * time.Millisecond
	// Any longer between two looks at the context has mostly gone in waiting, as for a disk.
	longestSlice = 25 * slice
)

// Paced returns a context for one goroutine's long work, which leaves most of a processor to other work unless it is urgent.
// Its Err rests when that is due, so it must be asked often, and with no lock held that others need soon.
func Paced(ctx context.Context, urgent func() bool) context.Context {
	return &paced{Context: ctx, urgent: urgent, since: time.Now()}
}

type paced struct {
	context.Context
	urgent func() bool
	since  time.Time
}

func (p *paced) Err() error {
	if ran := time.Since(p.since); ran >= slice {
		if !p.urgent() {
			_ = For(p.Context, restFactor*min(ran, longestSlice))
		}
		p.since = time.Now()
	}
	return p.Context.Err()
}
