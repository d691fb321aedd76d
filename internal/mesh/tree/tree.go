// Package tree keeps a node's place in the spanning tree along which live claims spread.
//
// Nodes are laid out by rank as a heap. A link up always leads to a lower rank, so there is no cycle and nothing to
// agree on. A node that reaches no lower rank is the root of its side.
package tree

import (
	"bytes"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// fanOut keeps 1,111 nodes within three hops of the root.
	fanOut = 10
	// maxChildren leaves room for the orphans of a failed node.
	maxChildren = 3 * fanOut
)

// neighbour is the uplink or a child.
type neighbour struct {
	link *links.Link
	// members is a child's subtree, or the whole tree as the uplink last gave it.
	members roster.Set
}

// Tree is this node's part of the tree.
type Tree struct {
	links  *links.Table
	roster *roster.Roster
	// uplink is nil at the root.
	uplink   *neighbour
	children []*neighbour
	search   search
	changes  uint64
	// stayUntil is when the node may next leave a working uplink.
	stayUntil time.Duration

	// subtree and members are this node's subtree and its whole tree. stale is set when they need counting again.
	subtree, members roster.Set
	stale            bool
}

// New returns a tree of this node alone.
func New(t *links.Table) *Tree { return &Tree{links: t, roster: t.Roster(), stale: true} }

// Follow moves to the links' roster.
func (t *Tree) Follow() {
	r := t.links.Roster()
	if r.Joining() != t.roster.Joining() {
		t.stayUntil = t.links.Now() + stayAfterJoin
	}
	order := r.OrderOf(t.roster.Keys)
	t.roster, t.members, t.stale, t.search.candidates = r, r.Read(t.members, order), true, nil
	if t.uplink != nil {
		t.uplink.members = r.Read(t.uplink.members, order)
	}
	for _, c := range t.children {
		if c.members = r.Read(c.members, order); !t.mayAdopt(c.link) {
			t.links.Drop(c.link, "the child no longer ranks below this node")
		}
	}
}

// Uplink returns the link up, or nil at the root.
func (t *Tree) Uplink() *links.Link {
	if t.uplink == nil {
		return nil
	}
	return t.uplink.link
}

// Children returns how many children the node has.
func (t *Tree) Children() int { return len(t.children) }

// Changes counts the uplinks that the node has taken.
func (t *Tree) Changes() uint64 { return t.changes }

// Members returns the nodes in this node's tree.
func (t *Tree) Members() roster.Set { return t.members }

// Subtree returns this node and those beneath it.
func (t *Tree) Subtree() roster.Set { return t.subtree }

// IsSibling reports whether a rank has the same parent in the heap as this node.
func (t *Tree) IsSibling(rank int) bool { return heapParent(rank) == heapParent(t.roster.Rank) }

func (t *Tree) mayAdopt(l *links.Link) bool { return t.roster.RankOf(*l.Peer()) > t.roster.Rank }

// Adopt answers a Join, and reports whether the peer is now a child.
func (t *Tree) Adopt(l *links.Link) bool {
	if !t.mayAdopt(l) || t.links.Shuns(l.Peer()) {
		t.links.Drop(l, "this node cannot take the child")
		return false
	}
	t.forgetClosed()
	if t.children = append(t.children, &neighbour{link: l}); len(t.children) > maxChildren {
		t.links.Drop(t.leastNeedy(), "this node has too many children")
	}
	t.links.Send(l, &wire.Join{}, nil)
	return !l.Closed()
}

// leastNeedy returns the child of highest rank, which has the most other places to try, among those that are not this
// node's children in the heap.
func (t *Tree) leastNeedy() (last *links.Link) {
	highest := -1
	for _, c := range t.children {
		if rank := t.roster.RankOf(*c.link.Peer()); rank > highest && (rank == t.roster.Len() || heapParent(rank) != t.roster.Rank) {
			last, highest = c.link, rank
		}
	}
	return last
}

// Hear takes a neighbour's mark.
func (t *Tree) Hear(l *links.Link, mark links.Heard) {
	n := t.uplink
	if l == t.Uplink() {
		t.heardUplink(mark)
	} else if i := slices.IndexFunc(t.children, func(c *neighbour) bool { return c.link == l }); i >= 0 {
		n = t.children[i]
	} else {
		return
	}
	if members := t.roster.Read(mark.Members, mark.Order); !bytes.Equal(members, n.members) {
		n.members, t.stale = members, true
	}
}

// Count drops neighbours that have been silent for too long, and reports whether the tree's members have changed.
func (t *Tree) Count() (changed bool) {
	for _, l := range t.links.All() {
		if l.Open() && l.Purpose() == wire.Tree && t.links.Silent(l, links.MaxSilence) {
			t.links.Drop(l, "silent for too long")
		}
	}
	if t.forgetClosed(); !t.stale {
		return false
	}
	subtree, members := t.roster.NewSet(), t.roster.NewSet()
	if t.roster.Rank < t.roster.Len() {
		subtree.Add(t.roster.Rank)
	}
	for _, c := range t.children {
		subtree.AddAll(c.members)
	}
	if members.AddAll(subtree); t.uplink != nil {
		members.AddAll(t.uplink.members)
	}
	changed = !bytes.Equal(subtree, t.subtree) || !bytes.Equal(members, t.members)
	t.subtree, t.members, t.stale = subtree, members, false
	return changed
}

func (t *Tree) forgetClosed() {
	before := len(t.children)
	t.children = slices.DeleteFunc(t.children, func(c *neighbour) bool { return c.link.Closed() })
	t.stale = t.stale || len(t.children) < before
	if up := t.Uplink(); up != nil && up.Closed() {
		t.links.Log.Info("lost the uplink", "peer", up.Peer().Name, "reason", up.Cause())
		t.uplink, t.stale, t.search = nil, true, search{joining: t.search.joining}
	}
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
