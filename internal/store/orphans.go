package store

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
)

// This file is about which pending claims stay for good: those that were published here or adopted, and not mere copies.

// eachOrphan calls fn for the blocks in the pool, until an error.
func (s *Store) eachOrphan(fn func(*pool.Waiting) error) error {
	var failure error
	_, err := s.scanPool(0, func(w *pool.Waiting) bool {
		failure = fn(w)
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// scanPool is ScanPool with all that is known of each block.
func (s *Store) scanPool(from pool.Slot, visit func(*pool.Waiting) bool) (next pool.Slot, err error) {
	reader := s.pool.Reader()
	for slot := s.pool.Next(from, ""); slot != 0; slot = s.pool.Next(slot+1, "") {
		waiting, err := s.pool.Read(reader, slot)
		if err != nil {
			return 0, s.health.judgeRead(err)
		} else if waiting != nil && !visit(waiting) {
			return slot + 1, nil
		}
	}
	return 0, nil
}

// adoptPending makes claims that are published here last, though the pool had them as copies.
func (s *Store) adoptPending(results []Result) error {
	var ids []claim.ID
	for i := range results {
		if results[i].Status == Pending {
			ids = append(ids, results[i].ID)
		}
	}
	if ids == nil {
		return nil
	}
	return s.Adopt(ids)
}

// DiscardCopies takes out of the pool the mere copies whose ids are picked, and returns how many.
func (s *Store) DiscardCopies(picked func(claim.ID) bool) (discarded int, err error) {
	s.custody.Lock()
	defer s.custody.Unlock()
	var ids []claim.ID
	err = s.eachOrphan(func(w *pool.Waiting) error {
		if w.Mere() && picked(w.ID) {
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
