package wire

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A Stream's Blocks travel as segments: a byte that names the codec, a 4-byte length and the bytes.
const (
	plain = iota
	s2Codec
	zstdCodec

	segmentHeader = 5
	// leastCompressed is the size from which a segment is worth compressing.
	leastCompressed = 4096
)

var chosenCodec = map[string]byte{"s2": s2Codec, "zstd": zstdCodec}[os.Getenv("ECHOMEM_WAVE_CODEC")]

var zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
	return e
})

var zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxFrame))
	return d
})

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Segment appends what fill gives as one segment.
func Segment(frame []byte, fill Fill) (_ []byte, err error) {
	start := len(frame) + segmentHeader
	if frame, err = fill(append(frame, make([]byte, segmentHeader)...)); err != nil {
		return nil, err
	}
	if raw := frame[start:]; chosenCodec != plain && len(raw) >= leastCompressed {
		out := scratch.Get().(*[]byte)
		defer scratch.Put(out)
		if frame[start-segmentHeader] = chosenCodec; chosenCodec == s2Codec {
			*out = s2.Encode((*out)[:cap(*out)], raw)
		} else {
			*out = zstdEncoder().EncodeAll(raw, (*out)[:0])
		}
		frame = append(frame[:start], *out...)
	}
	binary.BigEndian.PutUint32(frame[start-4:], uint32(len(frame)-start))
	return frame, nil
}

// Expand appends the blocks of some segments to dst.
func Expand(dst, segments []byte) (_ []byte, err error) {
	for len(segments) > 0 && err == nil {
		if len(segments) < segmentHeader || int(binary.BigEndian.Uint32(segments[1:])) > len(segments)-segmentHeader {
			return nil, fmt.Errorf("%w: it ends inside a segment", ErrMalformed)
		}
		codec, body := segments[0], segments[segmentHeader:][:binary.BigEndian.Uint32(segments[1:])]
		switch segments = segments[segmentHeader+len(body):]; codec {
		case s2Codec:
			var size int
			if size, err = s2.DecodedLen(body); err == nil && size <= MaxFrame {
				dst = append(dst, make([]byte, size)...)
				_, err = s2.Decode(dst[len(dst)-size:], body)
			}
		case zstdCodec:
			dst, err = zstdDecoder().DecodeAll(body, dst)
		default:
			dst = append(dst, body...)
		}
	}
	return dst, err
}
