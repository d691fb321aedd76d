package store

import (
	"context"

	"tallowreach.example/echomem/internal/store/tally"
)

// mostUnsavedFolds is how many may wait for the writer.
const mostUnsavedFolds = 8

// SaveFold has a reader's fold put in the index soon, or loses it. It never waits, since that reader may be holding up the writer.
func (s *Store) SaveFold(f tally.SavedFold) {
	select {
	case s.unsavedFolds <- f:
	default:
	}
}

func (s *Store) saveFolds(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-s.unsavedFolds:
			_ = s.commitFold(f) // the store's health has been told, and readers can do without the fold
		}
	}
}

// commitFold takes a checkpoint, or a store that gets no more claims would lose the fold to a kill.
func (s *Store) commitFold(f tally.SavedFold) error {
	if s.Full() {
		return ErrFull
	} else if err := s.writer.turn(func(w *writer) error { w.tally.SaveFold(f); return nil }); err != nil {
		return err
	}
	return s.checkpoints.take()
}
