package wire

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxSupply bounds the blocks of a Supply, also once they are expanded.
const MaxSupply = 1 << 20

// Neither constructor can fail with these options. A node seldom serves more than two backlogs, and pulls one.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
			zstd.WithWindowSize(MaxSupply/2), zstd.WithEncoderCRC(false)) // each block is signed
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSupply))
		return d
	})
)

// Compress appends the blocks to dst as one zstd frame. It serves the compress setting, in labs whose level allows no packing.
func (b Blocks) Compress(dst []byte) Blocks { return encoder().EncodeAll(b, dst) }

// Expand undoes Compress, over what room holds.
func (b Blocks) Expand(room []byte) (Blocks, error) {
	plain, err := decoder().DecodeAll(b, room[:0])
	if err != nil {
		return room[:0], fmt.Errorf("%w: compressed blocks: %w", ErrMalformed, err)
	}
	return plain, nil
}
