package wire

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Blocks is blocks end to end, each as its Pack gives it.
// It ends its frame. Once decoded it still lies in the frame's buffer, which no other field does but keys.
type Blocks []byte

// Pack appends blocks to buf in that form.
func Pack(buf []byte, blocks []claim.Block) []byte {
	for i := range blocks {
		buf = blocks[i].Pack(buf)
	}
	return buf
}

// Unpack appends the blocks to dst. Their payloads stay where they are.
func (b Blocks) Unpack(dst []claim.Block) ([]claim.Block, error) {
	const signature = len(sig.Signature{})
	for len(b) > 0 {
		size, width := binary.Uvarint(b)
		if b = b[max(width, 0):]; width <= 0 || len(b) < signature || size > uint64(len(b)-signature) {
			return dst, fmt.Errorf("%w: it ends inside a block", ErrMalformed)
		}
		dst = append(dst, claim.Block{Payload: b[:size:size], Signature: sig.Signature(b[size:])})
		b = b[int(size)+signature:]
	}
	return dst, nil
}

// Prefix is an id's clock and the start of its hash.
type Prefix = [14]byte

// PrefixOf returns id's prefix.
func PrefixOf(id claim.ID) Prefix { return Prefix(id[:]) }

// ClockOf returns the clock of the ids that have a prefix.
func ClockOf(p Prefix) uint64 { return binary.BigEndian.Uint64(p[:]) }
