package tree

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/roster"
)

// fanOut keeps 1,111 nodes within three hops of a root.
const fanOut = 10

// layout gives each node a place in one tree's heap.
//
// The hosts are divided in two by name, and each tree puts the nodes of its own half first. Within a half, the first
// tree goes by rising rank and the second by falling. So no node is an inner one of both trees, and nor is any host,
// unless one half has under a tenth of the nodes.
//
// Ephemeral nodes follow all permanent ones, by rank alone. So a slot that moves to another host moves nobody's place.
type layout struct {
	// ranks is by place, and places by rank. A node that is off the roster comes last in both.
	ranks, places []int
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
		l.places[rank] = place
	}
	return l
}

// heapParent returns the place of a place's parent in the heap. Each level is dealt in turn to the one above, so the
// subtrees stay even while the last level is part full. Place 0 has none, and gets itself.
func heapParent(place int) int {
	first, _ := heapLevel(place)
	above, end := heapLevel(first - 1)
	return above + (place-first)%(end-above)
}

// heapLevel returns the places [first, end) that share a level of the heap with one.
func heapLevel(place int) (first, end int) {
	for first, end = 0, 1; place >= end; {
		first, end = end, end*fanOut+1
	}
	return first, end
}
