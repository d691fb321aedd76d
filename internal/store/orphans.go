package store

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
)

// This file is about which pending claims stay for good: those that were published here or adopted, and not mere copies.

// eachOrphan calls fn for the blocks in the pool, until an error.
func (s *Store) eachOrphan(fn func(*pool.Waiting) error) error {
	reader := s.pool.Reader()
	for slot := s.pool.Next(0, ""); slot != 0; slot = s.pool.Next(slot+1, "") {
		waiting, err := s.pool.Read(reader, slot)
		if err = s.health.judgeRead(err); waiting != nil && err == nil {
			err = fn(waiting)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DiscardCopies takes out of the pool the mere copies whose clocks are old, and returns how many.
func (s *Store) DiscardCopies(old func(clock uint64) bool) (discarded int, err error) {
	s.custody.Lock()
	defer s.custody.Unlock()
	var ids []claim.ID
	err = s.eachOrphan(func(w *pool.Waiting) error {
		if w.Mere() && old(w.ID.Clock()) {
			ids = append(ids, w.ID)
		}
		return nil
	})
	if len(ids) == 0 || err != nil {
		return 0, err
	}
	if err := s.writer.turn(func(*writer) error { discarded = s.pool.Discard(ids); return nil }); err != nil {
		return 0, err
	}
	s.changes.signal()
	return discarded, s.compactPool(context.Background())
}

// Adopt makes those of some claims that are pending stay as if they had been published here. That is durable after the next Sync.
func (s *Store) Adopt(ids []claim.ID) error {
	s.custody.Lock()
	defer s.custody.Unlock()
	if err := s.health.writeErr(); err != nil {
		return err
	}
	return s.health.judgeWrite(s.health.judgeRead(s.pool.Adopt(ids, s.compactor.Await)))
}
