package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/store/ledger"
)

// ErrUnknownRecord means that a log holds a sound record which this program cannot read.
var ErrUnknownRecord = errors.New("a record that this program cannot read, perhaps written by a later one")

var errAborted = errors.New("told to stop while replaying the log")

// loadPool reads the pool's log back, and reports whether it has a gap.
func (s *Store) loadPool(report func(problem string)) (hasGap bool, err error) {
	if err := s.poolLog.Recover(0); err != nil {
		return false, err
	}
	reportGap := func(problem string) {
		hasGap = true
		report(problem)
	}
	err = s.readLedger(func(accepted ledger.Reader) error {
		return s.scanRecords(s.poolLog, 0, reportGap, func(r blocklog.Record) error {
			decoded, id, err := claim.DecodeInPlace(r.Payload)
			if err != nil {
				return unknownRecord(s.poolLog, &r, err)
			}
			c := unchecked(r.Block, id, decoded)
			_, held, err := accepted.SeqOf(&c.ID)
			if held || err != nil {
				return err
			}
			c.result.Missing, err = accepted.Missing(c.Claim.Parents)
			s.pool.Restore(new(c.orphan(s.options.Signers)), r.Position)
			return err
		})
	})
	return hasGap, err
}

// replay indexes the log from where the index ends. A record that cannot be
// indexed in its place, because damage took an ancestor, goes to the pool. It
// is appended again once the ancestor is back, so the log is never rewritten.
func (s *Store) replay(report func(problem string)) error {
	var batch replayBatch
	err := s.scanRecords(s.log, s.now().ledger.End, report, func(r blocklog.Record) error {
		batch.blocks, batch.records = append(batch.blocks, r.Block), append(batch.records, r)
		if batch.bytes += r.Size(); batch.bytes < admitBytes && len(batch.records) < admitBlocks {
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

type replayBatch struct {
	blocks  []claim.Block
	records []blocklog.Record
	bytes   int
	leftOut int // of all the batches so far
}

// replayAll indexes a batch and empties it.
func (s *Store) replayAll(batch *replayBatch) error {
	b, err := s.checker.check(batch.blocks, stored)
	defer b.recycle()
	for i := range b.results {
		if r := &b.results[i]; r.Status == Refused && err == nil {
			err = unknownRecord(s.log, &batch.records[i], r.Err)
		}
	}
	if err != nil {
		return err
	}
	leftOut, err := s.writer.replay(b.pieces, batch.records)
	if *batch = (replayBatch{leftOut: batch.leftOut + leftOut}); err != nil {
		return err
	}
	if err := s.checkpoints.takeIfDue(1); !errors.Is(err, ErrUnwritable) {
		return err
	}
	return nil
}

// replay indexes records that are in the log, and returns how many found no place.
func (w *writer) replay(pieces []*piece, records []blocklog.Record) (leftOut int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.plan.start(w.ledger.Claims())
	var candidates []*candidate
	for _, p := range pieces {
		for i := range p.all {
			candidates = append(candidates, &p.all[i])
		}
	}
	for i, c := range candidates {
		orphan, err := w.enter(c)
		if orphan {
			// The record stays in the log whatever the pool says, and repair brings it again.
			// Nobody was told that it is pending, so it may go with the horizon, as a copy does.
			c.copy = true
			if err = w.hold([]*candidate{c}); disk.IsUnwritable(err) || c.result.Status == Refused {
				leftOut, err = leftOut+1, nil
			}
		} else if c.result.Status == Accepted {
			w.plan.records[len(w.plan.records)-1] = records[i]
		}
		if err != nil {
			return leftOut, err
		}
	}
	w.plan.sources = w.plan.sources[:0] // not known, so there are no runs
	if err := w.index(0, len(w.plan.entries)); err != nil {
		return leftOut, err
	}
	w.show(len(w.plan.entries))
	return leftOut, nil
}

// scanRecords calls fn for each sound record of a log from a position on, and reports each gap.
func (s *Store) scanRecords(
	log *blocklog.Log, from blocklog.Position, report func(problem string), fn func(blocklog.Record) error,
) error {
	return log.Scan(from, func(r blocklog.Record, afterDamage bool) error {
		if afterDamage && r.Position != from {
			report(fmt.Sprintf("%s is damaged before %v", log.Dir(), r.Position))
		}
		from = r.End()
		if afterDamage && !s.checker.isSigned(r.Block) {
			report(fmt.Sprintf("%s has a record after the damage that fails its checks: %v", log.Dir(), r.Position))
			return nil
		}
		r.Payload = slices.Clone(r.Payload) // the scan reuses its buffer
		return fn(r)
	})
}

func unknownRecord(log *blocklog.Log, r *blocklog.Record, cause error) error {
	return fmt.Errorf("%s: %v is %w: %w", log.Dir(), r.Position, ErrUnknownRecord, cause)
}
