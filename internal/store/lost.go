package store

import "tallowreach.example/echomem/internal/store/tally"

// lossAccepted takes the place of the time of a refill once AcceptLoss has cleared the count.
const lossAccepted = 1

// Lost returns how many claims the log had flushed and then lost, less those that have since come from elsewhere. It outlasts the store's Doubt.
func (s *Store) Lost() uint64 { return s.receipts.lost.Load() }

// Refilled says that the peers had sent all that they hold by a time, so no later claim makes up for a lost one. If they have
// dropped claims, those that are still lost may be among them, and are no longer counted. It does not wait for the disk.
func (s *Store) Refilled(clock uint64, dropped bool) {
	if s.receipts.lostBefore.CompareAndSwap(0, clock); dropped {
		s.receipts.lost.Store(0)
	}
}

// lostAtOpen returns Lost for a log that has been replayed, and the time of the first Refilled since the last loss, or 0.
func (s *Store) lostAtOpen() (lost, before uint64) {
	switch r := s.receipts.atOpen; {
	case r == nil:
		lost = s.passedOver
	case s.logLoss() == nil:
		lost, before = r.Lost, r.LostBefore
	default: // claims that it had not yet flushed may make up the number
		had := r.Mark.Claims - r.Dropped
		lost = r.Lost + max(1, had-min(had, s.now().ledger.Held()))
	}
	if s.options.AcceptLoss && lost > 0 {
		return 0, lossAccepted
	}
	return lost, before
}

// mayLackAncestors reports whether claims are lost, even if the operator has accepted that.
func (s *Store) mayLackAncestors() bool {
	return s.Lost() > 0 || s.receipts.lostBefore.Load() == lossAccepted
}

// accept notes that claims have been accepted. Those that were just signed here make up for no lost one.
//
// One that is dated after the refill is a new one, unless a lost one was dated ahead. The return of the latest shows that.
func (rs *receipts) accept(entries []*tally.Entry, signedHere bool) {
	lost, before, latest := rs.lost.Load(), rs.lostBefore.Load(), rs.latest.Load()
	if lost == 0 {
		for _, e := range entries {
			latest = max(latest, e.ID.Clock())
		}
		rs.latest.Store(latest)
		return
	} else if signedHere {
		return
	}
	back := uint64(0)
	for _, e := range entries {
		switch clock := e.ID.Clock(); {
		case before == 0 || clock < before:
			back++
		case clock < latest:
			rs.undecided.Add(1)
		case clock == latest:
			back, before = back+1+rs.undecided.Swap(0), latest+1
			rs.lostBefore.Store(before)
		}
	}
	rs.lost.CompareAndSwap(lost, lost-min(lost, back)) // unless Refilled has cleared it
	rs.update(func(*receipt) {})
}
