package protocol

// noteWithheld takes a pull that has found claims which the uplink should have pushed. If the uplink offered them,
// the fault lies higher up. One other peer proves nothing, for it may be the only bridge to another side.
func (m *Machine) noteWithheld(p *pull) {
	s, up := &m.search, m.tree.uplink
	if up == nil || m.now.Sub(s.judgedAt) < skipBehind {
		return
	}
	if !m.suspectsUplink() {
		s.suspicion = 0
	}
	switch {
	case p.peer.Name == up.peer.Name && !p.round:
		s.suspicion, s.judgedAt = max(0, s.suspicion-1), m.now
	case p.peer.Name != s.accuser:
		s.suspicion, s.judgedAt, s.accuser = s.suspicion+1, m.now, p.peer.Name
	}
	if s.suspicion >= maxSuspicion && !m.shuns(up.peer) {
		m.Log.Info("other peers keep having claims that the uplink has not passed on", "uplink", up.peer.Name)
		m.shunned[up.peer.Name] = m.now.Add(shunFor)
	}
}

func (m *Machine) suspectsUplink() bool {
	return m.search.suspicion > 0 && m.now.Sub(m.search.judgedAt) <= suspicionLasts
}

// noteLate clears the uplink of withholding when it pushes a claim that repair has already brought.
func (m *Machine) noteLate(l *link) {
	if l == m.tree.uplink {
		m.search.suspicion = 0
	}
}
