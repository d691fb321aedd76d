package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// MaxFrame bounds a frame's kind and body together.
const MaxFrame = 4 << 20

const lengthBytes = 4

// ErrMalformed marks bytes that no sound peer of any version sends.
var ErrMalformed = errors.New("malformed frame")

// Fill appends packed blocks to a frame that is being made, so that they need no buffer of their own.
type Fill func(frame []byte) ([]byte, error)

// Append appends m's frame to buf: a big-endian length, a kind, the fields and what fill adds, if it is not nil.
// Only fill can fail.
func Append(buf []byte, m Message, fill Fill) (_ []byte, err error) {
	start := len(buf)
	c := codec{buf: append(buf, 0, 0, 0, 0, byte(m.kind()))}
	m.fields(&c)
	if fill != nil {
		if c.buf, err = fill(c.buf); err != nil {
			return buf, err
		}
	}
	c.endBlocks()
	binary.BigEndian.PutUint32(c.buf[start:], uint32(len(c.buf)-start-lengthBytes))
	return c.buf, nil
}

// Read reads one frame into the buffer that room returns for its size. The message's Blocks lie in that buffer.
func Read(r io.Reader, room func(size int) []byte) (Message, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size == 0 || size > MaxFrame {
		return nil, fmt.Errorf("%w: length %d is not within 1 to %d", ErrMalformed, size, MaxFrame)
	}
	frame := room(int(size))
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	return decode(kind(frame[0]), frame[1:])
}

func decode(k kind, body []byte) (Message, error) {
	if int(k) >= len(blank) || blank[k] == nil {
		return new(Unknown), nil
	}
	m, c := blank[k](), codec{buf: body, decoding: true}
	m.fields(&c)
	c.skipRest()
	if c.err != nil {
		return nil, c.err
	}
	return m, nil
}
