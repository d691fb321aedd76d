package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
)

// A record is stranded if it was accepted here, and a rebuild has put it in the pool since damage took an ancestor. The log still has
// it, which tells it from a copy of a pending claim. It leaves the pool once it is old and the loss has been made up for without
// that ancestor, which has then expired. It stays in the log, and is left out like any other if the ancestor comes after all.
//
// Invariant: the manifest lists the missing ancestors from before such a record leaves the pool until its LeftOut stands for them.

// mostStranded bounds that list. Any one that comes has the whole log read again. While it is full, the log is asked about the rest.
const mostStranded = 1024

type stranded struct {
	lapsed atomic.Pointer[func(clock uint64) bool]
	wanted chan struct{}
	busy   *semaphore.Weighted // guards the rest
	// ids is those in the pool, if known. Only a replay adds any.
	ids   map[claim.ID]bool
	known bool
	// lapsing says that some clock was too old at the last TendStranded. None is during a restore.
	lapsing bool
}

// SetLapsed says which clocks are too old for a stranded record to wait in the pool.
func (s *Store) SetLapsed(fn func(clock uint64) bool) {
	s.stranded.lapsed.Store(&fn)
	signal(s.stranded.wanted)
}

// ExpireStranded takes the old stranded records out of the pool, which the store also does unasked at each cut. What fails is tried again then.
func (s *Store) ExpireStranded(ctx context.Context) {
	if s.stranded.busy.Acquire(ctx, 1) != nil {
		return
	}
	defer s.stranded.busy.Release(1)
	err := errors.Join(s.shedStranded(ctx), s.recallStranded(), s.recallUnlisted(ctx))
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrUnwritable) {
		s.options.Log.Warn("old claims that descend from a damaged one are still pending", "cause", err)
	}
}

// TendStranded is ExpireStranded for between cuts, when an ancestor may come or a restore end. It is cheap if nothing is due.
func (s *Store) TendStranded() {
	if !s.stranded.busy.TryAcquire(1) {
		return
	}
	defer s.stranded.busy.Release(1)
	_ = s.recallStranded() // the caller asks again
	lapsing := s.hasLapsed(0)
	if lapsing && !s.stranded.lapsing {
		signal(s.stranded.wanted)
	}
	s.stranded.lapsing = lapsing
}

// HasStranded reports whether the pool has a stranded record from before a clock.
func (s *Store) HasStranded(ctx context.Context, before uint64) (has bool, err error) {
	if err := s.stranded.busy.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.stranded.busy.Release(1)
	if err := s.findStranded(ctx, func(clock uint64) bool { return clock < before }); err != nil || len(s.stranded.ids) == 0 {
		return false, err
	}
	for id := range s.stranded.ids {
		if id.Clock() >= before {
			continue
		}
		if has, err := s.hasCachedCopy(&id); has || err != nil {
			return has, err
		}
	}
	return false, s.Err()
}

