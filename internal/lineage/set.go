package lineage

import (
	"encoding/binary"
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

func (o Origins) hasRecord() bool { return o.Size > 0 && !isInline(o.Ref) }

// A set's record is one of these bytes, then the members in that form. Up to mostFew are always a list.
const (
	formList   = 0
	formBitmap = 1
)

// Union returns the union of sets. Where one of them holds the rest, it is returned and nothing is written.
func (g *Graph) Union(sets ...Origins) (Origins, error) {
	var largest Origins
	total := 0
	for _, set := range sets {
		total += int(set.Size)
		if set.Size > largest.Size {
			largest = set
		}
	}
	if total-int(largest.Size) <= mostFew {
		return g.extend(largest, sets)
	}
	g.union = g.union[:0]
	for _, set := range sets {
		if err := g.addTo(&g.union, set, &g.in); err != nil {
			return Origins{}, err
		}
	}
	if g.union.Len() == int(largest.Size) {
		return largest, nil
	}
	return g.Keep(g.union), nil
}

// mostFew is the most members that cost less to sort, and to put into a copy of
// another set, than a bitmap of the whole lab does to go over.
const mostFew = 24

// extend is Union where the other sets add few members to the largest.
func (g *Graph) extend(largest Origins, sets []Origins) (Origins, error) {
	g.few = g.few[:0]
	for _, set := range sets {
		if set == largest {
			continue
		} else if !set.hasRecord() {
			g.few = set.appendInline(g.few)
			continue
		}
		record, err := g.recordOf(set, &g.in)
		if err == nil {
			err = eachAscending(record[1:], func(n uint64) { g.few = append(g.few, uint32(n)) })
		}
		if err != nil {
			return Origins{}, err
		}
	}
	if !largest.hasRecord() {
		return g.keepFew(largest, largest.appendInline(g.few)), nil
	}
	slices.Sort(g.few)
	record, err := g.recordOf(largest, &g.in)
	if err != nil {
		return Origins{}, err
	}
	insert, added := insertAscending, 0
	if record[0] == formBitmap {
		insert = insertBits
	}
	if g.grown, added, err = insert(append(g.grown[:0], record[0]), record[1:], slices.Compact(g.few)); added == 0 || err != nil {
		return largest, err
	}
	size := int(largest.Size) + added
	if record[0] == formList && size%mostFew < added { // now and then, see whether it has become dense
		g.union = g.union[:0]
		err = g.union.addRecord(g.grown)
		return g.Keep(g.union), err
	}
	return Origins{g.write(g.grown), uint32(size)}, nil
}

// keepFew returns the set of a few enrolments, among which are all of another set's.
func (g *Graph) keepFew(part Origins, members []uint32) Origins {
	slices.Sort(members)
	if g.few = slices.Compact(members); len(g.few) == int(part.Size) {
		return part
	} else if set, ok := inlineSet(g.few); ok {
		return set
	}
	g.in = appendAscending(append(g.in[:0], formList), slices.Values(g.few))
	return Origins{g.write(g.in), uint32(len(g.few))}
}

// insertBits is insertAscending for a bitmap.
func insertBits(dst, bitmap []byte, numbers []uint32) (_ []byte, added int, err error) {
	start := len(dst)
	dst = append(dst, bitmap...)
	for _, n := range numbers {
		dst = append(dst, make([]byte, max(0, start+int(n/64+1)*8-len(dst)))...)
		if b, bit := &dst[start+int(n/8)], byte(1)<<(n%8); *b&bit == 0 {
			*b, added = *b|bit, added+1
		}
	}
	return dst, added, nil
}

// recordOf returns a set's record, or one that it could have. It keeps its space in *buffer.
func (g *Graph) recordOf(set Origins, buffer *[]byte) ([]byte, error) {
	if set.hasRecord() {
		return g.read(set.Ref, buffer)
	}
	*buffer = appendAscending(append((*buffer)[:0], formList), slices.Values(set.appendInline(make([]uint32, 0, mostInline))))
	return *buffer, nil
}

// Keep stores a set anew.
func (g *Graph) Keep(set Set) Origins {
	size := set.Len()
	switch {
	case size <= mostInline:
		return g.keepFew(Origins{}, slices.AppendSeq(g.few[:0], set.All()))
	case size <= mostFew || size < 4*len(set):
		g.in = appendAscending(append(g.in[:0], formList), set.All())
	default:
		g.in = append(g.in[:0], formBitmap)
		for _, word := range set {
			g.in = binary.LittleEndian.AppendUint64(g.in, word)
		}
	}
	return Origins{g.write(g.in), uint32(size)}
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
	record, err := g.recordOf(set, &g.in)
	if err != nil {
		return err
	} else if record[0] == formList {
		return eachAscending(record[1:], func(n uint64) { fn(uint32(n)) })
	}
	g.union = g.union[:0]
	err = g.union.addRecord(record)
	for enrolment := range g.union.All() {
		fn(enrolment)
	}
	return err
}

func (g *Graph) addTo(members *Set, set Origins, buffer *[]byte) error {
	if !set.hasRecord() {
		for _, enrolment := range set.appendInline(make([]uint32, 0, mostInline)) {
			members.Add(enrolment)
		}
		return nil
	}
	record, err := g.read(set.Ref, buffer)
	if err != nil {
		return err
	}
	return members.addRecord(record)
}

func (s *Set) addRecord(record []byte) error {
	form, body := record[0], record[1:]
	if form == formList {
		return eachAscending(body, func(n uint64) { s.Add(uint32(n)) })
	}
	s.grow(len(body) / 8)
	for i := range (*s)[:len(body)/8] {
		(*s)[i] |= binary.LittleEndian.Uint64(body[8*i:])
	}
	return nil
}
