package tally

import "context"

// progress is the outcome of one step of a stream.
type progress int

const (
	idle     progress = iota // nothing to do until the store changes
	advanced                 // no event yet, but more to look at
	produced
)

// await runs step, each time on the newest moment, until it produces something.
func (q *Queries) await(ctx context.Context, step func(view) (progress, error)) error {
	return inSteps(ctx, func() (bool, error) {
		var p progress
		var stale <-chan struct{}
		err := q.read(func(v view) (err error) {
			stale = v.stale
			p, err = step(v)
			return err
		})
		if err == nil && p == idle {
			select {
			case <-stale:
			case <-ctx.Done():
			}
		}
		return p == produced, err
	})
}
