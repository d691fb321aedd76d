package protocol

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// vouching is the last step of catching up, from being level with a ready peer to answering. In a sound lab it takes
// no time, or a few round trips. It guards against two things:
//
//   - The peer's tree may be a minority that lacks the newest claims. So this node also pulls from nodes outside that
//     tree, until the trees that have vouched for it hold a majority or nobody else will. Only then is it ready.
//   - A ready tree does not go beneath a node that is catching up. So a node that outranks the tree's top is alone as it
//     becomes ready, and would fall behind at once. It calls that top, and answers only when the two have joined.
type vouching struct {
	// by names the last peer to vouch. trees holds this node and the members of each such peer's tree, and tops their tops.
	by    string
	trees nodeSet
	tops  []identity.Node
	probe *probe
	// until is when the node stops waiting for either.
	until time.Time
}

// noteVouched follows a complete pull from a ready peer, whose tree had these members as the pull began.
func (m *Machine) noteVouched(peer identity.Node, members nodeSet) {
	r := &m.readiness
	if r.vouching == nil {
		r.vouching = &vouching{until: m.now.Add(vouchingWait)}
	}
	v, trees := r.vouching, m.roster.alone()
	trees.add(v.trees)
	trees.add(members)
	m.roster.insert(trees, peer)
	v.by, v.trees = peer.Name, trees
	for rank, n := range m.roster.nodes {
		if members.has(rank) && rank != m.roster.rank {
			if !slices.ContainsFunc(v.tops, func(top identity.Node) bool { return top.Name == n.Name }) {
				v.tops = append(v.tops, n)
			}
			break
		}
	}
}

func (m *Machine) hasVouched(peer identity.Node) bool {
	v := m.readiness.vouching
	return v != nil && v.trees.has(m.roster.rankOf(peer))
}

func (m *Machine) keepVouching(v *vouching) {
	waitOver := m.NoTree || m.due(v.until)
	if !m.readiness.ready {
		if !waitOver && !m.roster.majority(v.trees) && m.mayFindOtherTrees(v) {
			return
		}
		m.becomeReady("level with " + v.by)
		m.callTops(v.tops)
	}
	joined := v.trees != nil && m.tree.members.shared(v.trees).size() == v.trees.size()
	if waitOver || joined || m.roster.majority(m.tree.members) {
		m.readiness.vouching = nil
	}
}

// mayFindOtherTrees meets a sample of the nodes outside the trees that have vouched, and reports whether any of them
// may yet vouch too. If a majority can be reached, a sample of fanOut misses it once in a thousand times at most.
func (m *Machine) mayFindOtherTrees(v *vouching) bool {
	if v.probe == nil {
		outside := slices.DeleteFunc(m.Rand.Perm(len(m.roster.nodes)), v.trees.has)
		v.probe = &probe{ranks: outside[:min(len(outside), fanOut)]}
	}
	yetToVouch := func(l *link) bool { return m.leadsToReadyPeer(l) && !m.hasVouched(l.peer) }
	return !m.probed(v.probe, v.trees) || m.findLink(yetToVouch) != nil
}

// callTops has a top that has just become ready join other trees at once. It dials a top that outranks it. Any other is
// shown by a new link's Hello that this node is ready, and dials back.
func (m *Machine) callTops(tops []identity.Node) {
	if m.NoTree || m.tree.uplink != nil {
		return
	}
	for _, top := range tops {
		if !m.mayAdopt(top) {
			m.suggestUplink(top)
		} else if !m.inTree(top) {
			m.dial(top, wire.Repair)
		}
	}
	m.dialCandidate()
}
