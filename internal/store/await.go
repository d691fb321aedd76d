package store

import "context"

// progress is the outcome of one step of a stream.
type progress int

const (
	idle     progress = iota // nothing to do until the store changes
	advanced                 // no event yet, but more to look at
	produced
)

// await runs step under the read lock until it produces something.
func (s *Store) await(ctx context.Context, step func(view) (progress, error)) error {
	for ctx.Err() == nil {
		var p progress
		var changed <-chan struct{}
		err := s.read(func() (err error) {
			changed = s.changed
			p, err = step(s.view())
			return err
		})
		if err != nil || p == produced {
			return err
		}
		if p == idle {
			select {
			case <-changed:
			case <-s.failed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// announce wakes the streams. The caller holds the write lock.
func (s *Store) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}
