package protocol

import (
	"bytes"
	"hash/fnv"
	"math/bits"
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// roster is one view of the membership, with this node's place in it.
type roster struct {
	view  *identity.View
	nodes []identity.Node // in order of rank
	hash  uint64
	self  identity.Node
	// rank is this node's index in nodes. Off the roster it is len(nodes), which makes the node a leaf.
	rank int
	// others and otherHosts say whether the roster has any other node, and any on another host.
	others, otherHosts bool
	// onThisHost counts the nodes that share this node's host, itself included.
	onThisHost int
}

func newRoster(view *identity.View, name string) *roster {
	r := &roster{view: view, nodes: view.Roster()}
	r.self, _ = view.Node(name)
	r.rank = r.rankOf(r.self)
	hash := fnv.New64a()
	for i := range r.nodes {
		n := &r.nodes[i]
		hash.Write(n.Rank[:])
		if n.Host == r.self.Host {
			r.onThisHost++
		}
		if n.Name != name {
			r.others = true
			r.otherHosts = r.otherHosts || n.Host != r.self.Host
		}
	}
	r.hash = hash.Sum64()
	return r
}

// rankOf returns n's index in the roster, or len(nodes) if it has none.
func (r *roster) rankOf(n identity.Node) int {
	i, found := slices.BinarySearchFunc(r.nodes, n.Rank, func(n identity.Node, rank [32]byte) int {
		return bytes.Compare(n.Rank[:], rank[:])
	})
	if !found {
		return len(r.nodes)
	}
	return i
}

// holdsSecondCopy reports whether a copy on n would count as the second copy of a claim held here.
func (r *roster) holdsSecondCopy(n identity.Node) bool {
	return n.Name != r.self.Name && r.rankOf(n) < len(r.nodes) && (n.Host != r.self.Host || !r.otherHosts)
}

// heapParent returns the rank of a rank's parent in the heap. Each level is dealt in turn to the one above, so the
// subtrees stay even while the last level is part full. Rank 0 has none, and gets itself.
func heapParent(rank int) int {
	first, _ := heapLevel(rank)
	above, end := heapLevel(first - 1)
	return above + (rank-first)%(end-above)
}

// heapLevel returns the ranks [first, end) that share a level of the heap with rank.
func heapLevel(rank int) (first, end int) {
	for first, end = 0, 1; rank >= end; {
		first, end = end, end*fanOut+1
	}
	return first, end
}

// nodeSet is a set of ranks in the current roster. Sets are replaced, never changed, once they are shared.
type nodeSet []byte

// alone returns a new set of this node only.
func (r *roster) alone() nodeSet {
	s := make(nodeSet, (len(r.nodes)+7)/8)
	r.insert(s, r.self)
	return s
}

// insert adds n to a set made from this roster, if it is on the roster.
func (r *roster) insert(s nodeSet, n identity.Node) {
	if rank := r.rankOf(n); rank < len(r.nodes) {
		s[rank/8] |= 1 << (rank % 8)
	}
}

func (r *roster) majority(s nodeSet) bool { return s.size() > len(r.nodes)/2 }

// read returns a peer's set, or nil if it was made from another roster.
func (r *roster) read(n wire.Nodes) nodeSet {
	if n.Roster != r.hash || len(n.Bits) != (len(r.nodes)+7)/8 {
		return nil
	}
	s := nodeSet(slices.Clone(n.Bits)) // or it would keep its whole frame in memory
	if spare := len(r.nodes) % 8; spare > 0 {
		s[len(s)-1] &= 1<<spare - 1
	}
	return s
}

func (r *roster) write(s nodeSet) wire.Nodes { return wire.Nodes{Roster: r.hash, Bits: s} }

func (s nodeSet) has(rank int) bool { return rank/8 < len(s) && s[rank/8]&(1<<(rank%8)) != 0 }

func (s nodeSet) size() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

func (s nodeSet) add(other nodeSet) {
	for i := range min(len(s), len(other)) {
		s[i] |= other[i]
	}
}

// shared returns a new set of the ranks in both.
func (s nodeSet) shared(other nodeSet) nodeSet {
	both := make(nodeSet, min(len(s), len(other)))
	for i := range both {
		both[i] = s[i] & other[i]
	}
	return both
}

// followRoster takes up the registry's newest view.
func (m *Machine) followRoster() {
	view := m.Registry.View()
	if view == m.roster.view {
		return
	}
	before := m.roster
	m.roster = newRoster(view, m.Name)
	for _, l := range m.links {
		if !view.Admits(l.peer.Enrolment) {
			m.drop(l, "the peer's enrolment has ended")
		} else if n, known := view.Node(l.peer.Name); known && n.Enrolment == l.peer.Enrolment {
			l.peer = n
		}
		if l.role == child && !m.mayAdopt(l.peer) {
			m.drop(l, "the child no longer ranks below this node")
		}
	}
	if m.roster.hash != before.hash {
		m.forgetRanks()
	}
}

// forgetRanks drops all that was kept by rank. Neighbours send their sets again once they have the same roster.
func (m *Machine) forgetRanks() {
	for _, l := range m.links {
		l.members, l.gathered, l.reported = nil, nil, nil
	}
	m.tree.stale = true
	m.search.candidates, m.rounds.sweep = nil, nil
	m.readiness.met, m.readiness.probe = nil, nil
	if v := m.readiness.vouching; v != nil {
		v.trees, v.probe = nil, nil
	}
}
