package store

import (
	"cmp"
	"fmt"

	"tallowreach.example/echomem/internal/store/ledger"
)

// checkDrops sees to it that the log has dropped what the index has, and then checks the rest of the log.
// If the log's list of dropped records is lost, the index vouches for its copy, or the list is made again from the index.
func (s *Store) checkDrops(h *head) error {
	if fromCopy, doubt := s.poolLog.DropsDoubt(); doubt != nil && !fromCopy {
		return doubt
	}
	fromCopy, doubt := s.log.DropsDoubt()
	found := &s.manifest.Found().Inner
	switch {
	case len(s.db.Meta()) == 0 && doubt != nil && (!fromCopy || found.Flushed != nil && found.Flushed.Log.Dropped > s.log.Tally()):
		return doubt
	case h.LogSerial == s.log.Serial():
		return s.readLedger(s.checkLog)
	case doubt == nil && s.log.Serial() != 0, s.log.Tally() > h.Dropped:
		return errDropCutShort
	case found.LeftOut || len(found.Stranded) > 0: // the index cannot tell those records from dropped ones
		return cmp.Or(doubt, errDropCutShort)
	}
	return s.readLedger(func(l ledger.Reader) error {
		if err := s.checkLog(l); err != nil {
			return err
		}
		return s.log.Restate(h.LogSerial, h.Dropped, h.End, l.PositionsIn)
	})
}

var errDropCutShort = fmt.Errorf("%w: a collection was cut short", ledger.ErrInconsistent)
