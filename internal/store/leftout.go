package store

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// A record is left out if it is sound, but damage took an ancestor and the pool had no room for it or was purged. It is then in the log
// alone, where no peer and no handover finds it.
//
// Invariant: leftOutFile exists from before the index passes over such a record until every one has been taken again.
const leftOutFile = "left-out"

var errPurgedMeanwhile = errors.New("the pool was purged while the log was being read")

// LeftOut returns 0 if no record is left out, and otherwise about how many are.
func (s *Store) LeftOut() uint64 { return s.leftOut.Load() }

func (s *Store) leftOutPath() string { return filepath.Join(s.options.Dir, leftOutFile) }

func (s *Store) loadLeftOut() error {
	_, err := disk.ReadFile(s.options.FS, s.leftOutPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.leftOut.Store(1)
	return err
}

// leaveOut notes one more record. A disk that has no room for an empty file has none for the index either.
func (s *Store) leaveOut() error {
	s.marking.Lock()
	defer s.marking.Unlock()
	if s.leftOut.Add(1) > 1 {
		return nil
	}
	if err := disk.WriteAtomic(s.options.FS, s.leftOutPath(), nil); !disk.IsUnwritable(err) {
		return err
	}
	return nil
}

// leaveOutPurged runs a purge. While the store lacks claims that it had, their descendants may be among those purged.
func (s *Store) leaveOutPurged(purge func() error) error {
	if !s.mayLackAncestors() {
		return purge()
	} else if err := s.leaveOut(); err != nil {
		return err
	}
	return errors.Join(purge(), s.leaveOut()) // again, since TakeLeftOut may have just seen them in the pool
}

// TakeLeftOut reads the whole log, and accepts each record that was left out and whose ancestors are back. Those from
// before a horizon are not waited for any longer, as a mere copy in the pool would not be.
func (s *Store) TakeLeftOut(ctx context.Context, horizon uint64) error {
	var blocks []claim.Block
	var left uint64
	bytes, atStart := 0, s.LeftOut()
	ingest := func() error {
		results, err := s.Ingest(blocks, IngestOptions{RefuseMissing: true})
		for _, r := range results {
			if errors.Is(r.Err, ErrMissingParents) && r.ID.Clock() >= horizon {
				left++
			}
		}
		blocks, bytes = nil, 0
		return err
	}
	err := s.scanRecords(s.log, 0, func(string, blocklog.Position) {}, func(r blocklog.Record) error {
		_, id, err := claim.DecodeInPlace(r.Payload)
		if err != nil {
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
	if err != nil {
		return err
	}
	s.marking.Lock()
	defer s.marking.Unlock()
	if s.LeftOut() != atStart {
		return errPurgedMeanwhile
	} else if left == 0 {
		if err := s.options.FS.Remove(s.leftOutPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.leftOut.Store(left)
	return nil
}
