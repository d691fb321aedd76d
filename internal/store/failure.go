package store

import (
	"errors"
	"fmt"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
)

// Failed is closed when the store finds damage, fails to flush or is closed.
// Every call then gives ErrFailed. Close the store and open it again, which
// rebuilds what it can, and catch up from peers.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns nil, or ErrFailed with its cause.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

func (s *Store) fail(cause error) error {
	s.failOnce.Do(func() {
		s.failure = fmt.Errorf("%w: %w", ErrFailed, cause)
		close(s.failed)
	})
	return s.failure
}

// needsRebuild reports whether the index can no longer be trusted to match the log.
func needsRebuild(err error) bool {
	return errors.Is(err, index.ErrCorrupt) || errors.Is(err, blocklog.ErrDamaged) ||
		errors.Is(err, lineage.ErrMalformed) || errors.Is(err, errInconsistent)
}

// judge takes the store out of service if err shows that it cannot be trusted.
func (s *Store) judge(err error) error {
	switch {
	case err == nil:
		return nil
	case needsRebuild(err), errors.Is(err, errPoolDamaged), errors.Is(err, blocklog.ErrSync):
		return s.fail(err)
	case disk.IsFull(err):
		s.full.Store(true)
		return ErrFull
	}
	return err
}
