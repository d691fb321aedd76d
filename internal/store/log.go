package store

import (
	"context"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Mark is a position in the order of acceptance, with a stamp that tells this history from any other.
type Mark = ledger.Mark

// Head returns the mark after the last accepted claim.
func (s *Store) Head() Mark { return s.now().ledger.Head }

// Flushed returns the mark up to which the accepted claims survive a power cut.
func (s *Store) Flushed() Mark { return *s.flushed.Load() }

// Changed returns a channel that is closed once Head, Unwritable, Err or a count may have changed.
func (s *Store) Changed() <-chan struct{} { return s.changes.next() }

// FlushedMore returns a channel that is closed once Flushed has moved.
func (s *Store) FlushedMore() <-chan struct{} { return s.flushes.next() }

// Sync returns once everything ingested before the call, accepted or pending,
// is durable. Callers that wait together share one flush.
func (s *Store) Sync() error {
	if err := s.health.writeErr(); err != nil {
		return err
	}
	head := &s.now().ledger.Head
	if err := s.health.judgeWrite(errors.Join(s.log.Sync(), s.poolLog.Sync())); err != nil {
		return err
	}
	for old := s.flushed.Load(); old.Claims < head.Claims; old = s.flushed.Load() {
		if s.flushed.CompareAndSwap(old, head) {
			s.flushes.signal()
		}
	}
	return nil
}

// Knows reports whether this store's history passes through a mark.
func (s *Store) Knows(m Mark) (known bool, err error) {
	err = s.readLedger(func(r ledger.Reader) (err error) { known, err = r.Knows(m); return err })
	return known, err
}

// Has reports whether a claim is accepted.
func (s *Store) Has(id claim.ID) (held bool, err error) {
	err = s.readLedger(func(r ledger.Reader) (err error) { _, held, err = r.SeqOf(&id); return err })
	return held, err
}

// Blocks returns the blocks of those ids that are accepted, in that order. It
// stops once it has maxBytes, and says how many of the ids it has been through.
func (s *Store) Blocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		for bytes := 0; consumed < len(ids) && bytes < maxBytes; consumed++ {
			seq, held, err := r.SeqOf(&ids[consumed])
			if err != nil {
				return err
			} else if !held {
				continue
			}
			record, err := r.Record(seq)
			if err != nil {
				return err
			}
			record.Payload = slices.Clone(record.Payload) // or it would keep all that was read ahead in memory
			blocks, bytes = append(blocks, record.Block), bytes+record.Block.Size()
		}
		return nil
	})
	return blocks, consumed, err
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

// Export calls fn for each claim accepted before the call, parents first.
func (s *Store) Export(ctx context.Context, fn func(claim.ID, claim.Block) error) error {
	var batch []ledger.Held
	for seq, end := uint64(0), s.Head().Claims; seq < end; {
		// fn may be slow, so it runs with nothing pinned.
		err := s.readLedger(func(r ledger.Reader) error {
			batch, seq = batch[:0], max(seq, r.First())
			for bytes := 0; seq < end && len(batch) < admitBlocks && bytes < admitBytes; seq++ {
				h, err := r.Load(seq)
				if err != nil {
					return err
				}
				batch, bytes = append(batch, h), bytes+h.Record.Size()
			}
			return ctx.Err()
		})
		for i := 0; err == nil && i < len(batch); i++ {
			err = fn(batch[i].ID, batch[i].Record.Block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
