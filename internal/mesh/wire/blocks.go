package wire

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Blocks is blocks end to end, each as its Pack gives it. In a Stream, a Confirm or a Supply, some may instead be
// packed: packedMark, a length, and a frame of package pack.
// It ends its frame. Once decoded it still lies in the frame's buffer, which no other field does but keys.
type Blocks []byte

// Pack appends blocks to buf in that form.
func Pack(buf []byte, blocks []claim.Block) []byte {
	for i := range blocks {
		buf = blocks[i].Pack(buf)
	}
	return buf
}

// Unpack appends the blocks, which must all be plain, to dst. Their payloads stay where they are.
func (b Blocks) Unpack(dst []claim.Block) ([]claim.Block, error) {
	for len(b) > 0 {
		block, rest, err := b.cutBlock()
		if err != nil {
			return dst, err
		}
		dst, b = append(dst, block), rest
	}
	return dst, nil
}

const signatureBytes = len(sig.Signature{})

var errInsideBlock = fmt.Errorf("%w: it ends inside a block", ErrMalformed)

// cutBlock takes the plain block with which b begins.
func (b Blocks) cutBlock() (_ claim.Block, rest Blocks, _ error) {
	size, width := binary.Uvarint(b)
	b = b[max(width, 0):]
	if width <= 0 || len(b) < signatureBytes || size > uint64(len(b)-signatureBytes) {
		return claim.Block{}, nil, errInsideBlock
	}
	return claim.Block{Payload: b[:size:size], Signature: sig.Signature(b[size:])}, b[int(size)+signatureBytes:], nil
}

// Prefix is an id's clock and the start of its hash.
type Prefix = [14]byte

// PrefixOf returns id's prefix.
func PrefixOf(id claim.ID) Prefix { return Prefix(id[:]) }

// ClockOf returns the clock of the ids that have a prefix.
func ClockOf(p Prefix) uint64 { return binary.BigEndian.Uint64(p[:]) }
