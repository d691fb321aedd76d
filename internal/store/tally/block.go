package tally

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/internal/store/ledger"
)

// Block is some findings of the catalogue, oldest first. They may have been dropped.
type Block struct {
	first, last uint64 // what it is known by; and, while it is added to, its last finding
	entries     []byte // for each finding: how far it lies from the one before, and its verdictNumber in 3 bytes
	subjects    []byte // each of which ends in endOfSubject
}

const (
	verdictNumbers = 1 << 24
	endOfSubject   = 0xff // which no UTF-8 has
)

func (b *Block) empty() bool { return len(b.entries) == 0 }

func (b *Block) add(finding uint64, verdict uint32, folded []byte) {
	b.entries = append(binary.AppendUvarint(b.entries, finding-b.last), byte(verdict), byte(verdict>>8), byte(verdict>>16))
	b.subjects, b.last = append(append(b.subjects, folded...), endOfSubject), finding
}

// verdicts yields each finding with its verdictNumber.
func (b *Block) verdicts(yield func(finding uint64, verdict uint32) bool) {
	for finding, rest := b.first, b.entries; ; rest = rest[3:] {
		gap, size := binary.Uvarint(rest)
		if size <= 0 || len(rest) < size+3 {
			return
		}
		finding, rest = finding+gap, rest[size:]
		if !yield(finding, uint32(rest[0])|uint32(rest[1])<<8|uint32(rest[2])<<16) {
			return
		}
	}
}

// Text returns all the folded subjects, parted by a byte that no text has.
func (b *Block) Text() []byte { return b.subjects }

// Each calls fn with each finding, its verdictNumber and its folded subject.
func (b *Block) Each(fn func(finding uint64, verdict uint32, folded []byte)) {
	rest := b.subjects
	for finding, verdict := range b.verdicts {
		end := bytes.IndexByte(rest, endOfSubject)
		fn(finding, verdict, rest[:max(end, 0)])
		rest = rest[end+1:]
	}
}

// codec compresses the subjects of one store's blocks. It is safe for concurrent use.
type codec struct {
	compressor *zstd.Encoder
	expander   *zstd.Decoder
	// unshelved has blocks of the last shelf by their places. Every search reads those, since they have no filters yet.
	unshelved *[shelfBlocks]atomic.Pointer[expansion]
}

type expansion struct{ compressed, subjects []byte }

// newCodec has room for the writer and a sieve to compress at once. Only a bad option could make it fail.
func newCodec() (c codec) {
	c.compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(2*mostBlock), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	c.expander, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(16), zstd.WithDecoderMaxMemory(1<<20))
	c.unshelved = new([shelfBlocks]atomic.Pointer[expansion])
	return c
}

// appendStored appends the length of the entries, those, and the subjects compressed. So lists are read without expanding anything.
func (b *Block) appendStored(c codec, stored []byte) []byte {
	return c.compressor.EncodeAll(b.subjects, append(appendNumbers(stored, uint64(len(b.entries))), b.entries...))
}

// parseStored returns a block whose subjects are yet to be expanded.
func parseStored(block uint64, stored []byte) (Block, error) {
	var size [1]uint64
	rest, err := readNumbers(stored, size[:])
	if err != nil || size[0] > uint64(len(rest)) {
		return Block{}, errCutShort
	}
	return Block{first: block, entries: rest[:size[0]], subjects: rest[size[0]:]}, nil
}

// expandOnce is expand for a block of the last shelf.
func (b *Block) expandOnce(c codec, place int) error {
	known := c.unshelved[place].Load()
	if known != nil && bytes.Equal(known.compressed, b.subjects) {
		b.subjects = known.subjects
		return nil
	}
	compressed := bytes.Clone(b.subjects)
	err := b.expand(c, new(BlockRoom))
	if err == nil {
		c.unshelved[place].Store(&expansion{compressed, b.subjects})
	}
	return err
}

func (b *Block) expand(c codec, room *BlockRoom) (err error) {
	if room.subjects, err = c.expander.DecodeAll(b.subjects, room.subjects[:0]); err != nil {
		return fmt.Errorf("%w: block %d of the catalogue: %w", ledger.ErrInconsistent, b.first, err)
	}
	b.subjects = room.subjects
	return nil
}
