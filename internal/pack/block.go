package pack

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// sequence is zstd's: so many literals, and then a copy. An offset of 1 to 3 repeats an earlier one; any other is 3 more than its distance.
type sequence struct{ literals, length, offset uint32 }

// lengthCode is the symbols of a kind of length, as in RFC 8878, 3.1.1.3.2.1.1. The first few stand for one length each.
type lengthCode struct {
	exact uint32
	least []uint32 // of each later symbol, and then beyond the last
}

var (
	literalLengthCode = lengthCode{16, []uint32{16, 18, 20, 22, 24, 28, 32, 40, 48, 64, 128, 256, 512, 1 << 10, 1 << 11, 1 << 12, 1 << 13, 1 << 14, 1 << 15, 1 << 16, 1 << 17}}
	matchLengthCode   = lengthCode{32, slices.Concat([]uint32{32, 34, 36, 38, 40, 44, 48, 56, 64, 80, 96}, literalLengthCode.least[10:])} // of the length less 3
)

// number is a symbol, and the low bits that follow it.
type number struct {
	symbol, lowBits uint8
	low             uint32
}

func (c *lengthCode) of(length uint32) number {
	if length < c.exact {
		return number{symbol: uint8(length)}
	}
	i := 0
	for c.least[i+1] <= length {
		i++
	}
	return number{uint8(c.exact) + uint8(i), uint8(bits.TrailingZeros32(c.least[i+1] - c.least[i])), length - c.least[i]}
}

// meaning returns the least length that a symbol stands for, and how many low bits follow it.
func (c *lengthCode) meaning(symbol int) (least int32, lowBits uint8) {
	i := symbol - int(c.exact)
	if i < 0 {
		return int32(symbol), 0
	}
	return int32(c.least[i]), c.of(c.least[i]).lowBits
}

func (s sequence) numbers() (offset, length, literals number) {
	log := uint8(bits.Len32(s.offset) - 1)
	return number{log, log, s.offset}, matchLengthCode.of(s.length - 3), literalLengthCode.of(s.literals)
}

// repeatAllTables says that a block's sequences are in the dictionary's tables.
const repeatAllTables = 0xfc

// appendSequences writes a block's second section.
func appendSequences(b []byte, all []sequence, tables *[3]fse) []byte {
	switch n := len(all); {
	case n == 0:
		return append(b, 0)
	case n < 128:
		b = append(b, byte(n))
	case n < 0x7f00:
		b = append(b, byte(128+n>>8), byte(n))
	default:
		b = binary.LittleEndian.AppendUint16(append(b, 255), uint16(n-0x7f00))
	}
	w := bitWriter{bytes: append(b, repeatAllTables)}
	var states [3]uint16
	for _, s := range slices.Backward(all) {
		offset, length, literals := s.numbers()
		for kind, symbol := range [...]uint8{offset.symbol, length.symbol, literals.symbol} {
			states[kind] = tables[kind].before(states[kind], symbol, &w)
		}
		w.write(literals.low|length.low<<literals.lowBits, literals.lowBits+length.lowBits)
		w.write(offset.low, offset.lowBits)
	}
	for _, kind := range [...]int{matchLengths, offsets, literalLengths} {
		w.write(uint32(states[kind]), tables[kind].log)
	}
	w.write(1, 1)
	return w.close()
}

// appendLiterals writes a block's first section, in the dictionary's Huffman table if that is shorter.
func appendLiterals(b, literals []byte, table *huff0.Scratch) []byte {
	n := uint64(len(literals))
	section := func(header uint64, size int, content []byte) []byte {
		return append(binary.LittleEndian.AppendUint64(b, header)[:len(b)+size], content...)
	}
	if n < 1<<10 {
		if coded, _, err := huff0.Compress1X(literals, table); err == nil && len(coded)+2 < len(literals) {
			return section(treelessLiterals|n<<4|uint64(len(coded))<<14, 3, coded)
		}
	} else if coded, _, err := huff0.Compress4X(literals, table); err == nil {
		return section(treelessLiterals|3<<2|n<<4|uint64(len(coded))<<22, 5, coded)
	}
	if n < 32 {
		return section(rawLiterals|n<<3, 1, literals)
	}
	return section(rawLiterals|3<<2|n<<4, 3, literals)
}
