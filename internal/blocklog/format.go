package blocklog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pack"
)

// A segment is a header and then records; numbers are little-endian.
//
//	header: "echomem log\n" | version u32 | CRC-32C of those u32
//	record: checksum u32 | payload length u32 | stamp u32 | signature | payload
//
// A record's checksum is the CRC-32C of the rest of it, starting from the low
// 32 bits of its position, so that a record is valid only where it was written.
const (
	magic   = "echomem log\n"
	version = 1

	segmentHeaderSize = len(magic) + 8
	recordHeaderSize  = RecordOverhead + len(sig.Signature{})

	// RecordOverhead is what a record takes besides its block.
	RecordOverhead = 12
)

// ErrDamaged means that a record fails its checksum, or is not there.
var ErrDamaged = errors.New("damaged record")

// DamageError is ErrDamaged from a read. No record in its Span can be read. In a packed file that is the bad entries around the
// one that was read, as far as the nearest fences. Others may lie beyond those.
type DamageError struct {
	Dir string
	Span
}

func (e *DamageError) Error() string { return fmt.Sprintf("%v: %s: %v", ErrDamaged, e.Dir, e.From) }
func (e *DamageError) Unwrap() error { return ErrDamaged }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Position is a segment's number and an offset in it, or the offset that there would be if nothing were packed.
// A record keeps its position for good. Later records have higher ones, and none has 0.
type Position uint64

const offsetBits = 28

func positionOf(segment uint32, offset int64) Position {
	return Position(segment)<<offsetBits | Position(offset)
}

func (p Position) segment() uint32 { return uint32(p >> offsetBits) }
func (p Position) offset() int64   { return int64(p & (1<<offsetBits - 1)) }

// FileStart returns where the position's segment begins.
func (p Position) FileStart() Position { return positionOf(p.segment(), 0) }

func (p Position) String() string {
	return fmt.Sprintf("%s at byte %d", segmentName(p.segment()), p.offset())
}

// Record is a block in the log.
type Record struct {
	Position Position
	// Stamp is the position plus a salt, which is random for each Open. Two logs with the same stamp on their Nth record share
	// their history up to it; a restored or refilled log does not.
	Stamp uint32
	claim.Block
	// Code, if set, is the block in packed form.
	Code *pack.Code
}

// Size returns the positions that the record takes, which are its bytes in a segment.
func (r *Record) Size() int {
	if r.Payload == nil && r.Code != nil {
		return recordHeaderSize + r.Code.PayloadSize()
	}
	return recordHeaderSize + len(r.Payload)
}

// End returns the position after the record.
func (r *Record) End() Position { return r.Position + Position(r.Size()) }

func segmentHeader() []byte { return header(version) }

func header(version uint32) []byte {
	b := binary.LittleEndian.AppendUint32([]byte(magic), version)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// checkVersion refuses an intact header of another version. A damaged header
// is left to MendHeaders, since each record has its own checksum.
func checkVersion(header []byte, version uint32) error {
	body, sum := header[:segmentHeaderSize-4], binary.LittleEndian.Uint32(header[segmentHeaderSize-4:])
	found := binary.LittleEndian.Uint32(body[len(magic):])
	if crc32.Checksum(body, castagnoli) == sum && found != version {
		return fmt.Errorf("has format version %d; this program reads version %d", found, version)
	}
	return nil
}

func appendRecord(b []byte, r *Record) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint32(b, 0)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(r.Payload)))
	b = binary.LittleEndian.AppendUint32(b, r.Stamp)
	b = append(append(b, r.Signature[:]...), r.Payload...)
	binary.LittleEndian.PutUint32(b[start:], crc32.Update(uint32(r.Position), castagnoli, b[start+4:]))
	return b
}

// recordSize returns the size that the record starting in b says it has.
func recordSize(b []byte) (size int, plausible bool) {
	if len(b) < recordHeaderSize {
		return 0, false
	}
	payload := binary.LittleEndian.Uint32(b[4:])
	return recordHeaderSize + int(payload), payload > 0 && payload <= claim.MaxPayload
}

// parseRecord reads the record at the start of b. Its payload points into b.
func parseRecord(b []byte, at Position) (r Record, ok bool) {
	size, ok := recordSize(b)
	if !ok || size > len(b) || binary.LittleEndian.Uint32(b) != crc32.Update(uint32(at), castagnoli, b[4:size]) {
		return Record{}, false
	}
	block := claim.Block{Payload: b[recordHeaderSize:size:size], Signature: sig.Signature(b[12:])}
	return Record{at, binary.LittleEndian.Uint32(b[8:]), block, nil}, true
}
