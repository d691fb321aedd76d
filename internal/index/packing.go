package index

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// A row's fields, up to mostFields in mostRowBytes, are little-endian numbers of 1 to 7 bytes. Rows that are near
// each other differ little, and many of their fields are 0, so a page holds them a field at a time:
//
//	2 bytes  its rows
//	2 bytes  how many of them have spilled from the page before
//	bytes    for each field, a layout
//	bits     for each field: its least value that is not 0;
//	         if it is sparse, a bit for each row that has a value;
//	         if it has two widths, a bit for each value that is wide;
//	         the narrow values, and then the wide ones, less the least
//
// With a Stride, the first field is stored less the strides of the page's earlier rows.
const (
	pageHeader = 4
	// A page is meant for up to mostSpanRows, and one in mostSpilled of those may spill.
	mostSpanRows, mostSpilled = 512, 2
	mostPageRows              = mostSpanRows + mostSpanRows/mostSpilled
	// word is how much is loaded or stored at once, so there must be as much room after the last field or bit.
	word = 8
	// mostBits is how much of a page packed rows may take.
	mostBits   = 8 * (pageContent - word)
	mostFields = 12
)

// layout is how a page holds a field: its two widths (6 bits each), the bytes of its least value (3), and whether it is sparse.
type layout uint16

const sparse layout = 1 << 15

func (l layout) wide() uint       { return uint(l & 63) }
func (l layout) narrow() uint     { return uint(l >> 6 & 63) }
func (l layout) leastBytes() uint { return uint(l >> 12 & 7) }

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

// putAll puts some values. It is not inlined, so that its loop has the registers to itself.
//
//go:noinline
func (w bitWriter) putAll(b []byte, values []uint64, width uint) bitWriter {
	for i := 0; i < len(values) && width > 0; i++ {
		w = w.put(b, values[i], width)
	}
	return w
}

// split puts a bit for each value that is above a limit. It moves those to the front, and copies the others to low.
//
//go:noinline
func (w bitWriter) split(b []byte, values []uint64, limit uint64, low *[mostPageRows]uint64) (_ bitWriter, high int) {
	for first := 0; first < len(values); first += 32 {
		end, marks := min(first+32, len(values)), uint64(0)
		for i := first; i < end; i++ {
			v := values[i]
			above := (limit - v) >> 63
			values[high], low[i-high] = v, v
			high, marks = high+int(above), marks|above<<(i%32)
		}
		w = w.put(b, marks, uint(end-first))
	}
	return w, high
}

// packer has the memory for packing a page.
type packer struct {
	fields [mostFields]packedField
	spare  [mostPageRows]uint64
}

var packers = sync.Pool{New: func() any { return new(packer) }}

type packedField struct {
	layout
	least  uint64
	values [mostPageRows]uint64
}

// choose sets the layout that suits the first n values, and returns the bits that they then take.
func (f *packedField) choose(n int) (size uint) {
	least, most, some := ^uint64(0), uint64(0), uint(0)
	for _, v := range f.values[:n] {
		least, most, some = min(least, v-1), max(most, v), some+uint(-v>>63)
	}
	f.least = least + 1
	wide := uint(bits.Len64(most - f.least))
	narrow, size := wide, some*wide
	if wide > 1 {
		var widths [65]uint16 // a 0 counts as 64
		for _, v := range f.values[:n] {
			widths[bits.Len64(v-f.least)]++
		}
		for width, above := wide, uint(0); width > 0 && above < some; width-- {
			above += uint(widths[width])
			if mixed := some + above*wide + (some-above)*(width-1); mixed < size {
				narrow, size = width-1, mixed
			}
		}
	}
	f.layout = layout(wide | narrow<<6 | uint(bits.Len64(f.least)+7)/8<<12)
	if some > 0 && some < uint(n) {
		f.layout, size = f.layout|sparse, size+uint(n)
	}
	return size + 8*(2+f.leastBytes())
}

// bitsOf returns the bits that one row's value takes.
func (f *packedField) bitsOf(row int) (size uint) {
	if f.layout&sparse != 0 {
		size++
	}
	switch v := f.values[row]; {
	case v == 0:
		return size
	case f.narrow() == f.wide():
		return size + f.wide()
	case (v-f.least)>>f.narrow() == 0:
		return size + 1 + f.narrow()
	}
	return size + 1 + f.wide()
}

// pack fills a page with as many rows as fit, and returns how many. They must have a word of capacity after them.
func (p *packer) pack(s *ColumnSpec, page, rows []byte, spilled int) (n int) {
	n = len(rows) / s.Row
	fields, size := p.fields[:len(s.Fields)], uint(8*pageHeader)
	p.gather(s, rows[:len(rows)+word], n)
	for i := range fields {
		size += fields[i].choose(n)
	}
	for ; size > mostBits; n-- {
		for i := range fields {
			size -= fields[i].bitsOf(n - 1)
		}
	}
	w := bitWriter{}.put(page, uint64(n|spilled<<16), 8*pageHeader)
	for i := range fields {
		w = w.put(page, uint64(fields[i].layout), 16)
	}
	for i := range fields {
		w = p.putField(w, page, &fields[i], n)
	}
	return n
}

func (p *packer) gather(s *ColumnSpec, rows []byte, n int) {
	for i, bytes := range s.Fields {
		values, mask := p.fields[i].values[:n], s.mask(i)
		for row, at := 0, 0; row < len(values); row, at = row+1, at+s.Row {
			values[row] = binary.LittleEndian.Uint64(rows[at:at+word]) & mask
		}
		rows = rows[bytes:]
	}
	for row, strides := 0, uint64(0); row < n && s.Stride != 0; row++ {
		first := &p.fields[0].values[row]
		*first, strides = (*first-strides)&s.mask(0), strides+p.fields[s.Stride].values[row]
	}
}

func (p *packer) putField(w bitWriter, page []byte, f *packedField, n int) bitWriter {
	w = w.put(page, f.least, 8*f.leastBytes())
	if f.layout&sparse != 0 {
		w, n = w.split(page, f.values[:n], 0, &p.spare)
	}
	for i := range f.values[:n] {
		f.values[i] -= f.least
	}
	wide := n
	if f.narrow() != f.wide() {
		w, wide = w.split(page, f.values[:n], 1<<f.narrow()-1, &p.spare)
	}
	return w.putAll(page, p.spare[:n-wide], f.narrow()).putAll(page, f.values[:wide], f.wide())
}

// appendRow appends one row by itself, as a varint for each field.
func (s *ColumnSpec) appendRow(b, row []byte) []byte {
	for _, bytes := range s.Fields {
		var field [word]byte
		row = row[copy(field[:bytes], row):]
		b = binary.AppendUvarint(b, binary.LittleEndian.Uint64(field[:]))
	}
	return b
}

// parseRow undoes appendRow.
func (s *ColumnSpec) parseRow(row, b []byte) []byte {
	for _, bytes := range s.Fields {
		value, size := binary.Uvarint(b)
		row, b = binary.LittleEndian.AppendUint64(row, value)[:len(row)+bytes], b[max(size, 0):]
	}
	return row
}
