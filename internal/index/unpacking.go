package index

import (
	"encoding/binary"
	"math/bits"
)

// packedPage is an array, which spares each load its checks.
type packedPage [pageContent]byte

// bitsAt returns up to 56 bits from a place in a page. A place beyond mostBits gives any.
func bitsAt(b *packedPage, at, n uint) uint64 {
	first := min(at/8, mostBits/8)
	return binary.LittleEndian.Uint64(b[first:first+word]) >> (at % 8) & (1<<(n%64) - 1)
}

// rank counts the set bits among n from a place in b, and among the first i of those.
func rank(b *packedPage, at, n, i uint) (all, before uint) {
	for ; n > 56; at, n, i = at+56, n-56, i-min(i, 56) {
		some := bitsAt(b, at, 56)
		all, before = all+uint(bits.OnesCount64(some)), before+uint(bits.OnesCount64(some&(1<<i-1)))
	}
	some := bitsAt(b, at, n)
	return all + uint(bits.OnesCount64(some)), before + uint(bits.OnesCount64(some&(1<<(i%64)-1)))
}

func bitAt(b *packedPage, at uint) uint { return uint(b[min(at/8, mostBits/8)]) >> (at % 8) & 1 }

// sumAt adds up so many values of a width from a place in b.
func sumAt(b *packedPage, at, width, n uint) (sum uint64) {
	for end := at + n*width; at < end; at += width {
		sum += bitsAt(b, at, width)
	}
	return sum
}

// slot is room for a row. Each field is stored as a whole word, and the next overwrites the rest.
type slot [mostRowBytes + word]byte

const mostRowBytes = 64

// unpack fills dst with whole rows, from one of the page's span on, as far as the page has them. It returns their length.
func (s *ColumnSpec) unpack(dst, content []byte, skip int) (length int, err error) {
	n, first := int(binary.LittleEndian.Uint16(content)), skip+int(binary.LittleEndian.Uint16(content[2:]))
	if first < 0 {
		return 0, errBadBlock
	}
	slots := make([]slot, 1)
	if len(dst) > s.Row {
		slots = make([]slot, 96)
	}
	for ; first < n && length < len(dst); first += len(slots) {
		slots = slots[:min(len(slots), n-first, (len(dst)-length+s.Row-1)/s.Row)]
		if !s.unpackInto(slots, (*packedPage)(content), uint(first), uint(n)) {
			return 0, errBadBlock
		}
		for i := range slots {
			length += copy(dst[length:], slots[i][:s.Row])
		}
	}
	return length, nil
}

// unpackInto fills slots from one of a page's n rows on, and reports whether the page is well formed.
func (s *ColumnSpec) unpackInto(slots []slot, page *packedPage, first, n uint) bool {
	var strides uint64 // of the earlier rows
	var to, strideAt uint
	at := 8 * uint(pageHeader+2*len(s.Fields))
	for i, bytes := range s.Fields {
		l := layout(binary.LittleEndian.Uint16(page[pageHeader+2*i:]))
		least, has, isWide := bitsAt(page, at, 8*l.leastBytes()), uint(1), uint(1)
		at += 8 * l.leastBytes()
		presentAt, some, before := at+first, n, first
		if l&sparse != 0 {
			some, before = rank(page, at, n, first)
			has, at = bitAt(page, presentAt), at+n
		}
		isWideAt, wide, wideBefore := at+before, some, before
		if l.narrow() != l.wide() {
			wide, wideBefore = rank(page, at, some, before)
			isWide, at = bitAt(page, isWideAt), at+some
		}
		wideAt := at + (some-wide)*l.narrow()
		next, width := [2]uint{at + (before-wideBefore)*l.narrow(), wideAt + wideBefore*l.wide()}, [2]uint{l.narrow(), l.wide()}
		if len(slots) == 1 {
			slots[0].put(to, (least+bitsAt(page, next[isWide&1], width[isWide&1]))&-uint64(has))
		} else {
			l.unpackField(slots, to, page, least, presentAt, isWideAt, next[0], next[1])
		}
		if i == s.Stride && i > 0 {
			strideAt, strides = to, uint64(before)*least+sumAt(page, at, l.narrow(), before-wideBefore)+sumAt(page, wideAt, l.wide(), wideBefore)
		}
		at, to = wideAt+wide*l.wide(), to+uint(bytes)
	}
	for i := 0; i < len(slots) && s.Stride > 0; i++ {
		old, mask := slots[i].get(0), s.mask(0)
		slots[i].put(0, old&^mask|(old+strides)&mask)
		strides += slots[i].get(strideAt) & s.mask(s.Stride)
	}
	return at <= mostBits
}

func (s *ColumnSpec) mask(field int) uint64 { return 1<<(8*s.Fields[field]) - 1 }

func (s *slot) get(at uint) uint64 { return binary.LittleEndian.Uint64(s[at%mostRowBytes:]) }

func (s *slot) put(at uint, value uint64) { binary.LittleEndian.PutUint64(s[at%mostRowBytes:], value) }

// unpackField fills a field of each slot, given where the first one's bits and values would lie.
func (l layout) unpackField(slots []slot, to uint, page *packedPage, least uint64, presentAt, isWideAt, narrowAt, wideAt uint) {
	narrow, wide := l.narrow(), l.wide()
	if l&sparse == 0 && narrow == wide {
		for i := range slots {
			slots[i].put(to, least+bitsAt(page, wideAt+uint(i)*wide, wide))
		}
		return
	}
	for i := range slots {
		has, isWide := uint(1), uint(1)
		if l&sparse != 0 {
			has = bitAt(page, presentAt+uint(i))
		}
		if narrow != wide {
			isWide, isWideAt = bitAt(page, isWideAt), isWideAt+has
		}
		// Masks choose here, since branches would be mispredicted.
		at, width := narrowAt^(narrowAt^wideAt)&-isWide, (narrow^(narrow^wide)&-isWide)&-has
		slots[i].put(to, least&-uint64(has)+bitsAt(page, at, width))
		narrowAt, wideAt = narrowAt+width&^-isWide, wideAt+width&-isWide
	}
}
