package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"
)

// A file is a page of notes, and then two slots of whole pages. The page starts with a note, twice, and each slot has the Record.
// So one bad bit loses nothing. Each of the four is a frame, whose numbers are little-endian:
//
//	"echomem manifest\n" | version u8 | length u32 | CBOR | CRC-32C of all that u32
//
// The notes share a sector, which a disk writes whole or not at all. A slot may be torn, so each is flushed before the other is written.
const (
	magic   = "echomem manifest\n"
	version = 1

	headerSize = len(magic) + 5
	noteSize   = 256
	pageSize   = 4096
	leastSlot  = 2 * pageSize
)

// ErrNewer means that a manifest is sound, but of a version that this program does not know.
var ErrNewer = errors.New("the manifest was written by a later release")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// note is what changes with every flush of the store, and so is kept apart from the Record.
type note struct {
	Flushed Flushed `cbor:"1,keyasint"`
	// Born is disk.Born of the file that it was written to, which differs in a copy.
	Born int64 `cbor:"2,keyasint"`
}

func frame(value any) []byte {
	body, _ := cbor.Marshal(value) // a Record or a note has nothing that CBOR cannot hold
	b := binary.LittleEndian.AppendUint32(append([]byte(magic), version), uint32(len(body)))
	b = append(b, body...)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// frameSize returns the size that a frame's header gives.
func frameSize(b []byte) int64 {
	return int64(headerSize) + int64(binary.LittleEndian.Uint32(b[len(magic)+1:])) + crc32.Size
}

// unframe reads the frame at the start of b. The error is ErrDamaged or ErrNewer.
func unframe[T any](b []byte) (*T, error) {
	if len(b) < headerSize || !bytes.HasPrefix(b, []byte(magic)) {
		return nil, ErrDamaged
	}
	end := frameSize(b) - crc32.Size
	if end+crc32.Size > int64(len(b)) || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, ErrDamaged
	}
	if b[len(magic)] != version {
		return nil, ErrNewer
	}
	value := new(T)
	if cbor.Unmarshal(b[headerSize:end], value) != nil {
		return nil, ErrDamaged
	}
	return value, nil
}

// either reads the frame at one offset or, if that is damaged, at another.
func either[T any](content []byte, first, second int) (*T, error) {
	value, err := unframe[T](content[min(first, len(content)):])
	if errors.Is(err, ErrDamaged) {
		return unframe[T](content[min(second, len(content)):])
	}
	return value, err
}

// sector returns the start of a file.
func (n note) sector() []byte {
	b := make([]byte, 2*noteSize)
	copy(b, frame(n))
	copy(b[noteSize:], b[:noteSize])
	return b
}

// slotSize returns the size of each slot in a file of some size.
func slotSize(file int) int { return max(0, file-pageSize) / 2 }

// decode reads the content of a file that was born at some time. The error is nil or ErrNewer.
func decode(content []byte, born int64) (c Copy, err error) {
	n, noteErr := either[note](content, 0, noteSize)
	r, recordErr := either[Record](content, pageSize, pageSize+slotSize(len(content)))
	if errors.Is(errors.Join(noteErr, recordErr), ErrNewer) {
		return c, ErrNewer
	}
	c.Damaged = n == nil || r == nil
	if n != nil {
		c.Flushed, c.Copied = &n.Flushed, n.Born != born
	}
	if r != nil {
		c.Record = *r
	}
	return c, nil
}
