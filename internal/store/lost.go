package store

import (
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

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

// uncountedAtOpen returns the position from which the log has claims that its receipt's Lost does not allow for. A kill can
// come between the two writes, and a power cut can take the receipt back.
func (s *Store) uncountedAtOpen() uint64 {
	if r := s.receipts.atOpen; r != nil && r.Lost > 0 && r.Counted > 0 && s.logLoss() == nil {
		return min(r.Counted-1, s.Head())
	}
	return s.Head()
}

// countFrom takes the log's claims from a position on for lost ones that are back. The log does not say which were signed
// here, so it passes over those that are later than any lost one.
func (s *Store) countFrom(position uint64) {
	var clocks []uint64
	_ = s.readLedger(func(l ledger.Reader) error {
		for seq := position; seq < l.Head.Claims; seq++ {
			if brief, err := l.Brief(seq); err == nil && brief.ID.Clock() <= s.receipts.latest.Load() {
				clocks = append(clocks, brief.ID.Clock())
			}
		}
		return nil
	})
	s.receipts.regain(clocks, s.Head())
}

// accept notes that claims have been accepted. Those that were just signed here make up for no lost one.
func (rs *receipts) accept(entries []*tally.Entry, signedHere bool) {
	if rs.lost.Load() == 0 {
		latest := rs.latest.Load()
		for _, e := range entries {
			latest = max(latest, e.ID.Clock())
		}
		rs.latest.Store(latest)
		return
	}
	var clocks []uint64
	for i := 0; i < len(entries) && !signedHere; i++ {
		clocks = append(clocks, entries[i].ID.Clock())
	}
	rs.regain(clocks, entries[len(entries)-1].Seq+1)
}

// regain lowers the count by the claims that have come from elsewhere, up to a position in the log.
//
// One that is dated after the refill is a new one, unless a lost one was dated ahead. So it counts only once the latest is back, and only
// together with one from before the refill: a restore brings those too, and an agent's retry of the latest does not.
func (rs *receipts) regain(clocks []uint64, position uint64) {
	rs.update(func(r *receipt) {
		lost, before, latest, back := rs.lost.Load(), rs.lostBefore.Load(), rs.latest.Load(), uint64(0)
		for _, clock := range clocks {
			switch {
			case before == 0 || clock < before:
				back++
				r.Unpaired++
			case clock < latest:
				r.Undecided++
			case clock == latest:
				back++
				r.LatestBack = true
			}
		}
		if pairs := min(r.Undecided, r.Unpaired); r.LatestBack {
			back, r.Undecided, r.Unpaired = back+pairs, r.Undecided-pairs, r.Unpaired-pairs
		}
		rs.lost.CompareAndSwap(lost, lost-min(lost, back)) // unless Refilled has cleared it
		r.Counted = position + 1
	})
}
