package store

import (
	"context"
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/pool"
)

// This file is a collection's dealings with the pool.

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

// discardOrphans takes other nodes' blocks from before the horizon out of the pool, where they would wait for ever for
// parents that have expired. Any that the lab keeps comes again with its ancestors. Retractions stay, and so do the
// blocks that were signed here and did not come from a peer, which their agents were told are pending.
func (s *Store) discardOrphans(sweep Sweep) (discarded int, err error) {
	var ids []claim.ID
	err = s.eachOrphan(func(w *pool.Waiting) error {
		if w.ID.Clock() < sweep.Horizon && w.Claim.Kind != claim.Retract {
			if signer, known := s.options.Signers.Signer(w.Claim.Enrolment); known && (signer.Node != sweep.Node || w.Copy) {
				ids = append(ids, w.ID)
			}
		}
		return nil
	})
	if len(ids) > 0 && err == nil {
		err = s.writer.turn(func(*writer) error { discarded = s.pool.Discard(ids); return nil })
		s.changes.signal()
	}
	return discarded, err
}

// forgetReleased rids the pool's log of the blocks that have left the pool. A restart would otherwise accept again
// those that a collection goes on to drop. On a full disk that is the lesser harm.
func (s *Store) forgetReleased(ctx context.Context) error {
	if s.poolLog.Bytes() == 0 || s.Unwritable() != nil {
		return nil
	}
	if err := s.compactPool(ctx); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// keepAwaited keeps the parents of the blocks in the pool, which could otherwise never be accepted.
func (s *Store) keepAwaited(v survey, marking *expiry.Marking) error {
	return s.eachOrphan(func(w *pool.Waiting) error {
		for i := range w.Claim.Parents {
			seq, held, err := v.Ledger.SeqOf(&w.Claim.Parents[i])
			if held && err == nil {
				err = marking.Keep(v, seq)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// settledUnjudged counts only those that readers can see.
func (w *writer) settledUnjudged() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unjudged.Load()
}
