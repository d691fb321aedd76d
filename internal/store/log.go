package store

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Mark is a position in the order of acceptance, with a stamp that tells this history from any other.
type Mark = ledger.Mark

// ErrNoSuchPosition means that a position lies beyond Head, or among claims that have expired.
var ErrNoSuchPosition = errors.New("the log has no such position")

// Head returns the position after the last accepted claim. A position is the number of claims accepted before it.
func (s *Store) Head() uint64 { return s.Mark().Claims }

// Mark returns Head with its stamp.
func (s *Store) Mark() Mark { return s.now().ledger.Head }

// Flushed returns the position up to which the accepted claims survive a power cut.
func (s *Store) Flushed() uint64 { return s.flushed.Load() }

// Released gets a value when claims from the pool have been accepted outside any call of Ingest.
func (s *Store) Released() <-chan struct{} { return s.released }

// Stamp stands for the history before a position. Another disk, or this one after it has lost claims, gives another.
func (s *Store) Stamp(position uint64) (stamp uint64, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		if !r.HasMark(position) {
			return ErrNoSuchPosition
		}
		m, err := r.MarkAt(position)
		stamp = uint64(m.Stamp)
		return err
	})
	return stamp, err
}

// ReadLog appends the held blocks between two positions, each as its payload's length
// in a varint, its payload and its signature.
func (s *Store) ReadLog(dst []byte, from, to uint64) ([]byte, error) {
	err := s.Read(func(p tally.Pinned) error {
		if to > p.Ledger.Head.Claims {
			return ErrNoSuchPosition
		}
		return p.Ledger.Each(from, to, func(r blocklog.Record) error {
			dst = pack(dst, &r.Block)
			return nil
		})
	})
	return dst, err
}

// Sync returns once everything ingested before the call, accepted or pending,
// is durable. Callers that wait together share one flush.
func (s *Store) Sync() error {
	if err := s.health.writeErr(); err != nil {
		return err
	}
	head := s.Head()
	if head > s.Flushed() {
		runtime.Gosched() // on one processor, so that whoever is about to append shares this flush
	}
	if err := s.health.judgeWrite(errors.Join(s.log.Sync(), s.poolLog.Sync())); err != nil {
		return err
	}
	for old := s.flushed.Load(); old < head && !s.flushed.CompareAndSwap(old, head); {
		old = s.flushed.Load()
	}
	return nil
}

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
	err = s.readLedger(func(r ledger.Reader) (err error) { _, held, err = r.SeqOf(&id); return err })
	return held, err
}

// Blocks returns the blocks of those ids that are accepted, in that order. It
// stops once it has maxBytes, and says how many of the ids it has been through.
func (s *Store) Blocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	return s.blocks(ids, maxBytes, func(*claim.ID) (block claim.Block, held bool, err error) { return block, false, nil })
}

// AnyBlocks is Blocks, with those in the pool too.
func (s *Store) AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	return s.blocks(ids, maxBytes, func(id *claim.ID) (block claim.Block, held bool, err error) {
		if waiting, err := s.pool.Find(id); err != nil {
			return block, false, err
		} else if waiting != nil {
			return waiting.Block, true, nil
		}
		// It may have just left the pool.
		err = s.readLedger(func(later ledger.Reader) (err error) { block, held, err = later.Block(id); return err })
		return block, held, err
	})
}

func (s *Store) blocks(
	ids []claim.ID, maxBytes int, otherwise func(*claim.ID) (claim.Block, bool, error),
) (blocks []claim.Block, consumed int, err error) {
	err = s.readLedger(func(r ledger.Reader) error {
		for bytes := 0; consumed < len(ids) && bytes < maxBytes; consumed++ {
			block, held, err := r.Block(&ids[consumed])
			if !held && err == nil {
				block, held, err = otherwise(&ids[consumed])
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
	for seq, end := uint64(0), s.Head(); seq < end; {
		// fn may be slow, so it runs with nothing pinned.
		err := s.readLedger(func(r ledger.Reader) error {
			batch, seq = batch[:0], r.Next(seq)
			for bytes := 0; seq < end && len(batch) < admitBlocks && bytes < admitBytes; seq = r.Next(seq + 1) {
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
