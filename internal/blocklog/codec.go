package blocklog

import (
	"os"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/claim"
)

// codec is how a record's payload is stored. It is in the top bits of the record's length.
type codec uint32

const (
	plain codec = iota
	codecS2
	codecZstd

	codecShift = 30
)

// chosen is for measuring the codecs against one another. No release reads a log that was written with one.
var chosen = map[string]codec{"s2": codecS2, "zstd": codecZstd}[os.Getenv("ECHOMEM_LOG_CODEC")]

var (
	zstdWriter, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	zstdReader, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(claim.MaxPayload))
)

// leastPacked is the size under which a payload is nearly all ids, which do not compress.
const leastPacked = 200

// pack compresses a record's payload onto the end of room, if that makes it shorter.
func (r *Record) pack(room []byte) []byte {
	start := len(room)
	r.codec, r.packed = plain, nil
	switch {
	case chosen == plain || len(r.Payload) < leastPacked:
		return room
	case chosen == codecS2:
		room = append(room, make([]byte, s2.MaxEncodedLen(len(r.Payload)))...)
		room = room[:start+len(s2.Encode(room[start:], r.Payload))]
	default:
		room = zstdWriter.EncodeAll(r.Payload, room)
	}
	if len(room)-start >= len(r.Payload) {
		return room[:start]
	}
	r.codec, r.packed = chosen, room[start:]
	return room
}

// unpack takes Payload to be as it is stored.
func (r *Record) unpack() (err error) {
	switch r.codec {
	case plain:
	case codecS2:
		r.packed = r.Payload
		r.Payload, err = s2.Decode(nil, r.packed)
	default:
		r.packed = r.Payload
		r.Payload, err = zstdReader.DecodeAll(r.packed, nil)
	}
	return err
}

// stored returns the payload as it lies in the log.
func (r *Record) stored() []byte {
	if r.codec == plain {
		return r.Payload
	}
	return r.packed
}
