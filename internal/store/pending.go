package store

import (
	"cmp"
	"context"
	"errors"
	"math"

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

// tendPool releases all that can be released, and then takes back the space, which on a full disk may let it release more.
func (s *Store) tendPool(ctx context.Context) (err error) {
	for err == nil && s.pool.HasReady() {
		if err = ctx.Err(); err == nil {
			err = s.write((*writer).release)
		}
		if err == nil {
			signal(s.released)
		}
	}
	if err != nil && !errors.Is(err, ErrFull) || !s.compactionOwed.Load() && !s.pool.Wasteful(s.leastPoolGarbage()) {
		return err
	}
	return cmp.Or(s.compactPool(ctx), err)
}

// compactPool gives ErrFull if it lacks room, which alone stops no other write. It is then tried again each second.
func (s *Store) compactPool(ctx context.Context) error {
	err := s.health.writeErr()
	if err == nil {
		s.compactionOwed.Store(false)
		err = s.health.judgeWrite(s.pool.Compact(ctx, s.Sync, s.free))
	}
	if errors.Is(err, pool.ErrNoRoom) {
		err = ErrFull
	}
	if errors.Is(err, ErrUnwritable) {
		s.compactionOwed.Store(true)
		signal(s.wantRelease)
	}
	return err
}

// free returns the room on the disk, which has no bound if the system cannot tell.
func (s *Store) free() int64 {
	free, err := s.options.FS.Free(s.options.Dir)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(free, math.MaxInt64))
}

// PurgePending discards one origin's waiting blocks or, for "", all of them, and returns how many.
// If even the reserve's room would not do for that, it gives ErrFull and discards none.
func (s *Store) PurgePending(origin string) (purged int, err error) {
	needed, latest := s.pool.RoomToDrop(origin), s.pool.Latest(origin)
	purge := func() error {
		if needed > s.free() {
			return ErrFull
		}
		drop := func() error { return s.writer.turn(func(*writer) error { purged = s.pool.Drop(origin); return nil }) }
		if err := s.leaveOutPurged(drop); err != nil {
			return err
		}
		s.changes.signal()
		return s.compactPool(context.Background())
	}
	if needed > s.free() {
		err = compactHost{s}.WithReserve(purge)
	} else {
		err = purge()
	}
	if purged > 0 {
		s.notePurged(latest)
	}
	return purged, err
}

// Waiting returns how many claims are pending. It needs no disk.
func (s *Store) Waiting() int { return s.pool.Size().Blocks }

// CanBorrow is the pool's.
func (s *Store) CanBorrow(bytes int) bool { return s.pool.CanBorrow(bytes) }

// WaitingBefore is the pool's.
func (s *Store) WaitingBefore(clock uint64) int { return s.pool.WaitingBefore(clock) }

// Pooled is a pending claim. Origin signed it, on Node, and Copy is set unless it was published here or adopted.
type Pooled struct {
	ID           claim.ID
	Block        claim.Block
	Origin, Node string
	Copy         bool
}

// ScanPool visits the claims that are not in transit, from a place in the pool on, until visit returns false. It returns the place from
// which to go on, or 0 at the end. A claim keeps its place for as long as it waits, and a block is valid during its visit only.
func (s *Store) ScanPool(from uint32, visit func(Pooled) bool) (next uint32, err error) {
	slot, err := s.scanPool(pool.Slot(from), func(w *pool.Waiting) bool {
		signer, _ := s.options.Signers.Signer(w.Claim.Enrolment)
		return w.InTransit || visit(Pooled{ID: w.ID, Block: w.Block, Origin: signer.Origin, Node: signer.Node, Copy: w.Copy})
	})
	return uint32(slot), cmp.Or(s.Err(), err)
}

// EachPending calls fn with each claim that ScanPool visits, until it fails.
func (s *Store) EachPending(fn func(claim.ID, claim.Block) error) error {
	var failed error
	_, err := s.ScanPool(0, func(p Pooled) bool {
		failed = fn(p.ID, p.Block)
		return failed == nil
	})
	return cmp.Or(failed, err)
}

// PendingIDs returns the ids that ScanPool visits, with the cached copies apart. Any that it misses were accepted or purged before it returned.
func (s *Store) PendingIDs() (lasting, cached []claim.ID, err error) {
	err = s.eachOrphan(func(w *pool.Waiting) error {
		switch {
		case w.InTransit:
		case w.Cached():
			cached = append(cached, w.ID)
		default:
			lasting = append(lasting, w.ID)
		}
		return nil
	})
	return lasting, cached, cmp.Or(s.Err(), err)
}
