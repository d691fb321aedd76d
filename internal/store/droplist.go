package store

import (
	"cmp"
	"fmt"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/store/ledger"
)

// checkDrops sees to it that the log has dropped what the index has, and then checks the rest of the log.
// If the log's list of dropped records is lost, the index vouches for its copy, or the list is made again from the index.
func (s *Store) checkDrops(h *head, read func(func(ledger.Reader) error) error, checkLog func(ledger.Reader) error) error {
	if fromCopy, doubt := s.poolLog.DropsDoubt(); doubt != nil && !fromCopy {
		return doubt
	}
	fromCopy, doubt := s.log.DropsDoubt()
	found := &s.manifest.Found().Inner
	switch {
	case len(s.db.Meta()) == 0 && doubt != nil && (!fromCopy || found.Flushed != nil && found.Flushed.Log.Dropped > s.log.Tally()):
		return doubt
	case h.LogSerial == s.log.Serial():
		return read(checkLog)
	case doubt == nil && s.log.Serial() != 0, s.log.Tally() > h.Dropped:
		return errDropCutShort
	case found.LeftOut || len(found.Stranded) > 0: // the index cannot tell those records from dropped ones
		return cmp.Or(doubt, errDropCutShort)
	}
	return read(func(l ledger.Reader) error {
		if err := checkLog(l); err != nil {
			return err
		}
		return s.log.Restate(h.LogSerial, h.Dropped, h.End, l.PositionsIn)
	})
}

// mendDropsBeforeRebuild makes a lost list again from an index that is about to go only for its tally's version.
// After any error the rebuild finds the list as it was.
func (s *Store) mendDropsBeforeRebuild(h *head) {
	if _, doubt := s.log.DropsDoubt(); doubt == nil || h.Version != indexVersion || s.log.Settle(h.LogSerial) != nil {
		return
	}
	w, err := ledger.NewWriter(s.db, s.log, h.Extent)
	if err != nil {
		return
	}
	s.db.Publish(nil)
	snapshot, tip := s.db.Snapshot(), w.Tip()
	defer snapshot.Release()
	read := func(fn func(ledger.Reader) error) error { return fn(tip.On(snapshot).Reader()) }
	isWhole := func(l ledger.Reader) error {
		return l.CheckLog(func(blocklog.Span, int) error { return ledger.ErrInconsistent })
	}
	if s.checkDrops(h, read, isWhole) == nil {
		_ = s.log.MendDropped(func(problem string) { s.options.Log.Warn("repairing the store", "problem", problem) })
	}
}

// tallyDropsBeforeRebuild gives the log that index's count of dropped claims, if it has none. The manifest's may have been lost
// with the power, and the rebuild would then take them for a loss. After any error it goes by the manifest's.
func (s *Store) tallyDropsBeforeRebuild(h *head) {
	if _, doubt := s.log.DropsDoubt(); doubt != nil || h.Version != indexVersion || s.log.Settle(h.LogSerial) != nil {
		return
	} else if h.LogSerial == 0 || h.LogSerial != s.log.Serial() || s.log.Tally() != 0 {
		return
	}
	if _, err := s.log.Propose(func(func(blocklog.Span)) error { return nil }, s.log.Note(), h.Dropped); err == nil {
		_ = s.log.Adopt()
	}
}

var errDropCutShort = fmt.Errorf("%w: a collection was cut short", ledger.ErrInconsistent)
