package protocol

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// rounds is the state of meeting peers outside the tree. Agreement rests on it; the tree is only for speed.
type rounds struct {
	next, nextWant time.Time
	// nextUp is when a round next goes to the uplink.
	nextUp time.Time
	// bridge is a peer that answers although it is in another tree. Every other round goes to it while that lasts.
	bridge     *identity.Node
	bridgeTurn bool

	// splitSince is when the tree fell short of three quarters of the roster, or zero.
	splitSince time.Time

	// sweep lists the ranks left to dial in this pass over the absent nodes, one every sweepGap.
	sweep     []int
	sweepGap  time.Duration
	nextSweep time.Time
}

func (m *Machine) keepRounds() {
	if !m.roster.others {
		return
	}
	r := &m.rounds
	if m.due(r.next) {
		r.next = m.after(m.jitter(m.roundGap()))
		m.meet(m.roundPeer())
	}
	m.keepWanting()
	if m.tree.members.size() < len(m.roster.nodes) && m.due(r.nextSweep) {
		m.sweep()
	}
}

func (m *Machine) roundGap() time.Duration {
	if m.NoTree || m.rounds.bridge != nil || m.suspectsUplink() {
		return busyRoundEvery
	}
	return roundEvery
}

func (m *Machine) roundPeer() identity.Node {
	r, nodes := &m.rounds, m.roster.nodes
	// A tree link can miss a claim, and may be the only way between its two sides. Chance must not decide when that is seen.
	if up := m.tree.up(); up != nil && m.now.Sub(up.since) > roundEvery && !m.now.Before(r.nextUp) {
		r.nextUp = m.now.Add(upRoundEvery)
		return up.peer
	}
	if r.bridge != nil && m.inTree(*r.bridge) {
		r.bridge = nil
	}
	if r.bridgeTurn = !r.bridgeTurn; r.bridge != nil && r.bridgeTurn {
		return *r.bridge
	}
	for {
		if rank := m.Rand.IntN(len(nodes)); rank != m.roster.rank {
			return nodes[rank]
		}
	}
}

func (m *Machine) inTree(peer identity.Node) bool { return m.tree.members.has(m.roster.rankOf(peer)) }

// meet starts a round with peer. It returns the link, or nil if too many dials are under way.
func (m *Machine) meet(peer identity.Node) *link {
	if l := m.repairLink(peer); l != nil {
		if l.open {
			m.oweRound(peer)
		}
		return l
	}
	if !m.mayDial() {
		return nil
	}
	l := m.dial(peer, wire.Repair)
	l.round = true
	return l
}

func (m *Machine) oweRound(peer identity.Node) {
	m.owe(debt{peer: peer, round: true, mutual: !m.inTree(peer) || m.isNeighbour(peer)})
}

func (m *Machine) repairLinkOpened(l *link) {
	if l.round {
		m.oweRound(l.peer)
	}
	if m.inTree(l.peer) {
		return
	}
	if l.peerReady || !m.readiness.ready {
		m.suggestUplink(l.peer)
	}
	if r := &m.rounds; l.round && m.roster.rankOf(l.peer) < len(m.roster.nodes) {
		// One meeting is enough for now: when a split heals, every dial of every node's sweep would succeed.
		r.bridge, r.next = &l.peer, earlier(r.next, m.now.Add(busyRoundEvery))
		r.nextSweep = m.now.Add(busyRoundEvery)
	}
}

func (m *Machine) roundLinkClosed(l *link) {
	if r := &m.rounds; r.bridge != nil && r.bridge.Name == l.peer.Name && l.dialled && !l.greeted {
		r.bridge = nil
	}
}

// sweep dials the nodes that are absent from this node's tree, so that any one working link joins two sides.
func (m *Machine) sweep() {
	r := &m.rounds
	if len(r.sweep) == 0 {
		m.planSweep()
		return
	}
	for spent := time.Duration(0); len(r.sweep) > 0 && spent < sweepStep; spent += r.sweepGap {
		if rank := r.sweep[0]; !m.tree.members.has(rank) && m.meet(m.roster.nodes[rank]) == nil {
			break
		}
		r.sweep = r.sweep[1:]
	}
	r.nextSweep = m.after(sweepStep)
}

// planSweep starts a pass. A top is in a hurry, and tries every absent node. Any other node leaves each higher rank to dial it.
func (m *Machine) planSweep() {
	r, top := &m.rounds, m.tree.uplink == nil
	for _, rank := range m.Rand.Perm(len(m.roster.nodes)) {
		if !m.tree.members.has(rank) && (top || rank < m.roster.rank) {
			r.sweep = append(r.sweep, rank)
		}
	}
	r.sweepGap = min(sweepStep, sweepEvery/time.Duration(max(1, len(r.sweep))))
	if r.nextSweep = m.after(m.jitter(sweepPause)); top {
		r.nextSweep = m.after(m.jitter(sweepStep))
	}
}

// keepWanting asks for the ids that the pending pool waits for. A neighbour in the tree will pass them on anyway, so
// it is asked seldom. A node with none asks one peer after another, or a chain of claims that wait on different nodes
// would take several rounds for each step.
func (m *Machine) keepWanting() {
	r := &m.rounds
	if m.repair.pull != nil || !m.due(r.nextWant) {
		return
	}
	r.nextWant = m.after(m.roundGap())
	var wanted []claim.ID
	m.work(func() { wanted = m.Store.Wanted(maxWanted) }, func() {
		if len(wanted) == 0 {
			return
		}
		l := m.findLink(func(l *link) bool { return l.role != outside })
		if l == nil {
			l, r.nextWant = m.anyCopyLink(), m.now.Add(wantEvery)
		}
		if l != nil {
			m.send(l, &wire.Want{IDs: wanted})
		}
	})
}

// anyCopyLink returns a random open copy link, if there is one. Now and then it dials another.
func (m *Machine) anyCopyLink() *link {
	if m.Rand.IntN(int(busyRoundEvery/wantEvery)) == 0 {
		m.dialForCopy()
	}
	for _, i := range m.Rand.Perm(len(m.links)) {
		if l := m.links[i]; l.open && l.purpose == wire.Copy {
			return l
		}
	}
	return nil
}
