package tree

import (
	"math/rand/v2"
	"slices"
)

// heap is some places, rising. The first is its top, the next fanOut are its second level, and so on.
type heap []int

// fit says how well an uplink suits a node. A later one is better.
type fit uint8

const (
	// outside is not in the node's heap, and beside is in it but on no higher level.
	outside fit = iota
	beside
	above
	parent
)

func (h heap) fit(uplink, node int) fit {
	up, inside := slices.BinarySearch(h, uplink)
	own, _ := slices.BinarySearch(h, node)
	switch level, _ := levelOf(own); {
	case !inside:
		return outside
	case up == parentOf(own):
		return parent
	case up < level:
		return above
	}
	return beside
}

// candidates adds earlier places to a list, best first: a node's parent, random ones on the parent's level and on each
// level above, and last some on the node's own, which deepens the tree. The top's children try those in order, so that
// the first of them takes the top's part.
func (h heap) candidates(places []int, node int, random *rand.Rand) []int {
	own, _ := slices.BinarySearch(h, node)
	add := func(index int) {
		if !slices.Contains(places, h[index]) {
			places = append(places, h[index])
		}
	}
	sample := func(first, end int) {
		order := random.Perm(end - first)
		if end == own && first == 1 {
			slices.Sort(order)
		}
		for _, i := range order[:min(len(order), fanOut)] {
			add(first + i)
		}
	}
	add(parentOf(own))
	ownLevel, _ := levelOf(own)
	for end := ownLevel; end > 0; {
		first, _ := levelOf(end - 1)
		sample(first, end)
		end = first
	}
	sample(ownLevel, own)
	return places
}

// parentOf returns the index of an index's parent. Each level is dealt in turn to the one above, so the
// subtrees stay even while the last level is part full. The top has none, and gets itself.
func parentOf(index int) int {
	first, _ := levelOf(index)
	higher, end := levelOf(first - 1)
	return higher + (index-first)%(end-higher)
}

// levelOf returns the indexes [first, end) that share a level with one.
func levelOf(index int) (first, end int) {
	for first, end = 0, 1; index >= end; {
		first, end = end, end*fanOut+1
	}
	return first, end
}
