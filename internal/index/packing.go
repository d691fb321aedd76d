package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A packing is the sizes of a row's fields, up to mostFields, each a little-endian number of 1 to 7 bytes. Rows that are
// near each other differ little, and many of their fields are 0, so a page holds them a field at a time:
//
//	bytes  for each field: its width in bits, plus sparse if some rows have 0 there and some do not
//	bytes  a row with the least value of each field that is not 0
//	bits   for each field: if it is sparse, a bit for each row that has a value; then each value, less the least
//
// Any row can be read without the others.
type packing []int

const (
	sparse       = 0x80
	mostPageRows = 128
	// word is how much is loaded or stored at once, so there must be as much room after the last field or bit.
	word = 8
	// mostPacked is the most bytes that packed rows may take of a page. A field that starts after that can still be looked at.
	mostPacked = pageContent - word - mostPageRows/8
	mostFields = 12
)

// bitsAt returns up to 56 bits from a place in b.
func bitsAt(b []byte, at, n uint) uint64 {
	return binary.LittleEndian.Uint64(b[at/8:]) >> (at % 8) & (1<<(n%64) - 1)
}

// onesAt counts the set bits among so many from a place in b.
func onesAt(b []byte, at, n uint) (ones uint) {
	for ; n > 56; at, n = at+56, n-56 {
		ones += uint(bits.OnesCount64(bitsAt(b, at, 56)))
	}
	return ones + uint(bits.OnesCount64(bitsAt(b, at, n)))
}

// bitWriter writes bits from a place in a buffer, and zeros after them.
type bitWriter struct {
	at      uint
	pending uint64 // the bits of the byte in which at lies
}

func (w bitWriter) put(b []byte, value uint64, width uint) bitWriter {
	all := w.pending | value<<(w.at%8)
	binary.LittleEndian.PutUint64(b[w.at/8:], all)
	return bitWriter{w.at + width, all >> ((w.at%8 + width) & 56)}
}

// putAll puts each value less the least. It is not inlined, so that its loop has the registers to itself.
//
//go:noinline
func (w bitWriter) putAll(b []byte, values []uint64, least uint64, width uint) bitWriter {
	for i := 0; i < len(values) && width > 0; i++ {
		w = w.put(b, values[i]-least, width)
	}
	return w
}

// gather adds to so many values those of a field that are not 0, in up to 32 rows. It keeps the
// greatest and one less than the least, and returns a bit for each row that had one.
func gather(values *[mostPageRows]uint64, some int, least, most uint64, field []byte, size int, mask uint64) (_ int, _, _ uint64, present uint32) {
	rows := 0
	for at := 0; at+word < len(field); at, rows = at+size, rows+1 {
		v := binary.LittleEndian.Uint64(field[at:at+word]) & mask
		has := -v >> 63
		values[uint(some)%mostPageRows], least, most = v, min(least, v-1), max(most, v)
		some, present = some+int(has), present>>1|uint32(has)<<31
	}
	return some, least, most, present >> (32 - rows)
}

// pack appends so many rows of a size, which must have a word of capacity after them.
func (p packing) pack(b, rows []byte, size int) []byte {
	start, n := len(b), len(rows)/size
	b = slices.Grow(b, len(p)+size+len(rows)+len(p)*n/8+2*word)
	page, w := b[start:cap(b)], bitWriter{at: 8 * uint(len(p)+size)}
	var values [mostPageRows]uint64
	at := 0
	for i, bytes := range p {
		var present [mostPageRows / 32]uint32
		some, least, most := 0, ^uint64(0), uint64(0)
		for row := 0; row < n; row += 32 {
			field := rows[row*size+at : min(row+32, n)*size+word]
			some, least, most, present[row/32] = gather(&values, some, least, most, field, size, 1<<(8*bytes)-1)
		}
		least++
		width := uint(bits.Len64(most - least))
		page[i] = byte(width)
		if some > 0 && some < n {
			page[i] |= sparse
			for row := 0; row < n; row += 32 {
				w = w.put(page, uint64(present[row/32]), uint(min(n-row, 32)))
			}
		}
		w = w.putAll(page, values[:some], least, width)
		for ; bytes > 0; bytes, at, least = bytes-1, at+1, least>>8 {
			page[len(p)+at] = byte(least)
		}
	}
	return b[:start+int(w.at+7)/8]
}

// unpack fills dst with whole rows of a size, from one on, out of a page that has n.
func (p packing) unpack(dst, page []byte, size, first, n int) error {
	// For each field: where its bits of presence start or 0, where the next value is, and what to add to it.
	var fields [mostFields]struct {
		present, next, width uint16
		at                   uint8
		least                uint64
	}
	at, bit := 0, 8*uint(len(p)+size)
	for i, bytes := range p {
		f, width, some, before := &fields[i], uint(page[i]&^sparse), uint(n), uint(first)
		if page[i]&sparse != 0 {
			some, before = onesAt(page, bit, some), onesAt(page, bit, before)
			f.present, bit = uint16(bit), bit+uint(n)
		}
		f.next, f.width, f.at, f.least = uint16(bit+before*width), uint16(width), uint8(at), bitsAt(page[len(p)+at:], 0, 8*uint(bytes))
		if at, bit = at+bytes, bit+some*width; bit > 8*mostPacked {
			return errBadBlock
		}
	}
	var row [1<<8 + word]byte
	for r := uint(first); len(dst) > 0; r++ {
		for i := range p {
			f, has := &fields[i], uint64(1)
			if f.present != 0 {
				has = bitsAt(page, uint(f.present)+r, 1)
			}
			binary.LittleEndian.PutUint64(row[f.at:], (f.least+bitsAt(page, uint(f.next), uint(f.width)))&-has) // the next overwrites the rest
			f.next += f.width & -uint16(has)
		}
		dst = dst[copy(dst, row[:size]):]
	}
	return nil
}
