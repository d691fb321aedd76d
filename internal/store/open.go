package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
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
	o.PendingBytes = cmp.Or(o.PendingBytes, DefaultPendingBytes)
	o.PendingBytesPerAgent = cmp.Or(o.PendingBytesPerAgent, DefaultPendingBytesPerAgent)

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
	if err := s.replay(report); err != nil {
		return nil, err
	}
	return s, nil
}

// replay indexes the log from where the index ends. A record that cannot be
// indexed in its place, because damage took an ancestor, goes to the pool. It
// is appended again once the ancestor is back, so the log is never rewritten.
func (s *Store) replay(report func(problem string)) error {
	var batch replayBatch
	err := s.scanRecords(s.log, s.head.end, report, func(c *candidate, r blocklog.Record) error {
		batch.candidates, batch.records = append(batch.candidates, c), append(batch.records, r)
		if batch.bytes += r.Size(); batch.bytes < admitBytes {
			return nil
		}
		select {
		case <-s.options.Abort:
			return errAborted
		default:
			return s.replayAll(&batch)
		}
	})
	if err == nil {
		err = s.replayAll(&batch)
	}
	if batch.leftOut > 0 {
		report(fmt.Sprintf("%d claims that descend from a damaged one found no room in the pending pool; peers will send them again, "+
			"and if none has them, raise the pool's budgets and remove %s", batch.leftOut, filepath.Join(s.options.Dir, indexDir)))
	}
	return err
}

// replayBatch is records that are surveyed together, so that a restart with a
// cold cache does not wait for one read at a time.
type replayBatch struct {
	candidates []*candidate
	records    []blocklog.Record
	bytes      int
	leftOut    int // of all the batches so far
}

// replayAll indexes a batch and empties it.
func (s *Store) replayAll(batch *replayBatch) error {
	if err := s.surveyAhead(batch.candidates); err != nil {
		return err
	}
	for i, c := range batch.candidates {
		if err := s.replayOne(c, batch.records[i]); err != nil {
			return err
		} else if c.Status == Refused {
			batch.leftOut++
		}
	}
	*batch = replayBatch{leftOut: batch.leftOut}
	if !s.checkpointDue(1) {
		return nil
	}
	if err := s.checkpoint(); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

func (s *Store) replayOne(c *candidate, r blocklog.Record) error {
	missing, err := s.place(c, new(plan))
	switch {
	case err != nil || c.Status == Duplicate:
		return err
	case len(missing) == 0:
		return s.apply(c, r)
	}
	// The record stays in the log whatever the pool says, and repair brings it again.
	if err := s.hold([]*candidate{c}); !disk.IsFull(err) {
		return err
	}
	c.refuse(ErrFull)
	return nil
}

// scanRecords calls fn for each sound record of a log from a position on, and reports each gap.
func (s *Store) scanRecords(
	log *blocklog.Log, from blocklog.Position, report func(problem string), fn func(*candidate, blocklog.Record) error,
) error {
	return log.Scan(from, func(r blocklog.Record, afterDamage bool) error {
		if afterDamage && r.Position != from {
			report(fmt.Sprintf("%s is damaged before %v", log.Dir(), r.Position))
		}
		from = r.End()
		r.Payload = slices.Clone(r.Payload) // the scan reuses its buffer
		if c := s.decodeRecord(r, afterDamage); c != nil {
			return fn(c, r)
		}
		return nil
	})
}

// decodeRecord reads a record that was checked before it was written. It
// returns nil for one that damage has put in doubt and that fails a new check.
func (s *Store) decodeRecord(r blocklog.Record, inDoubt bool) *candidate {
	c := &candidate{Result: new(Result), block: r.Block}
	if c.decode(s.options.Signers); c.ID == (claim.ID{}) {
		return nil
	}
	if inDoubt && (c.Status == Refused || !c.signer.Key.Verify(c.ID.SignedMessage(), r.Signature)) {
		return nil
	}
	*c.Result = Result{ID: c.ID} // an enrolment that is unknown for now is merely uncounted
	return c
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
