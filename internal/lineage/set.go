package lineage

import (
	"iter"
	"math/bits"
	"slices"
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

// Has reports whether n is in the set.
func (s Set) Has(n uint32) bool { return int(n/64) < len(s) && s[n/64]&(1<<(n%64)) != 0 }

// Origins is a set of enrolments that a Graph holds. The zero value is the empty set.
type Origins struct {
	// An odd Ref holds the members themselves, in fields of one width, the least lowest. Any other but 0 refers to a record.
	Ref  uint64
	Size uint32
}

// One returns the set of one enrolment.
func One(enrolment uint32) Origins { return Origins{inline(uint64(enrolment)), 1} }

// Two returns the set of one or two enrolments, or that of the first if theirs needs a record.
func Two(a, b uint32) Origins {
	if set, ok := inlineSet([]uint32{min(a, b), max(a, b)}); ok && a != b {
		return set
	}
	return One(a)
}

// Only returns the set's enrolment, if it has exactly one.
func (o Origins) Only() (enrolment uint32, ok bool) { return uint32(o.Ref >> 1), o.Size == 1 }

// mostInline is the most members that a Ref holds, if their numbers are small enough for its 56 bits.
const mostInline = 4

// inlineSet returns the set of some ascending enrolments, if it needs no record.
func inlineSet(members []uint32) (_ Origins, ok bool) {
	if len(members) == 0 || len(members) > mostInline {
		return Origins{}, len(members) == 0
	}
	width, fields := widthOf(len(members)), uint64(0)
	for _, n := range slices.Backward(members) {
		fields = fields<<width | uint64(n)
	}
	return Origins{inline(fields), uint32(len(members))}, uint64(members[len(members)-1])>>width == 0
}

func widthOf(members int) uint8 { return [mostInline + 1]uint8{0, 32, 16, 16, 13}[members] }

// appendInline appends the members of a set that has no record.
func (o Origins) appendInline(members []uint32) []uint32 {
	width := widthOf(min(int(o.Size), mostInline))
	for i := range uint8(min(o.Size, mostInline)) {
		members = append(members, uint32(o.Ref>>1>>(i*width)&(1<<width-1)))
	}
	return members
}

// HasRecord reports whether Ref refers to a record.
func (o Origins) HasRecord() bool { return o.Size > 0 && !isInline(o.Ref) }
