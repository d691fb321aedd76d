package comb

import (
	"encoding/binary"
	"math/bits"
)

// digits holds a byte for each lane and column of a comb: which entry to add, and in the top bit whether to subtract
// it. Each lane has eight columns in a word. The last row is only there for beginAdd to read past the end.
type digits [8][lanes * 8]byte

func (d *digits) at(column int) *byte { return &d[column/8][column%8] }

// order is that of the base point.
var order = number{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// spread moves bit i to the low bit of byte i. It uses no table, since the bits may be secret.
func spread(b byte) uint64 {
	return (uint64(b&0x7f)*0x0002040810204081 | uint64(b)<<49) & 0x0101010101010101
}

// set writes one lane's digits for a scalar below seven times the order. An even one has the order added. That changes the
// multiple by a point of small order at most, which the cofactored equation ignores.
func (d *digits) set(lane int, s shape, k number) {
	var odd [5]uint64
	even, carry := k[0]&1-1, uint64(0)
	for i := range k {
		odd[i], carry = bits.Add64(k[i], order[i]&even, carry)
	}
	// Of the digits 1 and -1 that sum to an odd number, the last is 1, and any other is 1 where the number's next bit is.
	row := func(tooth int) uint64 {
		word, shift := (tooth*s.columns+1)/64, uint(tooth*s.columns+1)%64
		return odd[word]>>shift | odd[word+1]<<(64-shift)
	}
	negative := ^(row(s.teeth-1) | 1<<(s.columns-1))
	var rows [7]uint64
	for tooth := range s.teeth - 1 {
		rows[tooth] = row(tooth) ^ negative
	}
	for at := 0; at < s.columns; at += 8 {
		var word uint64
		for tooth := s.teeth - 2; tooth >= 0; tooth-- {
			word = word<<1 | spread(byte(rows[tooth]>>(at&63)))
		}
		binary.LittleEndian.PutUint64(d[at/8][8*lane:], word|spread(byte(negative>>(at&63)))<<7)
	}
}
