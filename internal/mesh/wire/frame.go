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

// ErrMalformed marks bytes that no sound peer of this version sends.
var ErrMalformed = errors.New("malformed frame")

// Append appends m's frame to buf: a big-endian length, a kind and the fields.
func Append(buf []byte, m Message) []byte {
	start := len(buf)
	c := codec{buf: append(buf, 0, 0, 0, 0, byte(m.kind()))}
	m.fields(&c)
	binary.BigEndian.PutUint32(c.buf[start:], uint32(len(c.buf)-start-lengthBytes))
	return c.buf
}

// Read reads one frame. The message's byte slices may share one new buffer.
func Read(r io.Reader) (Message, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size == 0 || size > MaxFrame {
		return nil, fmt.Errorf("%w: length %d is not within 1 to %d", ErrMalformed, size, MaxFrame)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	return decode(kind(frame[0]), frame[1:])
}

func decode(k kind, body []byte) (Message, error) {
	newMessage, known := blank[k]
	if !known {
		return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformed, k)
	}
	m, c := newMessage(), codec{buf: body, decoding: true}
	m.fields(&c)
	if len(c.buf) > 0 {
		c.fail("%d bytes follow the last field", len(c.buf))
	}
	if c.err != nil {
		return nil, c.err
	}
	return m, nil
}
