package tree

import (
	"bytes"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// maxChildren leaves room for the orphans of a failed node.
const maxChildren = 3 * fanOut

// neighbour is the uplink or a child.
type neighbour struct {
	link *links.Link
	// members is a child's subtree, or the whole tree as the uplink last gave it.
	members roster.Set
}

// Tree is this node's part of one tree.
type Tree struct {
	links  *links.Table
	number int
	roster *roster.Roster
	layout layout
	// uplink is nil at the root.
	uplink   *neighbour
	record   record
	children []*neighbour
	search   search
	changes  uint64
	// stayUntil is when the node may next leave a sound uplink, and left holds when it may go back to each poor one.
	stayUntil time.Duration
	left      map[string]time.Duration

	// subtree and members are this node's subtree and its whole tree. stale is set when they need counting again.
	subtree, members roster.Set
	stale            bool
}

// Number tells the tree from the other.
func (t *Tree) Number() int { return t.number }

func (t *Tree) place() int                { return t.layout.places[t.roster.Rank] }
func (t *Tree) placeOf(l *links.Link) int { return t.layout.places[t.roster.RankOf(*l.Peer())] }

func (t *Tree) follow() {
	r := t.links.Roster()
	if r.Joining() != t.roster.Joining() {
		t.stayUntil = t.links.Now() + stayAfterJoin
	}
	order := r.OrderOf(t.roster.Keys)
	t.roster, t.layout, t.members, t.stale, t.search.candidates = r, newLayout(r, t.number), r.Read(t.members, order), true, nil
	if t.uplink != nil {
		t.uplink.members = r.Read(t.uplink.members, order)
	}
	for _, c := range t.children {
		c.members = r.Read(c.members, order)
		if t.placeOf(c.link) <= t.place() {
			t.links.Drop(c.link, "the child is no longer placed below this node")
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

func (t *Tree) neighbour(l *links.Link) *neighbour {
	if l == t.Uplink() {
		return t.uplink
	}
	if i := slices.IndexFunc(t.children, func(c *neighbour) bool { return c.link == l }); i >= 0 {
		return t.children[i]
	}
	return nil
}

func (t *Tree) keeper() *identity.Node {
	if t.Leads() {
		return nil
	}
	if rank, known := slices.BinarySearch(t.roster.Keys, t.record.above); known && rank != t.roster.Rank {
		return &t.roster.Nodes[rank]
	}
	return t.uplink.link.Peer()
}

// Adopt answers a Join, and reports whether the peer is now a child.
func (t *Tree) Adopt(l *links.Link) bool {
	if t.placeOf(l) <= t.place() || t.links.Shuns(l.Peer()) {
		t.links.Drop(l, "this node cannot take the child")
		return false
	}
	t.forgetClosed()
	if t.children = append(t.children, &neighbour{link: l}); len(t.children) > maxChildren {
		t.links.Drop(t.leastNeedy(), "this node has too many children")
	}
	t.links.Send(l, &wire.Join{Tree: uint8(t.number)}, nil)
	return !l.Closed()
}

// leastNeedy returns the child in the latest place, which has the most others to try, among those that are not this
// node's children in the heap.
func (t *Tree) leastNeedy() *links.Link {
	last, latest := t.children[len(t.children)-1].link, -1
	for _, c := range t.children {
		if place := t.placeOf(c.link); place > latest && (place == t.roster.Len() || t.layout.fit(t.place(), place) != parent) {
			last, latest = c.link, place
		}
	}
	return last
}

// Tell fills in a heartbeat for a neighbour.
func (t *Tree) Tell(l *links.Link, heartbeat *wire.Heartbeat) {
	if l == t.Uplink() {
		heartbeat.Members = t.subtree
	} else {
		heartbeat.Members = t.members
		if !t.Leads() {
			heartbeat.Above = roster.Key(*t.uplink.link.Peer())
		}
	}
}

// Hear takes a neighbour's heartbeat as it arrives.
func (t *Tree) Hear(l *links.Link, heartbeat links.Heard) {
	n := t.neighbour(l)
	if n == t.uplink {
		t.heardUplink(heartbeat)
	}
	if members := t.roster.Read(heartbeat.Members, heartbeat.Order); !bytes.Equal(members, n.members) {
		n.members, t.stale = members, true
	}
}

func (t *Tree) count() (changed bool) {
	t.forgetClosed()
	if !t.stale {
		return false
	}
	subtree, members := t.roster.NewSet(), t.roster.NewSet()
	if t.roster.Rank < t.roster.Len() {
		subtree.Add(t.roster.Rank)
	}
	for _, c := range t.children {
		subtree.AddAll(c.members)
	}
	members.AddAll(subtree)
	if t.uplink != nil {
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
		t.links.Log.Info("lost an uplink", "tree", t.number, "peer", up.Peer().Name, "reason", up.Cause())
		t.uplink, t.stale, t.search = nil, true, search{joining: t.search.joining}
	}
}
