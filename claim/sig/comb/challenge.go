package comb

import (
	"encoding/binary"
	"math/bits"
)

// hashes is SHA-512 of one text in each lane. A text fills a block but for two words, so its padding takes a second.
type hashes struct {
	state [8][lanes]uint64
	block [16][lanes]uint64
}

const textBytes = 32 + 32 + MessageSize

// set puts R, the key and the message in a lane.
func (h *hashes) set(lane int, s *Signature) {
	for i := range 4 {
		h.block[i][lane] = binary.BigEndian.Uint64(s.Signature[8*i:])
		h.block[4+i][lane] = binary.BigEndian.Uint64(s.Key[8*i:])
	}
	for i := range MessageSize / 8 {
		h.block[8+i][lane] = binary.BigEndian.Uint64(s.Message[8*i:])
	}
}

func (h *hashes) sum() {
	for lane := range lanes {
		h.block[14][lane], h.block[15][lane] = 1<<63, 0
	}
	startHash(&h.state)
	h.addBlock()
	clear(h.block[:])
	for lane := range lanes {
		h.block[15][lane] = 8 * textBytes
	}
	h.addBlock()
}

// addBlock spoils the block.
func (h *hashes) addBlock() {
	before := h.state
	for first := 0; first < 80; first += 16 {
		sixteenRounds(&h.state, &h.block, first)
	}
	for i := range before {
		for lane, word := range &before[i] {
			h.state[i][lane] += word
		}
	}
}

// challenge returns a number below four times the order that equals a lane's hash modulo the order.
func (h *hashes) challenge(lane int) number {
	var x [8]uint64
	for i := range x {
		x[i] = bits.ReverseBytes64(h.state[i][lane])
	}
	return fold(x)
}

// fold uses that the order is 2^252 plus a number c of 125 bits, so that a + 2^252 b is a - cb modulo the order.
// The three products have at most 385, 258 and 131 bits, and each remainder at most 252.
func fold(x [8]uint64) number {
	a0, x := splitAndScale(x, 5)
	a1, x := splitAndScale(x, 3)
	a2, x := splitAndScale(x, 1)
	return order.plus(order).plus(a0).minus(a1).plus(a2).minus(number(x[:4]))
}

// splitAndScale returns the low 252 bits of x, and c times the rest, which must fit in so many words.
func splitAndScale(x [8]uint64, words int) (low number, scaled [8]uint64) {
	for i := range words {
		b := x[3+i] >> 60
		if 4+i < len(x) {
			b |= x[4+i] << 4
		}
		high0, low0 := bits.Mul64(b, order[0])
		high1, low1 := bits.Mul64(b, order[1])
		middle, carry := bits.Add64(high0, low1, 0)
		high1 += carry
		scaled[i], carry = bits.Add64(scaled[i], low0, 0)
		scaled[i+1], carry = bits.Add64(scaled[i+1], middle, carry)
		scaled[i+2] = high1 + carry // high1 has at most 61 bits
	}
	return number{x[0], x[1], x[2], x[3] & (1<<60 - 1)}, scaled
}
