package store

// Lost reports whether the log has lost claims that it had flushed, or has been marked so. It outlasts the store's Doubt.
// No claim that arrives clears it, since nothing says which ones are missing.
func (s *Store) Lost() bool { return s.receipts.read().Lost > 0 }

// SetLost durably replaces Lost. Whatever makes up for the loss must have been flushed.
func (s *Store) SetLost(lost bool) {
	if lost == s.Lost() {
		return
	}
	s.receipts.update(func(r *receipt) { r.Lost = bit(lost) })
	s.receipts.flush()
	signal(s.stranded.wanted)
}

// lossAtOpen returns the receipt's Lost and Orphaned for a log that has been replayed.
func (s *Store) lossAtOpen() (lost, orphaned bool) {
	r := s.receipts.atOpen
	if r == nil {
		return s.passedOver, s.passedOver
	}
	lost = r.Lost > 0 || s.logLoss() != nil
	return lost, r.Orphaned == 1 || lost && (s.passedOver || s.Head() > 0)
}

// mayLackAncestors reports whether the log may have claims whose ancestors it has lost, even if Lost has been cleared.
func (s *Store) mayLackAncestors() bool { return s.receipts.read().Orphaned == 1 }

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
