package protocol

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// debt is a pull that is yet to be made. There is at most one for each peer.
type debt struct {
	peer identity.Node
	// offered, unless nil, names all that the peer has and this node may lack, so the pull need not compare.
	offered []wire.Prefix
	// newest is the newest clock that the pull may not skip. With only, a ready node skips all that are later.
	newest uint64
	only   bool
	// round is set if nothing but a round asked for the pull.
	round bool
	// mutual has the peer pull in turn if it lacks anything, so that one meeting repairs both.
	mutual    bool
	notBefore time.Time
	// Before urgentUntil no other pull starts, and the debt outlives any failure.
	urgentUntil time.Time
}

// owe notes a pull to be made.
func (m *Machine) owe(d debt) {
	if old := m.debtTo(d.peer); old != nil {
		old.merge(d)
	} else {
		m.repair.debts = append(m.repair.debts, d)
	}
}

// merge makes d cover o as well. Comparing finds whatever was offered, and takes over when the offers are too many to keep.
func (d *debt) merge(o debt) {
	switch {
	case o.round && d.offered != nil:
	case d.round && o.offered != nil:
		d.offered = o.offered
	case d.offered != nil && o.offered != nil && len(d.offered)+len(o.offered) <= maxOffered:
		d.offered = append(d.offered, o.offered...)
	default:
		d.offered = nil
	}
	d.newest, d.only = max(d.newest, o.newest), d.only && o.only
	d.round, d.mutual = d.round && o.round, d.mutual || o.mutual
	d.notBefore, d.urgentUntil = later(d.notBefore, o.notBefore), later(d.urgentUntil, o.urgentUntil)
}

func (m *Machine) debtTo(peer identity.Node) *debt {
	for i := range m.repair.debts {
		if d := &m.repair.debts[i]; d.peer.Name == peer.Name {
			return d
		}
	}
	return nil
}

func (m *Machine) forgive(match func(debt) bool) {
	m.repair.debts = slices.DeleteFunc(m.repair.debts, match)
}

func (m *Machine) forgivePeer(peer identity.Node) {
	m.forgive(func(d debt) bool { return d.peer.Name == peer.Name })
}

// forgiveTree drops the debts that piled up during a long pull, to peers whose claims the tree now brings.
// Just after a heal each would take a long comparison, to find what neighbours are offering anyway.
func (m *Machine) forgiveTree() {
	m.forgive(func(d debt) bool { return m.offersReady() && m.inTree(d.peer) && (d.round || !m.isNeighbour(d.peer)) })
}

func (m *Machine) onNudge(l *link, nudge *wire.Nudge) bool {
	m.owe(debt{peer: l.peer, newest: nudge.Newest, round: l.forRepair()})
	return true
}

// treeLink returns the link to a neighbour in the tree, or nil if the peer is none.
func (m *Machine) treeLink(peer string) *link {
	return m.findLink(func(l *link) bool { return l.role != outside && l.peer.Name == peer })
}

func (m *Machine) isNeighbour(peer identity.Node) bool { return m.treeLink(peer.Name) != nil }

// owes reports whether a pull that is more than a round is in hand, or owed, with a peer that matches.
func (m *Machine) owes(match func(identity.Node) bool) bool {
	counts := func(d debt) bool { return !d.round && match(d.peer) }
	return m.repair.pull != nil && counts(m.repair.pull.debt) || slices.ContainsFunc(m.repair.debts, counts)
}

// behind reports whether a neighbour in the tree has claims that this node is yet to pull.
func (m *Machine) behind() bool { return m.owes(m.isNeighbour) }

// repairLinkClosed ends the pull on l. A debt to a neighbour in the tree always stands. Any other lapses if the link
// failed, and rounds make up for it.
func (m *Machine) repairLinkClosed(l *link) {
	if d := m.debtTo(l.peer); d != nil && l.role != outside {
		d.offered = nil // the peer may have lost them in a crash
	}
	if !l.forRepair() {
		return
	}
	r := &m.repair
	interrupted := r.pull != nil && r.pull.link == l
	if interrupted {
		m.owe(r.pull.debt)
		r.pull = nil
	}
	switch d := m.debtTo(l.peer); {
	case d == nil || l.greeted && !interrupted:
	case m.now.Before(d.urgentUntil):
		d.notBefore = m.now.Add(nudgeEvery)
	case m.isNeighbour(l.peer) || m.repairLink(l.peer) != nil:
		d.notBefore = l.since.Add(pullRetry)
	default:
		m.forgivePeer(l.peer)
	}
	m.roundLinkClosed(l)
}
