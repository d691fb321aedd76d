package comb

import (
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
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

// challenge returns a lane's hash modulo the order.
func (h *hashes) challenge(lane int) number {
	var wide [64]byte
	for i := range h.state {
		binary.BigEndian.PutUint64(wide[8*i:], h.state[i][lane])
	}
	var k scalar.Scalar
	_, _ = k.SetBytesModOrderWide(wide[:]) // these fail only on a wrong length
	_ = k.ToBytes(wide[:32])
	return numberOf(wide[:])
}
