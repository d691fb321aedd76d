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

const offsetsLog, lengthsLog = 8, 9

var numbers = [...]struct{ symbols, log int }{offsets: {23, offsetsLog}, matchLengths: {53, lengthsLog}, literalLengths: {36, lengthsLog}}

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

// state is one of a table's, as the decoder needs it. It stands for least plus some low bits, and leads to next plus some more.
type state struct {
	least             int32
	next              uint16
	lowBits, nextBits uint8
}

type stateTable [1 << lengthsLog]state

// lowest has the mask of so many bits.
var lowest = func() (masks [256]uint32) {
	for n := range 32 {
		masks[n] = 1<<n - 1
	}
	return masks
}()

// value takes the state's low bits from v.
func (s *state) value(v uint64) (_ int32, rest uint64) {
	return s.least + int32(uint32(v)&lowest[s.lowBits]), v >> (s.lowBits & 63)
}

// after takes the bits that lead on from a state.
func (t *stateTable) after(s *state, v uint64) (_ *state, rest uint64) {
	return &t[(uint32(s.next)+uint32(v)&lowest[s.nextBits])%uint32(len(t))], v >> (s.nextBits & 63)
}

// fill makes the table for a kind of number.
func (t *stateTable) fill(kind int, d distribution) {
	log := numbers[kind].log
	spread := newFSE(d, log)
	for symbol, share := range d {
		s := state{least: 1 << symbol, lowBits: uint8(symbol)}
		switch kind {
		case matchLengths:
			s.least, s.lowBits = matchLengthCode.meaning(symbol)
			s.least += 3
		case literalLengths:
			s.least, s.lowBits = literalLengthCode.meaning(symbol)
		}
		for i, number := range spread.states[spread.first[symbol]:][:share] {
			s.nextBits = uint8(log + 1 - bits.Len16(share+uint16(i)))
			s.next = (share+uint16(i))<<s.nextBits - 1<<log
			t[number-1<<log] = s
		}
	}
}
