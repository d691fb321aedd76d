package lineage

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// mostFew is the most members that cost less to sort than a bitmap of the whole lab does to go over.
	mostFew = 24
	// A set with fewer than leastBase members is copied, since a delta would save too little for the read that it adds.
	leastBase = 12
)

// layer is one of the records of the set that is being grown.
type layer struct {
	ref   uint64
	above int // members in the deltas over it
}

// Union returns the union of sets. Where one of them holds the rest, it is returned and nothing is written.
func (g *Graph) Union(sets ...Origins) (Origins, error) {
	largest := slices.MaxFunc(sets, func(a, b Origins) int { return cmp.Compare(a.Size, b.Size) })
	g.few, g.union, g.layers = g.few[:0], g.union[:0], g.layers[:0]
	if len(sets) <= mostFew/mostInline && !slices.ContainsFunc(sets, Origins.HasRecord) {
		for _, set := range sets {
			g.few = set.appendInline(g.few)
		}
		return g.keepFew(largest, g.few), nil
	}
	err := g.loadLayers(largest)
	listed := len(g.few)
	for i := 0; i < len(sets) && err == nil; i++ {
		if sets[i] != largest {
			err = g.addNew(sets[i])
		}
	}
	if err != nil || len(g.few) == listed {
		return largest, err
	}
	return g.keepGrown(int(largest.Size)+len(g.few)-listed, listed), nil
}

// loadLayers puts a set in g.union, its records in g.layers, and the members of its deltas in g.few, from the top down.
func (g *Graph) loadLayers(set Origins) error {
	if set.Size < leastBase {
		return g.addTo(&g.union, set, &g.in)
	}
	return g.eachRecord(set.Ref, &g.in, func(ref uint64, flat, list []byte) error {
		g.layers = append(g.layers, layer{ref, len(g.few)})
		if flat != nil {
			return g.union.addFlat(flat)
		}
		return eachAscending(list, func(n uint64) { g.addMember(uint32(n % mostEnrolments)) })
	})
}

func (g *Graph) addMember(n uint32) {
	if !g.union.Has(n) {
		g.union.Add(n)
		g.few = append(g.few, n)
	}
}

// addNew adds a set to g.union, and those of its members that are new there to g.few.
func (g *Graph) addNew(set Origins) error {
	if !set.HasRecord() {
		for _, n := range set.appendInline(make([]uint32, 0, mostInline)) {
			g.addMember(n)
		}
		return nil
	}
	g.other = g.other[:0]
	err := g.addTo(&g.other, set, &g.in)
	g.union.grow(len(g.other))
	for i, word := range g.other {
		g.other[i], g.union[i] = word&^g.union[i], word|g.union[i]
	}
	g.few = slices.AppendSeq(g.few, g.other.All())
	return err
}

// keepGrown stores g.union, which has a size. The members of g.few from listed on are new.
//
// A finding's set grows a member at a time, and every state of it is kept. So the layers work like the digits of a
// counter: the top delta is copied each time, and stays short; once it is full, it is folded into the next.
func (g *Graph) keepGrown(size, listed int) Origins {
	_, flatBytes := flatForm(size, len(g.union))
	radix, added := int(math.Ceil(math.Cbrt(float64(flatBytes)))), len(g.few)-listed
	room := [mostDeltas]int{radix * radix, radix}
	for i, base := range g.layers {
		beneath, length := len(g.layers)-1-i, base.above+added // deltas, and members
		if beneath >= mostDeltas || length > flatBytes/2 || length > room[beneath] && base.above > 0 {
			continue
		}
		members := slices.Delete(g.few, base.above, listed)
		slices.Sort(members)
		g.in = binary.AppendUvarint(append(g.in[:0], formDelta), g.column.Len()-offsetOf(base.ref))
		g.in = appendAscending(g.in, slices.Values(members))
		return Origins{g.write(g.in), uint32(size)}
	}
	return g.Keep(g.union)
}

// keepFew returns the set of a few enrolments, among which are all of another set's.
func (g *Graph) keepFew(part Origins, members []uint32) Origins {
	slices.Sort(members)
	if members = slices.Compact(members); len(members) == int(part.Size) {
		return part
	} else if set, ok := inlineSet(members); ok {
		return set
	}
	g.in = appendAscending(append(g.in[:0], formList), slices.Values(members))
	return Origins{g.write(g.in), uint32(len(members))}
}

// Keep stores a set anew, in a flat record if it needs any.
func (g *Graph) Keep(set Set) Origins {
	size := set.Len()
	if size <= mostFew {
		return g.keepFew(Origins{}, slices.AppendSeq(make([]uint32, 0, mostFew), set.All()))
	}
	g.in = appendFlat(g.in[:0], set, size)
	return Origins{g.write(g.in), uint32(size)}
}
