package reconcile

import (
	"bytes"
	"iter"
	"math/bits"
	"sort"

	"tallowreach.example/echomem/claim"
)

const (
	fanOut   = 16
	maxDepth = 2 * claim.IDSize // a span this deep is one id
)

// A span is the range of all ids that start with the same depth nibbles.
// The zero span holds every id.
type span struct {
	first claim.ID // zero past depth nibbles
	depth int
}

// spanAround returns the span of the given depth that holds id.
func spanAround(id claim.ID, depth int) span {
	s := span{depth: depth}
	copy(s.first[:], id[:(depth+1)/2])
	if depth%2 == 1 {
		s.first[depth/2] &= 0xf0
	}
	return s
}

func (s span) last() claim.ID {
	id := s.first
	if s.depth%2 == 1 {
		id[s.depth/2] |= 0x0f
	}
	for i := (s.depth + 1) / 2; i < len(id); i++ {
		id[i] = 0xff
	}
	return id
}

func (s span) contains(id claim.ID) bool {
	if s.depth <= 16 { // within the clock
		return (s.first.Clock()^id.Clock())>>(64-4*s.depth) == 0
	}
	whole := s.depth / 2
	return bytes.Equal(s.first[:whole], id[:whole]) && (s.depth%2 == 0 || s.first[whole] == id[whole]&0xf0)
}

// child returns the i-th sixteenth of s, which must be shallower than maxDepth.
func (s span) child(i int) span {
	if s.depth%2 == 0 {
		i <<= 4
	}
	s.first[s.depth/2] |= byte(i)
	s.depth++
	return s
}

// childOf says which child of s holds id.
func (s span) childOf(id claim.ID) int {
	if s.depth%2 == 0 {
		return int(id[s.depth/2] >> 4)
	}
	return int(id[s.depth/2] & 0x0f)
}

// appendTo writes the depth, then the nibbles. It is the span's form both on
// the wire and as a node's key, where it makes each level's keys rise with time.
func (s span) appendTo(b []byte) []byte {
	return append(append(b, byte(s.depth)), s.first[:(s.depth+1)/2]...)
}

func sharedNibbles(a, b claim.ID) int {
	for i := range a {
		if a[i] != b[i] {
			return 2*i + bits.LeadingZeros8(a[i]^b[i])/4
		}
	}
	return maxDepth
}

// successor returns the next id, and false if there is none.
func successor(id claim.ID) (claim.ID, bool) {
	for i := len(id) - 1; i >= 0; i-- {
		id[i]++
		if id[i] != 0 {
			return id, true
		}
	}
	return id, false
}

// shares yields each child of s that holds some of the sorted ids, with its share of them.
func (s span) shares(ids []claim.ID) iter.Seq2[int, []claim.ID] {
	return func(yield func(int, []claim.ID) bool) {
		for rest := ids; len(rest) > 0; {
			i := s.childOf(rest[0])
			n := sort.Search(len(rest), func(j int) bool { return s.childOf(rest[j]) > i })
			if !yield(i, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// A Window is the clocks from From up to, but not including, To.
// The zero Window is empty.
type Window struct{ From, To uint64 }

func (w Window) contains(clock uint64) bool { return w.From <= clock && clock < w.To }

func (w Window) covers(s span) bool {
	return w.contains(s.first.Clock()) && w.contains(s.last().Clock())
}

func (w Window) touches(s span) bool {
	return w.From < w.To && s.first.Clock() < w.To && w.From <= s.last().Clock()
}
