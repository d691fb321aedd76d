package lineage

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// Set is a set of small numbers, as a bitmap.
type Set []uint64

func (s *Set) grow(words int) {
	if words > len(*s) {
		*s = append(*s, make([]uint64, words-len(*s))...)
	}
}

// Add puts n in the set.
func (s *Set) Add(n uint32) {
	s.grow(int(n/64) + 1)
	(*s)[n/64] |= 1 << (n % 64)
}

// Len returns the number of members.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the members in ascending order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// SetRef refers to a set of enrolments. 0 is the empty set, an odd SetRef is the
// one enrolment SetRef/2, and any other is a record.
type SetRef uint64

// Only returns the set's enrolment, if it has exactly one.
func (r SetRef) Only() (enrolment uint32, ok bool) { return uint32(r >> 1), isInline(uint64(r)) }

// A set's record is one of these bytes, then the members in that form.
const (
	formList   = 0
	formBitmap = 1
)

// Union returns the union of sets. Where one of them holds the rest, it is returned and nothing is written.
func (g *Graph) Union(refs ...SetRef) (SetRef, error) {
	g.union = g.union[:0]
	largest, largestSize := SetRef(0), 0
	for _, ref := range refs {
		size, err := g.addTo(&g.union, ref, &g.in)
		if err != nil {
			return 0, err
		}
		if size > largestSize {
			largest, largestSize = ref, size
		}
	}
	size := g.union.Len()
	switch {
	case size == largestSize:
		return largest, nil
	case size < 8*len(g.union):
		g.in = appendAscending(append(g.in[:0], formList), g.union.All())
	default:
		g.in = append(g.in[:0], formBitmap)
		for _, word := range g.union {
			g.in = binary.LittleEndian.AppendUint64(g.in, word)
		}
	}
	return SetRef(g.write(g.in)), nil
}

// Size returns the number of enrolments in a set.
func (g *Graph) Size(ref SetRef) (int, error) {
	g.union = g.union[:0]
	return g.addTo(&g.union, ref, &g.in)
}

// Members returns the enrolments in any of the sets.
func (g *Graph) Members(refs ...SetRef) (Set, error) {
	var set Set
	var buffer []byte
	for _, ref := range refs {
		if _, err := g.addTo(&set, ref, &buffer); err != nil {
			return nil, err
		}
	}
	return set, nil
}

// addTo adds ref's members to set, and returns how many ref has.
func (g *Graph) addTo(set *Set, ref SetRef, buffer *[]byte) (size int, err error) {
	if ref == 0 {
		return 0, nil
	}
	if enrolment, ok := ref.Only(); ok {
		set.Add(enrolment)
		return 1, nil
	}
	record, err := g.read(uint64(ref), buffer)
	if err != nil {
		return 0, err
	}
	form, members := record[0], record[1:]
	if form == formList {
		err = eachAscending(members, func(n uint64) {
			set.Add(uint32(n))
			size++
		})
		return size, err
	}
	set.grow(len(members) / 8)
	for i := range len(members) / 8 {
		word := binary.LittleEndian.Uint64(members[8*i:])
		(*set)[i] |= word
		size += bits.OnesCount64(word)
	}
	return size, nil
}
