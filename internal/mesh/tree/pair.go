// Package tree keeps a node's places in the two trees along which live claims spread.
//
// Each tree lays the nodes out in heaps, in an order of its own. A link up always leads to an earlier place, so there
// is no cycle and nothing to agree on. A node that reaches no earlier place is the root of its side.
//
// Nobody waits for a tree to be repaired, since the other carries on. So a node leaves its uplink only once that has
// been poor for over a second.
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

// Pair is this node's part of both trees.
type Pair struct {
	links *links.Table
	trees [wire.Trees]*Tree
	// members is the nodes of either, of which so many are ephemeral.
	members   roster.Set
	ephemeral int
}

// New returns trees of this node alone.
func New(t *links.Table) *Pair {
	p := &Pair{links: t}
	for i := range p.trees {
		p.trees[i] = &Tree{links: t, number: i, roster: t.Roster(), layout: newLayout(t.Roster(), i), stale: true, left: map[string]time.Duration{}}
	}
	return p
}

// Tree returns one of the two.
func (p *Pair) Tree(number int) *Tree { return p.trees[number] }

// Of returns the tree in which l is a neighbour, or is to become the uplink. It returns nil for any other link.
func (p *Pair) Of(l *links.Link) *Tree {
	for _, t := range p.trees {
		if t.neighbour(l) != nil || slices.Contains(t.search.joining, l) {
			return t
		}
	}
	return nil
}

// Follow moves to the links' roster.
func (p *Pair) Follow() {
	p.members = nil
	for _, t := range p.trees {
		t.follow()
	}
}

// Members returns the nodes that are in either tree with this one.
func (p *Pair) Members() roster.Set { return p.members }

// Ephemeral returns how many of the members are.
func (p *Pair) Ephemeral() int { return p.ephemeral }

// FirstSpans reports whether the first tree has all of the members.
func (p *Pair) FirstSpans() bool { return bytes.Equal(p.trees[0].members, p.members) }

// Count drops neighbours that have been silent for too long, and reports whether either tree's members have changed.
func (p *Pair) Count() (changed bool) {
	for _, l := range p.links.All() {
		if l.Open() && l.Purpose() == wire.Tree && p.links.Silent(l, links.MaxSilence) {
			p.links.Drop(l, "silent for too long")
		}
	}
	for _, t := range p.trees {
		changed = t.count() || changed
	}
	if changed = changed || p.members == nil; changed {
		p.members = p.links.Roster().NewSet()
		for _, t := range p.trees {
			p.members.AddAll(t.members)
		}
		p.ephemeral = p.links.Roster().EphemeralIn(p.members)
	}
	return changed
}

// Search is Tree.Search, in both.
func (p *Pair) Search() {
	for i, t := range p.trees {
		other := p.trees[1-i]
		t.Search(other.place() != 0 && t.uplink != nil && t.isOverdue() && other.hasFailedToo(&t.record))
	}
}

// Uplinks returns the links up. That of a tree is nil at its root.
func (p *Pair) Uplinks() (uplinks [wire.Trees]*links.Link) {
	for i, t := range p.trees {
		uplinks[i] = t.Uplink()
	}
	return uplinks
}

// Keepers returns the nodes to which this one's own claims have the shortest way that is shared by many: in each tree,
// the node from which its uplink has its waves, or else the uplink. It has no node twice, and never this one.
func (p *Pair) Keepers() (keepers []*identity.Node) {
	for _, t := range p.trees {
		if k := t.keeper(); k != nil && (keepers == nil || keepers[0].Name != k.Name) {
			keepers = append(keepers, k)
		}
	}
	return keepers
}

// Root returns that of the first tree, or nil if this node is.
func (p *Pair) Root() *identity.Node {
	t := p.trees[0]
	for _, rank := range t.layout.ranks[:t.place()] {
		if t.members.Has(rank) {
			return &t.roster.Nodes[rank]
		}
	}
	return nil
}

// Children returns how many children the node has in all.
func (p *Pair) Children() int { return len(p.trees[0].children) + len(p.trees[1].children) }

// Changes counts the uplinks that the node has taken.
func (p *Pair) Changes() uint64 { return p.trees[0].changes + p.trees[1].changes }
