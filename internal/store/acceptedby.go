package store

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// AcceptedBy reports, for each claim, whether the store is sure to have accepted it by a time. It returns nil if it
// can vouch for none, as when it was still taking its first fill then.
func (s *Store) AcceptedBy(then time.Time, ids []claim.ID) (accepted []bool) {
	earliest, _ := s.Arrivals.Around(then)
	if earliest.End == 0 {
		return nil
	}
	err := s.readLedger(func(l ledger.Reader) error {
		mark, err := l.MarkBefore(earliest.End)
		if err != nil {
			return err
		}
		for i := range ids {
			seq, held, err := l.SeqOf(&ids[i])
			if err != nil {
				return err
			}
			accepted = append(accepted, held && seq < mark.Claims)
		}
		return nil
	})
	if err != nil {
		return nil
	}
	return accepted
}
