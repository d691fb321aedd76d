package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// undoFile is left by a release that dropped claims within a policy's grace, and kept them hidden in the log in case the
// policy was loosened. Nothing writes it now, and what it says does not matter.
const undoFile = "undo"

// takeBackHidden accepts those claims again, and clears the note of their drop. The lab's policy then judges them like any others.
// It may be repeated after an error or a crash.
func (s *Store) takeBackHidden(ctx context.Context) error {
	o := &s.options
	path := filepath.Join(o.Dir, undoFile)
	if names, err := o.FS.List(o.Dir); err != nil || !slices.Contains(names, undoFile) {
		return err
	}
	o.Log.Info("taking back the claims that an earlier release dropped within a policy's grace")
	if err := s.acceptDropped(ctx); err != nil {
		return fmt.Errorf("taking back the claims that were dropped within a policy's grace: %w; "+
			"give the disk room, or remove %s to let them go for good", disk.Cause(err), path)
	}
	if err := s.SetNote(nil); err != nil {
		return err
	}
	return errors.Join(o.FS.Remove(path), o.FS.SyncDir(o.Dir))
}

// acceptDropped ingests the dropped records that are still in the log. It needs room for one of its files.
func (s *Store) acceptDropped(ctx context.Context) error {
	if err := s.compactor.ReclaimIndex(ctx); err != nil && !(compactHost{s}).IsFull(err) {
		return err
	}
	var blocks []claim.Block
	bytes := 0
	ingest := func() error {
		_, err := s.Ingest(blocks, IngestOptions{Copy: true, RefuseMissing: true})
		blocks, bytes = nil, 0
		return err
	}
	take := func(r blocklog.Record) error {
		blocks = append(blocks, claim.Block{Payload: slices.Clone(r.Payload), Signature: r.Signature})
		bytes += r.Size()
		if bytes < admitBytes {
			return nil
		}
		return ingest()
	}
	return s.log.Revive(ctx, s.isSound, take, func() error { return errors.Join(ingest(), s.Sync()) })
}
