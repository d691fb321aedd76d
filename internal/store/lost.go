package store

// Lost returns how many claims the log had flushed and then lost, less those that have since come from elsewhere. It outlasts the store's Doubt.
func (s *Store) Lost() uint64 { return s.receipts.lost.Load() }

// lostAtOpen returns Lost for a log that has been replayed.
func (s *Store) lostAtOpen() uint64 {
	r := s.receipts.atOpen
	if r == nil || s.options.AcceptLoss {
		return 0
	} else if s.logLoss() == nil {
		return r.Lost
	}
	// Claims that it had not yet flushed may make up the number.
	had := r.Mark.Claims - r.Dropped
	return r.Lost + max(1, had-min(had, s.now().ledger.Held()))
}

// regain notes that so many claims have been accepted which were not just signed here.
func (rs *receipts) regain(claims uint64) {
	if rs.lost.Load() > 0 {
		rs.update(func(r *receipt) {
			r.Lost -= min(r.Lost, claims)
			rs.lost.Store(r.Lost)
		})
	}
}
