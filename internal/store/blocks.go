package store

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Held returns Accepted, Pending or 0 for each id.
func (s *Store) Held(ids []claim.ID) ([]Status, error) {
	statuses := make([]Status, len(ids))
	for i := range ids { // first, since a block leaves the pool only once it is accepted
		if s.pool.Holds(&ids[i]) {
			statuses[i] = Pending
		}
	}
	return statuses, s.readLedger(func(r ledger.Reader) error {
		for i := range ids {
			if _, held, err := r.SeqOf(&ids[i]); err != nil {
				return err
			} else if held {
				statuses[i] = Accepted
			}
		}
		return nil
	})
}

// Has reports whether a claim is accepted.
func (s *Store) Has(id claim.ID) (held bool, err error) {
	_, held, err = s.SeqOf(id)
	return held, err
}

// SeqOf is Has, and also returns the claim's position in the log.
func (s *Store) SeqOf(id claim.ID) (seq uint64, held bool, err error) {
	err = s.readLedger(func(r ledger.Reader) (err error) { seq, held, err = r.SeqOf(&id); return err })
	return seq, held, err
}

// AnyBlocks returns the blocks of those ids that are accepted or pending, in that order. It
// stops once it has maxBytes, and says how many of the ids it has been through.
func (s *Store) AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		for bytes := 0; consumed < len(ids) && bytes < maxBytes; consumed++ {
			block, held, err := r.Block(&ids[consumed])
			if !held && err == nil {
				block, held, err = s.pendingBlock(&ids[consumed])
			}
			if err != nil {
				return err
			} else if held {
				block.Payload = slices.Clone(block.Payload) // or it would keep all that was read ahead in memory
				blocks, bytes = append(blocks, block), bytes+block.Size()
			}
		}
		return nil
	})
	return blocks, consumed, err
}

// pendingBlock finds a block in the pool or, since it may have just left that, among the claims accepted by now.
func (s *Store) pendingBlock(id *claim.ID) (block claim.Block, held bool, err error) {
	if waiting, err := s.pool.Find(id); err != nil {
		return block, false, err
	} else if waiting != nil {
		return waiting.Block, true, nil
	}
	err = s.readLedger(func(later ledger.Reader) (err error) { block, held, err = later.Block(id); return err })
	return block, held, err
}

// IDs returns up to limit accepted ids above after, in order.
func (s *Store) IDs(after claim.ID, limit int) (ids []claim.ID, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		return r.ScanIDs(after, func(id claim.ID) bool {
			if id != after && len(ids) < limit {
				ids = append(ids, id)
			}
			return len(ids) < limit
		})
	})
	return ids, err
}

// Expired returns how many claims have been dropped since the index was built.
func (s *Store) Expired() uint64 {
	now := s.now().ledger
	return now.Head.Claims - now.Held()
}

// Export calls fn for each claim that the store holds as the call begins, parents first. It fails
// with ErrGone if a drop takes any of them first.
func (s *Store) Export(ctx context.Context, fn func(claim.ID, claim.Block) error) error {
	return s.ExportCounted(ctx, func(uint64) {}, fn)
}

// ExportCounted is Export, and first tells begin how many claims there are.
func (s *Store) ExportCounted(ctx context.Context, begin func(claims uint64), fn func(claim.ID, claim.Block) error) (err error) {
	var batch, next []ledger.Held
	start := s.now().ledger
	begin(start.Held())
	seq, end, left := uint64(0), start.Head.Claims, start.Held()
	read := func(r ledger.Reader) error {
		if r.HeldBefore(end)-r.HeldBefore(seq) != left {
			return ledger.ErrGone
		}
		seq = r.Next(seq)
		for bytes := 0; seq < end && len(next) < admitBlocks && bytes < admitBytes; seq = r.Next(seq + 1) {
			h, err := r.Load(seq)
			if err != nil {
				return err
			}
			next, bytes, left = append(next, h), bytes+h.Record.Size(), left-1
		}
		return ctx.Err()
	}
	// fn may be slow, so it runs with nothing pinned. The next batch is unpacked meanwhile.
	for ; err == nil && (left > 0 || len(batch) > 0); batch, next = next, batch[:0] {
		var reading errgroup.Group
		if left > 0 {
			pause.Sharpen()
			reading.Go(func() error { return s.readLedger(read) })
		}
		for i := 0; err == nil && i < len(batch); i++ {
			err = fn(batch[i].ID, batch[i].Record.Block)
		}
		err = cmp.Or(err, reading.Wait())
	}
	return err
}
