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

// regain notes that claims have been accepted which were not just signed here.
func (rs *receipts) regain(entries []*tally.Entry) {
	lost, before := rs.lost.Load(), rs.lostBefore.Load()
	if lost == 0 {
		return
	}
	left := lost
	for _, e := range entries {
		if left > 0 && (before == 0 || e.ID.Clock() < before) {
			left--
		}
	}
	rs.lost.CompareAndSwap(lost, left) // unless Refilled has cleared it
	rs.update(func(*receipt) {})
}
