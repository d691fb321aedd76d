package lineage

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A set's record starts with its form. The first three are flat: they need no other record.
const (
	formList   = 0 // the members, ascending
	formBitmap = 1
	formAbsent = 2 // a number above all members, and then a list of the lower ones that are not members
	formDelta  = 3 // how far back the record of a subset lies, its base, and then a list of the other members
)

// mostDeltas is how many deltas may rest on one another, so a set takes at most one read more than that.
const mostDeltas = 2

// mostEnrolments bounds what a malformed record can make a reader allocate.
const mostEnrolments = 1 << 30

// split returns the base and the list of the record at a reference. A flat one has the base 0.
func split(ref uint64, record []byte) (base uint64, list []byte, err error) {
	if record[0] != formDelta {
		return 0, nil, nil
	}
	back, size := binary.Uvarint(record[1:])
	if size <= 0 || back == 0 || back >= ref>>1 {
		return 0, nil, ErrMalformed
	}
	return ref - back<<1, record[1+size:], nil
}

// flatForm returns the best form for a set of a size whose bitmap has so many words, and about how long that is.
func flatForm(size, words int) (form byte, bytes int) {
	switch absent := 64*words - size; {
	case size < 8*words:
		return formList, size + min(size, words/2)
	case absent < 8*words:
		return formAbsent, absent
	}
	return formBitmap, 8 * words
}

// appendFlat appends the record of a set of a size, whose last word is not 0.
func appendFlat(b []byte, set Set, size int) []byte {
	form, _ := flatForm(size, len(set))
	b = append(b, form)
	switch form {
	case formList:
		return appendAscending(b, set.All())
	case formAbsent:
		last, absent := len(set)-1, slices.Clone(set)
		for i := range absent {
			absent[i] = ^absent[i]
		}
		absent[last] &= 1<<bits.Len64(set[last]) - 1
		return appendAscending(binary.AppendUvarint(b, uint64(64*last+bits.Len64(set[last]))), absent.All())
	}
	for _, word := range set {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

// addList is eachAscending with Add, but spares each member a call.
func (s *Set) addList(list []byte) error {
	for n := uint64(0); len(list) > 0; {
		gap, size := uint64(list[0]), 1
		if gap >= 0x80 {
			gap, size = binary.Uvarint(list)
		}
		n += gap
		if size <= 0 || n >= mostEnrolments {
			return ErrMalformed
		}
		s.Add(uint32(n))
		list = list[size:]
	}
	return nil
}

// addFlat adds the members of a flat record.
func (s *Set) addFlat(record []byte) error {
	switch form, body := record[0], record[1:]; form {
	case formList:
		return s.addList(body)
	case formAbsent:
		return s.addAllBut(body)
	case formBitmap:
		s.grow(len(body) / 8)
		for i := range (*s)[:len(body)/8] {
			(*s)[i] |= binary.LittleEndian.Uint64(body[8*i:])
		}
		return nil
	}
	return ErrMalformed
}

func (s *Set) addAllBut(body []byte) error {
	end, size := binary.Uvarint(body)
	if size <= 0 || end > mostEnrolments {
		return ErrMalformed
	}
	s.grow(int(end+63) / 64)
	var from uint64
	upTo := func(absent uint64) {
		for to := min(absent, end); from < to; from = from&^63 + 64 {
			(*s)[from/64] |= (1<<(to-from) - 1) << (from % 64)
		}
		from = absent + 1
	}
	err := eachAscending(body[size:], upTo)
	upTo(end)
	return err
}

// Members returns the enrolments in any of the sets.
func (g *Graph) Members(sets ...Origins) (Set, error) {
	var members Set
	var buffer []byte
	for _, set := range sets {
		if err := g.addTo(&members, set, &buffer); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// EachMember calls fn for a set's enrolments. It needs exclusive access, and allocates nothing.
func (g *Graph) EachMember(set Origins, fn func(enrolment uint32)) error {
	if !set.HasRecord() {
		for _, enrolment := range set.appendInline(make([]uint32, 0, mostInline)) {
			fn(enrolment)
		}
		return nil
	}
	g.union = g.union[:0]
	err := g.addTo(&g.union, set, &g.in)
	for enrolment := range g.union.All() {
		fn(enrolment)
	}
	return err
}

func (g *Graph) addTo(members *Set, set Origins, buffer *[]byte) error {
	if !set.HasRecord() {
		for _, enrolment := range set.appendInline(make([]uint32, 0, mostInline)) {
			members.Add(enrolment)
		}
		return nil
	}
	return g.eachRecord(set.Ref, buffer, func(_ uint64, flat, list []byte) error {
		if flat != nil {
			return members.addFlat(flat)
		}
		return members.addList(list)
	})
}

// eachRecord calls fn with the list of each delta from a reference down, and then with the flat record beneath them.
func (g *Graph) eachRecord(ref uint64, buffer *[]byte, fn func(ref uint64, flat, list []byte) error) error {
	for {
		record, err := g.read(ref, buffer)
		if err != nil {
			return err
		}
		base, list, err := split(ref, record)
		if err != nil {
			return err
		} else if base == 0 {
			return fn(ref, record, nil)
		} else if err := fn(ref, nil, list); err != nil {
			return err
		}
		ref = base
	}
}

// AppendRecords appends the references of a set's record and of those on which it
// rests. Each of the latter is the record of a set from which this one has grown.
func (g *Graph) AppendRecords(refs []uint64, set Origins) (_ []uint64, err error) {
	if set.HasRecord() {
		err = g.eachRecord(set.Ref, new([]byte), func(ref uint64, _, _ []byte) error {
			refs = append(refs, ref)
			return nil
		})
	}
	return refs, err
}
