package protocol

import (
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// noteMembers sees a long split heal, and turns at once to a partner on the other side. That shares out the work of
// serving: through the tree, each inner node would serve everything to each of its children while it was itself behind.
func (m *Machine) noteMembers(members nodeSet) {
	r := &m.rounds
	if members.size() < len(m.roster.nodes)*3/4 {
		if r.splitSince.IsZero() {
			r.splitSince = m.now
		}
		return
	}
	long := m.readiness.ready && !r.splitSince.IsZero() && m.now.Sub(r.splitSince) > longSplit
	if r.splitSince = (time.Time{}); !long {
		return
	}
	if partner, found := m.partnerIn(members); found {
		m.turnTo(partner)
	}
}

// turnTo puts a pull from partner before all others. Its link may well fail at first: the partner is giving up a pull too.
func (m *Machine) turnTo(partner identity.Node) {
	if p := m.repair.pull; p != nil && p.peer.Name == partner.Name {
		return
	} else if p != nil {
		m.drop(p.link, "a split has healed")
	}
	if l := m.repairLink(partner); l != nil && !l.connected {
		m.drop(l, "it was dialled during the split")
	}
	m.forgivePeer(partner)
	m.owe(debt{peer: partner, newest: clockOf(m.now), urgentUntil: m.now.Add(partnerWait)})
}

// partnerIn deals the nodes of this side, in turn, to the nodes that have just joined it, from the highest rank down.
// The lowest quarter is spared, for it has children to serve.
func (m *Machine) partnerIn(members nodeSet) (partner identity.Node, found bool) {
	var joined []identity.Node
	turn := 0
	for rank, n := range m.roster.nodes {
		switch own := m.tree.members.has(rank); {
		case own && rank < m.roster.rank:
			turn++
		case !own && members.has(rank):
			joined = append(joined, n)
		}
	}
	if joined = joined[len(joined)/4:]; len(joined) == 0 {
		return partner, false
	}
	return joined[len(joined)-1-turn%len(joined)], true
}
