package tree

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/roster"
)

// fanOut keeps 1,111 nodes within three hops of a root.
const fanOut = 10

// layout gives each node a place in one tree, and a parent in an earlier place.
//
// The hosts are divided in two by name, and each tree puts the nodes of its own half first. Within a half, the first
// tree goes by rising rank and the second by falling. So no node is an inner one of both trees, and nor is any host,
// unless one half has under a tenth of the nodes.
//
// Ephemeral nodes follow all permanent ones, by rank alone. So a slot that moves to another host moves nobody's place.
//
// The nodes of each zone make a heap, and so do the tops of those. So a wave crosses to each zone once. The places
// themselves do not depend on zones, since nodes that differed on their order could make a cycle.
type layout struct {
	// ranks is by place, and places by rank. A node that is off the roster comes last in both.
	ranks, places []int
	// heaps has, by place, the heap in which that has its parent. all has every place.
	heaps []*heap
	all   heap
}

func newLayout(r *roster.Roster, tree int) layout {
	var hosts []string
	for _, n := range r.View.Permanent() {
		hosts = append(hosts, n.Host)
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	var own, other, ephemeral []int
	for i := range r.Len() {
		rank := i
		if tree == 1 {
			rank = r.Len() - 1 - i
		}
		if r.Nodes[rank].Ephemeral {
			ephemeral = append(ephemeral, rank)
		} else if firstHalf := r.Nodes[rank].Host <= hosts[(len(hosts)-1)/2]; firstHalf == (tree == 0) {
			own = append(own, rank)
		} else {
			other = append(other, rank)
		}
	}
	l := layout{ranks: slices.Concat(own, other, ephemeral, []int{r.Len()}), places: make([]int, r.Len()+1)}
	for place, rank := range l.ranks {
		l.places[rank], l.all = place, append(l.all, place)
	}
	l.heaps = heapsByZone(r, l.ranks)
	return l
}

// heapsByZone returns the heaps of a layout. A node whose zone has no permanent one goes with the root's, so that no empty slot is a top.
func heapsByZone(r *roster.Roster, ranks []int) []*heap {
	tops, first := &heap{0}, &heap{0}
	heaps, zones := []*heap{tops}, map[string]*heap{}
	if r.Len() > 0 {
		zones[r.Nodes[ranks[0]].Zone] = first
	}
	for place := 1; place < len(ranks); place++ {
		in := first
		if rank := ranks[place]; rank < r.Len() {
			if n := &r.Nodes[rank]; zones[n.Zone] != nil {
				in = zones[n.Zone]
			} else if !n.Ephemeral {
				in, zones[n.Zone] = tops, &heap{place}
			}
		}
		*in, heaps = append(*in, place), append(heaps, in)
	}
	return heaps
}

// fit returns how well an uplink in one place suits a node in another.
func (l *layout) fit(uplink, node int) fit { return l.heaps[node].fit(uplink, node) }
