package store

import (
	"cmp"
	"math"

	"tallowreach.example/echomem/internal/store/tally"
)

// Lost returns how many claims the log had flushed and then lost, less those as old that have since come from elsewhere. It outlasts the store's Doubt.
func (s *Store) Lost() uint64 { return s.receipts.lost.Load() }

// lostAtOpen returns Lost for a log that has been replayed.
func (s *Store) lostAtOpen() uint64 {
	r := s.receipts.atOpen
	if s.options.AcceptLoss {
		return 0
	} else if r == nil {
		return s.passedOver
	} else if s.logLoss() == nil {
		return r.Lost
	}
	// Claims that it had not yet flushed may make up the number.
	had := r.Mark.Claims - r.Dropped
	return r.Lost + max(1, had-min(had, s.now().ledger.Held()))
}

// lostBefore returns the Ceiling of the last open that found a loss.
func (s *Store) lostBefore() uint64 {
	if r := s.receipts.atOpen; r != nil && r.LostBefore != 0 && s.logLoss() == nil {
		return r.LostBefore
	}
	return cmp.Or(s.options.Ceiling, math.MaxUint64)
}

// regain notes that claims have been accepted which were not just signed here.
func (rs *receipts) regain(entries []*tally.Entry) {
	if rs.lost.Load() == 0 {
		return
	}
	rs.update(func(r *receipt) {
		for _, e := range entries {
			if r.Lost > 0 && e.ID.Clock() < r.LostBefore {
				r.Lost--
			}
		}
		rs.lost.Store(r.Lost)
	})
}
