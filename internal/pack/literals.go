package pack

import (
	"encoding/binary"
	"math/bits"

	entropy "github.com/klauspost/compress/fse"
)

// The kinds of a block's first section that are used: its literals as they are, or in the dictionary's Huffman table.
const rawLiterals, treelessLiterals = 0, 3

const longestHuffman = 11

// huffmanTable has the literal with which each string of longestHuffman bits begins.
type huffmanTable [1 << longestHuffman]struct{ literal, bits uint8 }

// read fills the table from a description that the library has passed, as in RFC 8878, 4.2.1.
func (t *huffmanTable) read(description []byte) {
	var weights []byte
	if description[0] < 128 {
		weights, _ = entropy.Decompress(description[1:], &entropy.Scratch{DecompressLimit: 255})
	}
	for i := range int(description[0]) - 127 {
		weights = append(weights, description[1+i/2]>>(4-i%2*4)&15)
	}
	var total uint
	for _, weight := range weights {
		total += 1 << weight / 2
	}
	longest, at := uint8(bits.Len(total)), 0
	weights = append(weights, uint8(bits.Len(1<<longest-total)))
	for length := longest; length > 0; length-- {
		for literal, weight := range weights {
			for n := 1 << (longestHuffman - length); n > 0 && weight == longest+1-length; n, at = n-1, at+1 {
				t[at].literal, t[at].bits = uint8(literal), length
			}
		}
	}
}

// literalSection is a block's first. Its form is its kind, and the length of its header.
type literalSection struct {
	form, count int
	bytes       []byte
}

// cutLiterals also returns the rest of the block, which is empty if it is malformed.
func cutLiterals(block []byte) (_ literalSection, rest []byte) {
	header := bitsFrom(block, 0)
	var start, count, size uint64
	switch header & 15 {
	case rawLiterals, rawLiterals | 2<<2:
		start, count, size = 1, header>>3%(1<<5), header>>3%(1<<5)
	case rawLiterals | 3<<2:
		start, count, size = 3, header>>4%(1<<20), header>>4%(1<<20)
	case treelessLiterals:
		start, count, size = 3, header>>4%(1<<10), header>>14%(1<<10)
	case treelessLiterals | 3<<2:
		start, count, size = 5, header>>4%(1<<18), header>>22%(1<<18)
	}
	if start == 0 || start+size > uint64(len(block)) {
		return literalSection{}, nil
	}
	return literalSection{int(header & 15), int(count), block[start : start+size]}, block[start+size:]
}

func (s literalSection) read(literals []byte, t *huffmanTable) bool {
	switch s.form {
	case treelessLiterals:
		return t.readStream(literals, s.bytes)
	case treelessLiterals | 3<<2:
		return s.count >= 1<<10 && t.readFourStreams(literals, s.bytes)
	}
	copy(literals, s.bytes)
	return true
}

func (t *huffmanTable) readFourStreams(literals, b []byte) bool {
	if len(b) < 6 {
		return false
	}
	streams, quarter := b[6:], (len(literals)+3)/4
	for i := range 3 {
		size := int(binary.LittleEndian.Uint16(b[2*i:]))
		if size > len(streams) || !t.readStream(literals[:quarter], streams[:size]) {
			return false
		}
		literals, streams = literals[quarter:], streams[size:]
	}
	return t.readStream(literals, streams)
}

// readStream reports whether a stream has exactly so many literals.
func (t *huffmanTable) readStream(literals, stream []byte) bool {
	const atOnce = 5
	at := bitsIn(stream)
	for len(literals) > 0 && at > 0 {
		taken := min(at, atOnce*longestHuffman)
		v, some := bitsFrom(stream, at-taken)<<((64-taken)&63), literals[:min(len(literals), atOnce)]
		for i := range some {
			code := t[v>>(64-longestHuffman)]
			some[i], v, at = code.literal, v<<(code.bits&63), at-int(code.bits)
		}
		literals = literals[len(some):]
	}
	return len(literals) == 0 && at == 0
}
