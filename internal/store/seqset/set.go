// Package seqset is a set of seqs that answers in a few nanoseconds. A collection asks several such sets about every claim.
//
// It is a roaring bitmap whose pages are found by their number and not by a search, which suits
// seqs, since they have no wide gaps. It costs 8 bytes for each 65,536 between its least and its greatest.
package seqset

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
)

// Set is empty as a zero value. Any number of goroutines may read one that none changes.
type Set struct {
	first uint64  // the number of pages[0]
	pages []*page // nil for an empty one
	len   uint64
}

// Of returns the set of some seqs.
func Of(seqs ...uint64) *Set {
	s := new(Set)
	for _, seq := range seqs {
		s.Add(seq)
	}
	return s
}

// Len returns the number of members.
func (s *Set) Len() uint64 { return s.len }

func (s *Set) page(number uint64) *page {
	if i := number - s.first; i < uint64(len(s.pages)) {
		return s.pages[i]
	}
	return nil
}

// Contains reports whether a seq is a member.
func (s *Set) Contains(seq uint64) bool {
	p := s.page(seq >> pageBits)
	return p != nil && p.contains(uint16(seq))
}

func (s *Set) makePage(number uint64) *page {
	if p := s.page(number); p != nil {
		return p
	}
	if len(s.pages) == 0 {
		s.first = number
	} else if number < s.first {
		more := min(s.first, max(s.first-number, uint64(len(s.pages))/4))
		s.first, s.pages = s.first-more, append(make([]*page, more), s.pages...)
	}
	i := int(number - s.first)
	s.pages = append(s.pages, make([]*page, max(0, i+1-len(s.pages)))...)
	s.pages[i] = new(page)
	return s.pages[i]
}

// Add reports whether the seq is new.
func (s *Set) Add(seq uint64) bool {
	added := s.makePage(seq >> pageBits).add(uint16(seq))
	if added {
		s.len++
	}
	return added
}

// Remove reports whether the seq was a member.
func (s *Set) Remove(seq uint64) bool {
	p := s.page(seq >> pageBits)
	removed := p != nil && p.remove(uint16(seq))
	if removed {
		s.len--
	}
	return removed
}

// rewrite lets change alter the words of a page.
func (s *Set) rewrite(number uint64, change func(*bitmap)) {
	p := s.makePage(number)
	s.len -= uint64(p.len)
	p.expand()
	change(p.bits)
	p.settle()
	s.len += uint64(p.len)
	if p.len == 0 {
		s.pages[number-s.first] = nil
	}
}

// AddRange adds the seqs of [from, to).
func (s *Set) AddRange(from, to uint64) {
	for from < to {
		s.rewrite(from>>pageBits, func(b *bitmap) {
			for end := min(to, (from>>pageBits+1)<<pageBits); from < end; {
				n := min(end-from, 64-from%64)
				b[uint16(from)/64] |= ^uint64(0) >> (64 - n) << (from % 64)
				from += n
			}
		})
	}
}

// Subtract removes the members of another set.
func (s *Set) Subtract(other *Set) {
	for i, p := range other.pages {
		if number := other.first + uint64(i); p != nil && s.page(number) != nil {
			s.rewrite(number, func(b *bitmap) {
				for _, low := range p.list {
					b[low/64] &^= 1 << (low % 64)
				}
				for i := 0; p.bits != nil && i < len(b); i++ {
					b[i] &^= p.bits[i]
				}
			})
		}
	}
}

// Beyond returns, in order, the members that a subset lacks. It looks only at the pages that differ.
func (s *Set) Beyond(subset *Set) (seqs []uint64) {
	for i := 0; i < len(s.pages) && uint64(len(seqs)) < s.len-subset.len; i++ {
		number := s.first + uint64(i)
		if p, q := s.pages[i], cmp.Or(subset.page(number), &page{}); p != nil && p.len != q.len {
			p.eachBeyond(q, func(low uint16) { seqs = append(seqs, number<<pageBits|uint64(low)) })
		}
	}
	return seqs
}

// Clone returns a copy that shares nothing.
func (s *Set) Clone() *Set {
	c := &Set{len: s.len}
	for i, p := range s.pages {
		if p != nil && p.len > 0 {
			*c.makePage(s.first + uint64(i)) = *p.clone()
		}
	}
	return c
}

// From yields the members from a seq on, in order. The set must not change meanwhile.
func (s *Set) From(seq uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		seq := max(seq, s.first<<pageBits)
		for number, low := seq>>pageBits, uint16(seq); number-s.first < uint64(len(s.pages)); number, low = number+1, 0 {
			if p := s.page(number); p != nil && p.len > 0 && !p.each(low, func(low uint16) bool { return yield(number<<pageBits | uint64(low)) }) {
				return
			}
		}
	}
}

// Next returns the least member that is not below a seq.
func (s *Set) Next(seq uint64) (next uint64, ok bool) {
	for next := range s.From(seq) {
		return next, true
	}
	return 0, false
}

// Prev returns the greatest member below a seq.
func (s *Set) Prev(seq uint64) (prev uint64, ok bool) {
	for number := min(seq>>pageBits+1, s.first+uint64(len(s.pages))); number > s.first; number-- {
		if p, high := s.page(number-1), (number-1)<<pageBits; p != nil && p.len > 0 {
			if low, ok := p.prev(int(min(seq-high, pageSize))); ok {
				return high | uint64(low), true
			}
		}
	}
	return 0, false
}

// Min returns the least member, or 0.
func (s *Set) Min() uint64 { seq, _ := s.Next(0); return seq }

// Max returns the greatest member, or 0.
func (s *Set) Max() uint64 { seq, _ := s.Prev(math.MaxUint64); return seq }

// Below returns how many members are below a seq.
func (s *Set) Below(seq uint64) (n uint64) {
	for i, p := range s.pages {
		if number := s.first + uint64(i); p != nil && number < seq>>pageBits {
			n += uint64(p.len)
		} else if p != nil && number == seq>>pageBits {
			n += uint64(p.below(uint16(seq)))
		}
	}
	return n
}

// Append appends the set's binary form: for each page its number, the length of its list or else 0, and then that list or its bitmap.
func (s *Set) Append(b []byte) []byte {
	for i, p := range s.pages {
		if p == nil || p.len == 0 {
			continue
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.first+uint64(i)), uint64(len(p.list)))
		for _, low := range p.list {
			b = binary.LittleEndian.AppendUint16(b, low)
		}
		for i := 0; p.bits != nil && i < len(p.bits); i++ {
			b = binary.LittleEndian.AppendUint64(b, p.bits[i])
		}
	}
	return b
}

var errMalformed = errors.New("a set of seqs is malformed")

// Parse undoes Append.
func Parse(b []byte) (*Set, error) {
	s := new(Set)
	for len(b) > 0 {
		number, n := binary.Uvarint(b)
		listed, m := binary.Uvarint(b[max(n, 0):])
		if n <= 0 || m <= 0 || listed > mostListed || number < s.first+uint64(len(s.pages)) {
			return nil, errMalformed
		}
		p := s.makePage(number)
		var content any
		p.list, p.len = make([]uint16, listed), int(listed)
		if listed > 0 {
			content = p.list
		} else {
			p.expand()
			content = p.bits[:]
		}
		size, err := binary.Decode(b[n+m:], binary.LittleEndian, content)
		if err != nil || !slices.IsSorted(p.list) {
			return nil, errMalformed
		} else if listed == 0 {
			p.settle()
		}
		b, s.len = b[n+m+size:], s.len+uint64(p.len)
	}
	return s, nil
}
