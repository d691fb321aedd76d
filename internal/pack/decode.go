package pack

import (
	"encoding/binary"
	"sync"

	"tallowreach.example/echomem/claim"
)

// A payload's code is its noise's size as a varint, its noise, and its text as one compressed block of zstd (RFC 8878)
// less the block's header. To read it, the headers are put back:
const (
	// zstdHeader begins a frame with a window of 4 MiB, for dictionary number 1.
	zstdHeader = "\x28\xb5\x2f\xfd\x01\x60\x01"
	// The kinds of block. A raw one holds each payload that a code leans on.
	rawBlock, lastCompressedBlock = 0, 5
	// longestText is the most that one block holds.
	longestText = 128 << 10
)

type decoderRoom struct{ frame, text []byte }

var decoderRooms = sync.Pool{New: func() any { return &decoderRoom{text: make([]byte, 0, mostShared+longestText+64)} }}

func appendBlockHeader(frame []byte, kind, size int) []byte {
	return append(frame, byte(size<<3|kind), byte(size>>5), byte(size>>13))
}

// decode fills a payload, and reports whether the code, which may be anybody's, is of one of that size.
func (d *Dictionary) decode(payload, code []byte, earlier []claim.Block) bool {
	noiseSize, n := binary.Uvarint(code)
	if d == nil || n <= 0 || noiseSize > uint64(len(code)-n) {
		return false
	}
	room := decoderRooms.Get().(*decoderRoom)
	defer decoderRooms.Put(room)
	frame, start := append(room.frame[:0], zstdHeader...), 0
	for i := range earlier {
		text := earlier[i].Payload
		frame, start = append(appendBlockHeader(frame, rawBlock, len(text)), text...), start+len(text)
	}
	noise, block := code[n:n+int(noiseSize)], code[n+int(noiseSize):]
	room.frame = append(appendBlockHeader(frame, lastCompressedBlock, len(block)), block...)
	text, err := d.decoder.DecodeAll(room.frame, room.text)
	return err == nil && mix(payload, text[start:], noise, d.time)
}
