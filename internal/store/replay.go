package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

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
	missing, err := s.placeAlone(c)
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
	if s.decode(c); c.ID == (claim.ID{}) {
		return nil
	}
	if inDoubt && (c.Status == Refused || !c.signer.Key.Verify(c.ID.SignedMessage(), r.Signature)) {
		return nil
	}
	*c.Result = Result{ID: c.ID} // an enrolment that is unknown for now is merely uncounted
	return c
}
