package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// A record is signed, so none is shorter than a signature.
const minRecordBytes = len(sig.Signature{})

// maxDuration keeps sums of a peer's durations from overflowing.
const maxDuration = 1 << 60

// codec moves fields to or from buf. One description of a message thus serves both directions.
// Encoding never writes to a field. After a decoding error buf is empty, and every further field is zero.
type codec struct {
	buf      []byte
	decoding bool
	err      error
}

func (c *codec) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	c.buf = nil
}

func (c *codec) fixed(p []byte) {
	switch {
	case !c.decoding:
		c.buf = append(c.buf, p...)
	case len(c.buf) < len(p):
		c.fail("it ends inside a field")
	default:
		c.buf = c.buf[copy(p, c.buf):]
	}
}

func (c *codec) uvarint(v uint64) uint64 {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, v)
		return v
	}
	v, width := binary.Uvarint(c.buf)
	if width <= 0 {
		c.fail("a number is cut short or too large")
		return 0
	}
	c.buf = c.buf[width:]
	return v
}

// count moves a number of items. Each takes at least itemBytes, so a false count cannot cause a large allocation.
func (c *codec) count(n, itemBytes int) int {
	count := c.uvarint(uint64(n))
	if c.decoding && count > uint64(len(c.buf)/itemBytes) {
		c.fail("a count exceeds the bytes left")
		return 0
	}
	return int(count)
}

func list[T any](c *codec, items *[]T, itemBytes int, item func(*codec, *T)) {
	if n := c.count(len(*items), itemBytes); c.decoding && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		item(c, &(*items)[i])
	}
}

func (c *codec) bytes(p *[]byte) {
	switch n := c.count(len(*p), 1); {
	case !c.decoding:
		c.buf = append(c.buf, *p...)
	case n > 0:
		*p, c.buf = bytes.Clone(c.buf[:n]), c.buf[n:]
	}
}

func (c *codec) byte(v *uint8) {
	b := [1]byte{*v}
	if c.fixed(b[:]); c.decoding {
		*v = b[0]
	}
}

func (c *codec) flag(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	if c.byte(&b); c.decoding {
		*v = b != 0
	}
}

func (c *codec) uint64(v *uint64) {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], *v)
	if c.fixed(b[:]); c.decoding {
		*v = binary.BigEndian.Uint64(b[:])
	}
}

func (c *codec) number(v *uint64) {
	if n := c.uvarint(*v); c.decoding {
		*v = n
	}
}

func (c *codec) duration(d *time.Duration) {
	if nanoseconds := c.uvarint(uint64(max(0, *d))); c.decoding {
		*d = time.Duration(min(nanoseconds, maxDuration))
	}
}

func (c *codec) version() {
	v := uint8(Version)
	if c.byte(&v); v != Version {
		c.fail("peer protocol version %d is unknown; this node speaks version %d", v, Version)
	}
}

// mark moves a flag, and the mark if there is one.
func (c *codec) mark(m **Mark) {
	present := *m != nil
	if c.flag(&present); present && c.decoding {
		*m = new(Mark)
	}
	if present {
		(*m).fields(c)
	}
}

func (c *codec) ids(ids *[]claim.ID) {
	list(c, ids, len(claim.ID{}), func(c *codec, id *claim.ID) { c.fixed(id[:]) })
}

// prefixes moves each clock as its difference from the one before.
func (c *codec) prefixes(prefixes *[]Prefix) {
	const clockBytes = 8
	var clock uint64
	list(c, prefixes, 1+len(Prefix{})-clockBytes, func(c *codec, p *Prefix) {
		if clock += c.uvarint(binary.BigEndian.Uint64(p[:]) - clock); c.decoding {
			binary.BigEndian.PutUint64(p[:], clock)
		}
		c.fixed(p[clockBytes:])
	})
}

// blocks moves the rest of the frame.
func (c *codec) blocks(b *Blocks) {
	switch {
	case !c.decoding:
		c.buf = append(c.buf, *b...)
	case len(c.buf) > 0:
		*b, c.buf = c.buf, nil
	}
}
