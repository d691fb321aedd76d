package store

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
)

// The pool's default budgets hold 2,000,000 blocks of 500 bytes, and 800,000 from one origin.
const (
	defaultPendingBytes         = 1 << 30
	defaultPendingBytesPerAgent = 400 << 20
)

// leastPoolGarbage returns how many dead bytes it takes to make a compaction worth its flushes.
func (s *Store) leastPoolGarbage() int64 { return min(8<<20, s.options.segmentSize) }

// tendPool releases all that can be released, and then takes back the space.
func (s *Store) tendPool(ctx context.Context) error {
	for s.pool.HasReady() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.write((*writer).release); err != nil {
			return err
		}
		signal(s.released)
	}
	if !s.pool.Wasteful(s.leastPoolGarbage()) {
		return nil
	}
	return s.compactPool(ctx)
}

func (s *Store) compactPool(ctx context.Context) error {
	if err := s.health.writeErr(); err != nil {
		return err
	}
	return s.health.judgeWrite(s.pool.Compact(ctx, s.Sync))
}

// PurgePending discards one origin's waiting blocks or, for "", all of them, and returns how many.
func (s *Store) PurgePending(origin string) (purged int, err error) {
	if err := s.writer.turn(func(*writer) error { purged = s.pool.Drop(origin); return nil }); err != nil {
		return 0, err
	}
	s.changes.signal()
	return purged, s.compactPool(context.Background())
}

// Waiting returns how many claims are pending. It needs no disk.
func (s *Store) Waiting() int { return s.pool.Size().Blocks }

// Pooled is a pending claim. Origin signed it, on Node, and Copy is set unless it was published here or adopted.
type Pooled struct {
	ID           claim.ID
	Block        claim.Block
	Origin, Node string
	Copy         bool
}

// ScanPool visits the pending claims from a place in the pool on, until visit returns false. It returns the place from
// which to go on, or 0 at the end. A claim keeps its place for as long as it waits, and a block is valid during its visit only.
func (s *Store) ScanPool(from uint32, visit func(Pooled) bool) (next uint32, err error) {
	slot, err := s.scanPool(pool.Slot(from), func(w *pool.Waiting) bool {
		signer, _ := s.options.Signers.Signer(w.Claim.Enrolment)
		return visit(Pooled{ID: w.ID, Block: w.Block, Origin: signer.Origin, Node: signer.Node, Copy: w.Copy})
	})
	return uint32(slot), cmp.Or(s.Err(), err)
}

// PendingIDs returns the ids in the pool, with the mere copies apart. Any that it misses were accepted or purged before it returned.
func (s *Store) PendingIDs() (lasting, mere []claim.ID, err error) {
	err = s.eachOrphan(func(w *pool.Waiting) error {
		if w.Mere() {
			mere = append(mere, w.ID)
		} else {
			lasting = append(lasting, w.ID)
		}
		return nil
	})
	return lasting, mere, cmp.Or(s.Err(), err)
}
