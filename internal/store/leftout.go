package store

import (
	"context"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
)

// A record is left out if it is sound, but damage took an ancestor and the pool had no room for it or was purged. It is then in the log
// alone, where no peer and no handover finds it.
//
// Invariant: the manifest has LeftOut from before the index passes over such a record until every one has been taken again.
// It also stays while the disk refuses a part of the log that may have some, so that each start reads there again.

var (
	errPurgedMeanwhile  = errors.New("the pool was purged while the log was being read")
	errDroppedMeanwhile = errors.New("claims were dropped while the log was being read")
)

// LeftOut returns 0 if no record is left out, and otherwise about how many are.
func (s *Store) LeftOut() uint64 { return s.leftOut.Load() }

// leaveOut notes one more record. A disk that refuses the manifest takes no index either.
func (s *Store) leaveOut() error {
	s.marking.Lock()
	defer s.marking.Unlock()
	if s.leftOut.Add(1) > 1 {
		return nil
	}
	if err := s.manifest.Update(func(r *manifest.Record) { r.LeftOut = true }); !disk.IsUnwritable(err) {
		return err
	}
	return nil
}

// findReturnedFiles comes before the replay. A file that was missing when the index was built, and is back, has records that are left out.
func (s *Store) findReturnedFiles() error {
	if !s.manifest.Record().Orphaned {
		return nil
	}
	known, _ := s.strays.now()
	return s.readLedger(func(l ledger.Reader) error {
		for _, file := range s.log.Files() {
			if file.To > l.End || slices.ContainsFunc(known, func(span blocklog.Span) bool { return span.From < file.To && file.From < span.To }) {
				continue
			}
			first, firstErr := l.MarkBefore(file.From)
			end, err := l.MarkBefore(file.To)
			if err = errors.Join(firstErr, err); err == nil && first.Claims == end.Claims && s.log.HasLive(file.Span) {
				s.strays.add(file.Span)
				err = s.leaveOut()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// leaveOutPurged runs a purge. While the store lacks claims that it had, their descendants may be among those purged.
func (s *Store) leaveOutPurged(purge func() error) error {
	if !s.manifest.Record().Orphaned {
		return purge()
	} else if err := s.leaveOut(); err != nil {
		return err
	}
	return errors.Join(purge(), s.leaveOut()) // again, since TakeLeftOut may have just seen them in the pool
}

// TakeLeftOut reads the whole log, and accepts each record that was left out and whose ancestors are back. Those from
// before a horizon are not waited for any longer, as a cached copy in the pool would not be: they count as stranded.
func (s *Store) TakeLeftOut(ctx context.Context, horizon uint64) error {
	var blocks []claim.Block
	var left uint64
	old, lacked := map[claim.ID]bool{}, []claim.ID(nil)
	bytes, atStart := 0, s.LeftOut()
	dropped, overlooked := s.log.Tally(), s.manifest.Record().OverlookedLog
	ingest := func() error {
		if s.now().ledger.Dropped != dropped { // so a record that is not held may be one that has expired
			return errDroppedMeanwhile
		}
		results, err := s.Ingest(blocks, IngestOptions{RefuseMissing: true})
		for _, r := range results {
			switch {
			case !errors.Is(r.Err, ErrMissingParents):
			case r.ID.Clock() >= horizon:
				left++
			default:
				old[r.ID], lacked = true, append(lacked, r.Missing...)
			}
		}
		blocks, bytes = nil, 0
		return err
	}
	hidden, err := s.scanLog(func(r blocklog.Record) error {
		c, id, err := claim.DecodeInPlace(r.Payload)
		if err != nil || id.Clock() < horizon && mayBeDropped(overlooked, r.Position, &c) {
			return err
		}
		if held, err := s.Held([]claim.ID{id}); err != nil || held[0] != 0 {
			return errors.Join(err, ctx.Err())
		}
		blocks = append(blocks, claim.Block{Payload: slices.Clone(r.Payload), Signature: r.Signature})
		if bytes += r.Size(); bytes < admitBytes {
			return nil
		}
		return ingest()
	})
	if err == nil {
		err = errors.Join(ingest(), s.Sync())
	}
	if err == nil && len(old) > 0 {
		err = s.strand(ctx, old, lacked)
	}
	if err != nil {
		return err
	}
	s.marking.Lock()
	defer s.marking.Unlock()
	if s.LeftOut() != atStart {
		return errPurgedMeanwhile
	} else if left == 0 && !hidden {
		if err := s.manifest.Update(func(r *manifest.Record) { r.LeftOut = false }); err != nil {
			return err
		}
	}
	s.leftOut.Store(left)
	s.mendLeftovers()
	return nil
}
