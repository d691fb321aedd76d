package blocklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pack"
)

// Gap is a part of a file that a Scan could not read. Its Span runs from the end of the sound record before it to the start of
// the next, or else to an end of the file.
type Gap struct {
	Span
	// Last is set if no sound record follows it in its file.
	Last bool
	// Unread is the disk's error, if that has refused a sector of the file.
	Unread error

	log    *Log
	file   *segment
	offset int64
	bytes  []byte // none, if they are sound but their dictionary is lost
}

// readGap returns the Gap between two offsets.
func (l *Log) readGap(s *segment, span Span, from, to int64) (Gap, error) {
	g := Gap{Span: span, Last: span.To == s.To, log: l, file: s, offset: from, bytes: make([]byte, max(to-from, 0))}
	n, err := s.file.ReadAt(g.bytes, from)
	g.bytes = g.bytes[:n]
	if errors.Is(err, io.EOF) {
		return g, nil
	}
	return g, err
}

// tornSector is the least that a disk writes whole or not at all.
const tornSector = 512

// Torn reports whether a power cut explains the gap, given that nothing there had been flushed. None explains the end of a file,
// since Recover has cut off a torn one.
func (g Gap) Torn() bool { return !g.Last && g.looksTorn() }

// looksTorn is true of what an unflushed write can leave: a file that ends too soon, or zeros as far as the bounds of a sector.
// A record that is all there and yet is wrong was written whole, and damaged later.
func (g Gap) looksTorn() bool {
	if g.Unread != nil || len(g.bytes) == 0 {
		return false
	}
	if bit, ok := g.flippedBit(); ok && !g.blankAround(bit/8, len(g.bytes)) {
		return false
	}
	header, sizeOf := recordHeaderSize, recordSize
	if g.file.packed != nil {
		header, sizeOf = entryHeaderSize, entrySize
	}
	size, plausible := sizeOf(g.bytes)
	if g.Last && (!plausible || size > len(g.bytes)) {
		return true
	} else if !plausible {
		size = header
	}
	size = min(size, len(g.bytes))
	for at := 0; at < size; at += tornSector {
		if g.blankAround(at, size) {
			return true
		}
	}
	return g.blankAround(size-1, size)
}

// blankAround reports whether, of the gap's first few bytes, all are zero that share a sector with one of them.
func (g Gap) blankAround(at, few int) bool {
	start := at - int((g.offset+int64(at))%tornSector)
	return slices.Max(g.bytes[max(start, 0):min(start+tornSector, few)]) == 0
}

// flippedBit finds the one bit that keeps the gap from being a sound record or entry. A CRC is linear, so what it is
// wrong by depends only on how far that bit is from the end.
func (g Gap) flippedBit() (bit int, ok bool) {
	if len(g.bytes) <= entryHeaderSize || len(g.bytes) > recordHeaderSize+longestBody {
		return 0, false
	}
	var seed uint32
	if g.file.packed == nil {
		seed = uint32(g.From)
	}
	wrongBy := crc32.Update(seed, castagnoli, g.bytes[crc32.Size:]) ^ binary.LittleEndian.Uint32(g.bytes)
	if bits.OnesCount32(wrongBy) == 1 {
		return bits.TrailingZeros32(wrongBy), true
	}
	effect := uint32(crc32.Castagnoli)
	for bit := 8*len(g.bytes) - 1; bit >= 8*crc32.Size; bit-- {
		if effect == wrongBy {
			return bit, true
		}
		effect = effect>>1 ^ effect%2*crc32.Castagnoli
	}
	return 0, false
}

// Salvage returns the blocks that shared a frame's checksum with the damage, and that signed still passes. It leaves out any that
// may have been dropped. They have no positions, so they must be appended again.
func (g Gap) Salvage(signed func(claim.Block) bool) (blocks []claim.Block, err error) {
	p := g.file.packed
	if p == nil {
		return nil, nil
	}
	if bit, ok := g.flippedBit(); ok {
		g.bytes = slices.Clone(g.bytes)
		g.bytes[bit/8] ^= 1 << (bit % 8)
	}
	p.mu.RLock()
	ids := slices.Clone(p.dictionaries)
	p.mu.RUnlock()
	var e entry
	opened := len(g.bytes) > entryHeaderSize+len(sig.Signature{}) && e.open(g.bytes)
	if id, err := pack.DictionaryOf(e.frame); err == nil && !slices.Contains(ids, id) {
		ids = append(ids, id)
	}
	for _, id := range ids {
		d, err := g.log.dictionaries.get(id)
		if err != nil {
			return nil, err
		} else if d != nil {
			blocks = append(blocks, pack.Salvage(g.bytes, d, signed)...)
		}
	}
	dead := g.log.deadIn(g.Span)
	if len(dead) == 0 {
		return blocks, nil
	}
	live := map[sig.Signature]bool{}
	if opened && (entryAt(g.bytes) != nil || g.Span == Span{e.records[0].Position, e.end()}) { // so its positions are right
		for _, r := range e.records {
			live[r.Signature] = !passTo(&dead, r.Position)
		}
	}
	return slices.DeleteFunc(blocks, func(b claim.Block) bool { return !live[b.Signature] }), nil
}
