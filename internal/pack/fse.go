package pack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// bitWriter appends bits, lowest first.
type bitWriter struct {
	bytes   []byte
	pending uint64
	filled  uint8 // bits of pending
}

func (w *bitWriter) write(value uint32, length uint8) {
	w.pending |= uint64(value) & (1<<(length&63) - 1) << (w.filled & 63)
	w.filled += length
	if w.filled >= 32 {
		w.bytes, w.pending, w.filled = binary.LittleEndian.AppendUint32(w.bytes, uint32(w.pending)), w.pending>>32, w.filled-32
	}
}

func (w *bitWriter) close() []byte {
	return binary.LittleEndian.AppendUint32(w.bytes, uint32(w.pending))[:len(w.bytes)+int(w.filled+7)/8]
}

// A sequence has three numbers, whose tables are in this order in a dictionary. Each has so many symbols, and 1<<log states.
const offsets, matchLengths, literalLengths = 0, 1, 2

var numbers = [...]struct{ symbols, log int }{offsets: {23, 8}, matchLengths: {53, 9}, literalLengths: {36, 9}}

// distribution is how many of a table's states each symbol has. All have some, so that any sequence can be written.
type distribution []uint16

func distributionOf(counts []int, log int) distribution {
	d := slices.Repeat(distribution{1}, len(counts))
	for range 1<<log - len(d) {
		best := 0
		for symbol, count := range counts {
			if count*int(2*d[best]+1) > counts[best]*int(2*d[symbol]+1) || counts[best] == count && d[symbol] < d[best] {
				best = symbol
			}
		}
		d[best]++
	}
	return d
}

func (d distribution) valid(log int) bool {
	left := 1 << log
	for _, states := range d {
		left -= int(states)
	}
	return left == 0 && slices.Min(d) > 0
}

// appendTo writes the table's description, as in RFC 8878, 4.1.1.
func (d distribution) appendTo(b []byte, log int) []byte {
	w, left := bitWriter{bytes: b}, uint32(1)<<log+1
	w.write(uint32(log-5), 4)
	for _, states := range d {
		value, length := uint32(states)+1, uint8(bits.Len32(left))
		unused := 1<<length - 1 - left
		if value < unused {
			length--
		} else if value >= 1<<(length-1) {
			value += unused
		}
		w.write(value, length)
		left -= uint32(states)
	}
	return w.close()
}

// fse writes symbols in finite state entropy, the last one first. A state is its number plus the table's size.
type fse struct {
	log           uint8
	shares, first [64]uint16  // by symbol: how many states it has, and where they begin
	states        [512]uint16 // in order of symbol
}

func newFSE(d distribution, log int) (t fse) {
	t.log = uint8(log)
	copy(t.shares[:], d)
	size, at := uint16(1)<<log, uint16(0)
	for symbol, share := range d {
		own := t.states[t.first[symbol]:][:share]
		for i := range own {
			own[i], at = size+at, (at+size/2+size/8+3)%size
		}
		slices.Sort(own)
		t.first[symbol+1] = t.first[symbol] + share
	}
	return t
}

// before returns the state of a symbol, and writes the bits that lead from there to a later state, unless that is 0 for none.
func (t *fse) before(later uint16, symbol uint8, w *bitWriter) uint16 {
	first, share := t.first[symbol], t.shares[symbol]
	if later == 0 {
		return t.states[first]
	}
	length := t.log + 1 - uint8(bits.Len16(share))
	if later>>length < share {
		length--
	}
	w.write(uint32(later), length)
	return t.states[first+later>>length-share]
}