func (s *Store) shedStranded(ctx context.Context) error {
	lapsed := s.stranded.lapsed.Load()
	if lapsed == nil || s.Lost() {
		return nil
	}
	if err := s.findStranded(ctx, *lapsed); err != nil || len(s.stranded.ids) == 0 {
		return err
	}
	s.custody.Lock()
	defer s.custody.Unlock()
	old, waiting, parents := map[claim.ID]bool{}, map[claim.ID]bool{}, []claim.ID(nil)
	err := s.eachOrphan(func(w *pool.Waiting) error {
		if !w.Cached() || !s.stranded.ids[w.ID] {
			return nil
		}
		waiting[w.ID] = true
		if !(*lapsed)(w.ID.Clock()) {
			return nil
		}
		return s.readLedger(func(accepted ledger.Reader) error {
			missing, err := accepted.Missing(w.Claim.Parents)
			if len(missing) > 0 { // or it is about to be released
				old[w.ID], parents = true, append(parents, missing...)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	s.stranded.ids = waiting
	if len(old) == 0 {
		return nil
	}
	err = s.addStrandedAncestors(old, parents)
	if err == nil {
		err = s.writer.turn(func(*writer) error { s.pool.Discard(old); return nil })
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.stranded.ids, func(id claim.ID, _ bool) bool { return old[id] })
	s.changes.signal()
	return errors.Join(s.compactPool(ctx), s.checkpoints.take()) // or a replay would put them back
}

// findStranded reads the whole log, once, when the pool first has a cached copy that is old.
func (s *Store) findStranded(ctx context.Context, lapsed func(clock uint64) bool) error {
	if s.stranded.known {
		return nil
	}
	var anyCopy, anyOld bool
	_, err := s.scanPool(0, func(w *pool.Waiting) bool {
		anyCopy, anyOld = anyCopy || w.Cached(), w.Cached() && lapsed(w.ID.Clock())
		return !anyOld
	})
	err = cmp.Or(s.Err(), err)
	if err != nil || !anyOld {
		s.stranded.known = err == nil && !anyCopy
		return err
	}
	found := map[claim.ID]bool{}
	_, err = s.scanLog(func(r blocklog.Record) error {
		_, id, err := claim.DecodeInPlace(r.Payload)
		if err != nil {
			return err
		}
		cached, err := s.hasCachedCopy(&id)
		if cached {
			found[id] = true
		}
		return errors.Join(err, ctx.Err())
	})
	s.stranded.ids, s.stranded.known = found, err == nil
	return err
}

func (s *Store) hasCachedCopy(id *claim.ID) (bool, error) {
	w, err := s.pool.Find(id)
	return w != nil && w.Cached(), s.health.judgeRead(err)
}

// recallStranded has TakeLeftOut try the records that have left the pool, if an ancestor is back.
func (s *Store) recallStranded() error {
	ancestors := s.manifest.Record().Stranded
	if len(ancestors) == 0 {
		return nil
	}
	var missing []claim.ID
	err := s.readLedger(func(accepted ledger.Reader) (err error) { missing, err = accepted.Missing(ancestors); return err })
	if err != nil || len(missing) == len(ancestors) {
		return err
	}
	if err := errors.Join(s.Sync(), s.leaveOut()); err != nil {
		return err
	}
	return s.setStrandedAncestors(missing)
}

// recallUnlisted is recallStranded for the ancestors that the list has no room for.
func (s *Store) recallUnlisted(ctx context.Context) error {
	if len(s.manifest.Record().Stranded) < mostStranded {
		return nil
	}
	return s.eachStray(ctx, func(ledger.State, blocklog.Gap) error { return nil }, func(l ledger.State, stray *ledger.Held) error {
		missing, err := l.Missing(append(slices.Clip(stray.Parents), stray.ID))
		if err != nil || !slices.Equal(missing, []claim.ID{stray.ID}) || s.pool.Holds(&stray.ID) {
			return err
		}
		return s.leaveOut()
	})
}

// strand is addStrandedAncestors for old records that were left out of the pool.
func (s *Store) strand(ctx context.Context, old map[claim.ID]bool, lacked []claim.ID) error {
	err := s.stranded.busy.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer s.stranded.busy.Release(1)
	return s.addStrandedAncestors(old, lacked)
}

// addStrandedAncestors lists the parents that some old records lack, other than each other.
func (s *Store) addStrandedAncestors(old map[claim.ID]bool, lacked []claim.ID) error {
	return s.setStrandedAncestors(slices.Concat(s.manifest.Record().Stranded, slices.DeleteFunc(lacked, func(id claim.ID) bool { return old[id] })))
}

func (s *Store) setStrandedAncestors(ids []claim.ID) error {
	slices.SortFunc(ids, claim.ID.Compare)
	ids = slices.Compact(ids)
	return s.health.judgeWrite(s.manifest.Update(func(r *manifest.Record) { r.Stranded = ids[max(0, len(ids)-mostStranded):] }))
}
