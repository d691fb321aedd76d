package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/reconcile"
)

const (
	logDir     = "log"
	pendingDir = "pending"
	indexDir   = "index"
)

// Open opens the store in a folder, or makes it. It recovers from any crash,
// rebuilds an index that is missing or damaged, and passes over damaged
// records, whose descendants then wait in the pool. It works on a full disk.
func Open(o Options) (*Store, error) {
	s, err := recoverStore(o, func(problem string) {
		if o.Log != nil {
			o.Log.Warn("repairing the store", "problem", problem)
		}
	})
	if err != nil {
		return nil, err
	}
	// The pool's log is read whole at each start, so a gap left in it would be reported for ever.
	if s.pool.hadGap {
		if err := s.compactPool(context.Background()); err != nil && !errors.Is(err, ErrFull) {
			return nil, errors.Join(err, s.closeFiles())
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.workers.Go(func() { s.work(ctx, s.wantCheckpoint, s.checkpoint) })
	s.workers.Go(func() { s.work(ctx, s.wantRelease, func() error { return s.tendPool(ctx) }) })
	s.workers.Go(func() { s.scrub(ctx) })
	signal(s.wantRelease)
	if s.uncommitted.Load() {
		signal(s.wantCheckpoint)
	}
	return s, nil
}

// recoverStore opens a store without its workers, and reports the damage that it gets past.
func recoverStore(o Options, report func(problem string)) (*Store, error) {
	o.FS = cmp.Or(o.FS, disk.OS)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.segmentSize = cmp.Or(o.segmentSize, blocklog.DefaultSegmentSize)
	o.PendingBytes = cmp.Or(o.PendingBytes, defaultPendingBytes)
	o.PendingBytesPerAgent = cmp.Or(o.PendingBytesPerAgent, defaultPendingBytesPerAgent)

	s, err := load(o, report)
	if needsRebuild(err) {
		report(fmt.Sprintf("the index must be rebuilt from the log: %v", err))
		if err := removeIndex(o); err != nil {
			return nil, err
		}
		s, err = load(o, report)
	}
	return s, err
}

func removeIndex(o Options) error { return disk.RemoveAll(o.FS, filepath.Join(o.Dir, indexDir)) }

func load(o Options, report func(problem string)) (_ *Store, err error) {
	s := &Store{
		options: o, changed: make(chan struct{}), failed: make(chan struct{}), stop: func() {},
		wantCheckpoint: make(chan struct{}, 1), wantRelease: make(chan struct{}, 1),
		cores: newTurns(sharedCores()),
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.closeFiles())
		}
	}()
	// A folder that a killed process or an operator made may not be durable yet.
	if err := o.FS.MkdirAll(o.Dir); err != nil {
		return nil, err
	}
	if s.log, err = blocklog.Open(o.FS, filepath.Join(o.Dir, logDir), o.segmentSize); err != nil {
		return nil, err
	}
	if s.pool, err = openPool(o); err != nil {
		return nil, err
	}
	if s.ix, err = openIndexes(o.FS, filepath.Join(o.Dir, indexDir)); err != nil {
		return nil, err
	}
	s.ranges = reconcile.NewTree(s.ix)
	if err := s.loadHead(); err != nil {
		return nil, err
	}
	if err := s.signers.load(s.ix.signers, o.Signers); err != nil {
		return nil, err
	}
	if err := s.log.Recover(s.head.end); err != nil {
		return nil, err
	}
	if err := s.loadPool(report); err != nil {
		return nil, err
	}
	if err := errors.Join(s.log.MendHeaders(report), s.pool.log.MendHeaders(report)); err != nil {
		return nil, err
	}
	if err := s.replay(report); err != nil {
		return nil, err
	}
	return s, nil
}

// Close stops the store. A sound one is flushed, so that it opens at once. A
// damaged one loses its index, so that the next Open rebuilds it.
func (s *Store) Close() error {
	s.closeOnce.Do(func() { s.closeErr = s.close() })
	return s.closeErr
}

func (s *Store) close() error {
	s.stop()
	s.workers.Wait()
	var err error
	if s.Err() == nil {
		if err = s.checkpoint(); errors.Is(err, ErrFull) {
			err = nil // the log holds everything
		}
	}
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	failure := s.fail(errClosed)
	err = errors.Join(err, s.closeFiles())
	if needsRebuild(failure) {
		err = errors.Join(err, removeIndex(s.options))
	}
	return err
}

func (s *Store) closeFiles() (err error) {
	if s.ix != nil {
		err = s.ix.db.Close()
	}
	if s.pool != nil {
		err = errors.Join(err, s.pool.log.Close())
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	return err
}
