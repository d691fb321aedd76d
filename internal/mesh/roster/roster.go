// Package roster ranks a lab's nodes, and holds sets of them by rank.
package roster

import (
	"encoding/binary"
	"hash/fnv"
	"math/bits"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

// Roster is one view of the membership, with this node's place in it. It never changes.
type Roster struct {
	View *identity.View
	// Nodes and their Keys are in order of rank. Hash is of the keys.
	Nodes []identity.Node
	Keys  []uint64
	Hash  uint64
	Self  identity.Node
	// Rank is this node's index in Nodes. Off the roster it is len(Nodes), which makes the node a leaf.
	Rank int
	// same is the Order of an equal roster.
	same Order
}

// New returns the roster of a view, as the holder of a node enrolment sees it.
func New(view *identity.View, self claim.EnrolmentID) *Roster {
	r := &Roster{View: view, Nodes: view.Roster()}
	r.Keys, r.same = make([]uint64, len(r.Nodes)), make(Order, len(r.Nodes))
	hash := fnv.New64a()
	for i := range r.Nodes {
		r.Keys[i], r.same[i] = Key(r.Nodes[i]), int32(i)
		hash.Write(r.Nodes[i].Rank[:])
	}
	r.Hash = hash.Sum64()
	r.Self = view.NodeOf(self)
	r.Rank = r.RankOf(r.Self)
	return r
}

// Key names a node on any roster. Keys rise with rank.
func Key(n identity.Node) uint64 { return binary.BigEndian.Uint64(n.Rank[:]) }

// Len returns the number of nodes.
func (r *Roster) Len() int { return len(r.Nodes) }

// Names returns the nodes' names, by rank.
func (r *Roster) Names() []string {
	names := make([]string, r.Len())
	for i := range r.Nodes {
		names[i] = r.Nodes[i].Name
	}
	return names
}

// Joining returns the number of nodes that have yet to be level for the first time.
func (r *Roster) Joining() (n int) {
	for i := range r.Nodes {
		if r.Nodes[i].Joining {
			n++
		}
	}
	return n
}

// Permanent returns the number of nodes that are not ephemeral.
func (r *Roster) Permanent() int { return len(r.View.Permanent()) }

// EphemeralIn returns the number of ephemeral nodes in a set.
func (r *Roster) EphemeralIn(s Set) (n int) {
	for rank := range r.Nodes {
		if r.Nodes[rank].Ephemeral && s.Has(rank) {
			n++
		}
	}
	return n
}

// Alone reports whether the roster has no other node.
func (r *Roster) Alone() bool { return r.Len() == 0 || r.Len() == 1 && r.Rank == 0 }

// RankOf returns n's index in the roster, or Len if it has none.
func (r *Roster) RankOf(n identity.Node) int {
	if i, found := slices.BinarySearch(r.Keys, Key(n)); found {
		return i
	}
	return r.Len()
}

// Order gives, for each rank of another roster, the same node's rank in this one, or -1.
type Order []int32

// OrderOf returns the Order of the roster that has these keys.
func (r *Roster) OrderOf(keys []uint64) Order {
	if slices.Equal(keys, r.Keys) {
		return r.same
	}
	order, rank := make(Order, len(keys)), 0
	for i, key := range keys {
		for rank < len(r.Keys) && r.Keys[rank] < key {
			rank++
		}
		order[i] = -1
		if rank < len(r.Keys) && r.Keys[rank] == key {
			order[i] = int32(rank)
		}
	}
	return order
}

// Set is a set of ranks, in which bit i%8 of byte i/8 stands for rank i. A set is not changed once it is shared.
type Set []byte

// NewSet returns an empty set with room for every rank.
func (r *Roster) NewSet() Set { return make(Set, (r.Len()+7)/8) }

// Read returns another roster's set in this one's ranks.
func (r *Roster) Read(theirs Set, order Order) Set {
	s := r.NewSet()
	if len(order) > 0 && len(order) == r.Len() && &order[0] == &r.same[0] {
		copy(s, theirs)
		s[len(s)-1] &= 0xff >> (8*len(s) - r.Len())
		return s
	}
	for i, b := range theirs {
		for ; b != 0; b &= b - 1 {
			if at := 8*i + bits.TrailingZeros8(b); at < len(order) && order[at] >= 0 {
				s.Add(int(order[at]))
			}
		}
	}
	return s
}

// Add puts a rank in the set.
func (s Set) Add(rank int) { s[rank/8] |= 1 << (rank % 8) }

// AddAll puts all of another set in it.
func (s Set) AddAll(other Set) {
	for i := range min(len(s), len(other)) {
		s[i] |= other[i]
	}
}

// Has reports whether a rank is in the set.
func (s Set) Has(rank int) bool { return rank/8 < len(s) && s[rank/8]&(1<<(rank%8)) != 0 }

// Len returns the number of ranks in the set.
func (s Set) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}
