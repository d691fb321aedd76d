package seqset

import (
	"math/bits"
	"slices"
)

const (
	pageBits = 16
	pageSize = 1 << pageBits
	// A page with more members than this is a bitmap, so none costs over 8 bytes a member.
	mostListed = 1024
)

type bitmap [pageSize / 64]uint64

// page is the members that differ only in their low bits. It has either a bitmap or a sorted list.
type page struct {
	bits *bitmap
	list []uint16
	len  int
}

func (p *page) contains(low uint16) bool {
	if p.bits != nil {
		return p.bits[low/64]>>(low%64)&1 != 0
	}
	_, found := slices.BinarySearch(p.list, low)
	return found
}

func (p *page) add(low uint16) bool {
	if p.bits == nil && p.len == mostListed {
		p.expand()
	}
	if p.bits != nil {
		if p.contains(low) {
			return false
		}
		p.bits[low/64] |= 1 << (low % 64)
	} else if p.len == 0 || p.list[p.len-1] < low {
		p.list = append(p.list, low)
	} else if i, found := slices.BinarySearch(p.list, low); found {
		return false
	} else {
		p.list = slices.Insert(p.list, i, low)
	}
	p.len++
	return true
}

func (p *page) remove(low uint16) bool {
	if p.bits != nil {
		if !p.contains(low) {
			return false
		}
		p.bits[low/64] &^= 1 << (low % 64)
	} else if i, found := slices.BinarySearch(p.list, low); found {
		p.list = slices.Delete(p.list, i, i+1)
	} else {
		return false
	}
	p.len--
	return true
}

// each calls fn for the members from one on, in order, and reports whether it never returned false.
func (p *page) each(from uint16, fn func(low uint16) bool) bool {
	if p.bits == nil {
		i, _ := slices.BinarySearch(p.list, from)
		return !slices.ContainsFunc(p.list[i:], func(low uint16) bool { return !fn(low) })
	}
	for i, mask := int(from/64), ^uint64(0)<<(from%64); i < len(p.bits); i, mask = i+1, ^uint64(0) {
		for word := p.bits[i] & mask; word != 0; word &= word - 1 {
			if !fn(uint16(64*i + bits.TrailingZeros64(word))) {
				return false
			}
		}
	}
	return true
}

// eachBeyond calls fn, in order, for the members that another page lacks.
func (p *page) eachBeyond(other *page, fn func(low uint16)) {
	ours, theirs := *p, *other
	ours.expand()
	theirs.expand()
	for i := range ours.bits {
		for word := ours.bits[i] &^ theirs.bits[i]; word != 0; word &= word - 1 {
			fn(uint16(64*i + bits.TrailingZeros64(word)))
		}
	}
}

// prev returns the greatest member below end, which may be pageSize.
func (p *page) prev(end int) (low uint16, ok bool) {
	for _, low := range slices.Backward(p.list) {
		if int(low) < end {
			return low, true
		}
	}
	for ; p.bits != nil && end > 0; end = (end - 1) &^ 63 {
		if word := p.bits[(end-1)/64] << (63 - (end-1)%64); word != 0 {
			return uint16(end - 1 - bits.LeadingZeros64(word)), true
		}
	}
	return 0, false
}

func (p *page) below(low uint16) (n int) {
	if p.bits == nil {
		n, _ = slices.BinarySearch(p.list, low)
		return n
	}
	for _, word := range p.bits[:low/64] {
		n += bits.OnesCount64(word)
	}
	return n + bits.OnesCount64(p.bits[low/64]&(1<<(low%64)-1))
}

// expand makes the page a bitmap.
func (p *page) expand() {
	if p.bits == nil {
		p.bits = new(bitmap)
		for _, low := range p.list {
			p.bits[low/64] |= 1 << (low % 64)
		}
		p.list = nil
	}
}

// settle counts a bitmap whose words have changed, and makes it a list if it has few members.
func (p *page) settle() {
	p.len = 0
	for _, word := range p.bits {
		p.len += bits.OnesCount64(word)
	}
	if p.len <= mostListed {
		list := make([]uint16, 0, p.len)
		p.each(0, func(low uint16) bool { list = append(list, low); return true })
		p.bits, p.list = nil, list
	}
}

func (p *page) clone() *page {
	c := &page{list: slices.Clone(p.list), len: p.len}
	if p.bits != nil {
		c.bits = new(*p.bits)
	}
	return c
}
