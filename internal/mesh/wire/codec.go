package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// A record is signed, so none is shorter than a signature.
const minRecordBytes = len(sig.Signature{})

// tag numbers a field within its message. A tag keeps its meaning and type for good, and is never used again.
type tag = protowire.Number

const (
	// bare is for the parts of a list's row, which have no tags and are always there. So a row cannot grow: add a list.
	bare tag = 0
	// blocksTag is above all others, so that blocks end their frame whatever fields are added.
	blocksTag tag = 127
)

// codec moves fields to or from buf, in protobuf's wire form. One description of a message thus serves both directions.
// It must visit the fields by rising tag. A field that is zero is left out, and one that is not described is skipped.
// Encoding never writes to a field. After a decoding error buf is empty, and every further field is zero.
type codec struct {
	buf      []byte
	decoding bool
	err      error
	// blocksAt is where the blocks begin in a frame that is being encoded, if it has any.
	blocksAt int
}

func (c *codec) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	c.buf = nil
}

// consumed takes what one of protowire's Consume functions has returned as its length.
func (c *codec) consumed(n int) {
	if n < 0 {
		c.fail("%v", protowire.ParseError(n))
	} else {
		c.buf = c.buf[n:]
	}
}

// field moves a field's tag, and reports whether its value follows. When encoding, it does if it is set.
func (c *codec) field(t tag, form protowire.Type, set bool) bool {
	if t == bare {
		return true
	}
	if !c.decoding {
		if set {
			c.buf = protowire.AppendTag(c.buf, t, form)
		}
		return set
	}
	for len(c.buf) > 0 {
		next, nextForm, n := protowire.ConsumeTag(c.buf)
		if next > t {
			break
		}
		switch c.consumed(n); {
		case nextForm == protowire.StartGroupType: // skipping one would recurse
			c.fail("field %d is a group", next)
		case next < t:
			c.consumed(protowire.ConsumeFieldValue(next, nextForm, c.buf))
		case nextForm != form:
			c.fail("field %d has the wrong type", t)
		default:
			return true
		}
	}
	return false
}

// skipRest passes over the fields that a later release has added at the end.
func (c *codec) skipRest() {
	c.field(protowire.MaxValidNumber, protowire.VarintType, false)
}

// number moves an integer as a varint.
func number[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *codec, t tag, v *N) {
	switch {
	case !c.field(t, protowire.VarintType, *v != 0):
	case !c.decoding:
		c.buf = protowire.AppendVarint(c.buf, uint64(*v))
	default:
		value, n := protowire.ConsumeVarint(c.buf)
		*v = N(value)
		c.consumed(n)
	}
}

// signed moves an integer that may be a little below zero.
func signed[N ~int | ~int64](c *codec, t tag, v *N) {
	zigzag := protowire.EncodeZigZag(int64(*v))
	number(c, t, &zigzag)
	if c.decoding {
		*v = N(protowire.DecodeZigZag(zigzag))
	}
}

func (c *codec) flag(t tag, v *bool) {
	n := protowire.EncodeBool(*v)
	number(c, t, &n)
	if c.decoding {
		*v = n != 0
	}
}

// duration moves a length of time, which is not negative. It is capped, so that sums of a peer's cannot overflow.
func (c *codec) duration(t tag, d *time.Duration) {
	nanoseconds := uint64(max(0, *d))
	number(c, t, &nanoseconds)
	if c.decoding {
		*d = time.Duration(min(nanoseconds, 1<<60))
	}
}

// uint64 moves a random number, which a varint would lengthen.
func (c *codec) uint64(t tag, v *uint64) {
	switch {
	case !c.field(t, protowire.Fixed64Type, *v != 0):
	case !c.decoding:
		c.buf = protowire.AppendFixed64(c.buf, *v)
	default:
		value, n := protowire.ConsumeFixed64(c.buf)
		*v = value
		c.consumed(n)
	}
}

// span moves some bytes. When decoding it returns them where they lie, or nil if there are none.
func (c *codec) span(t tag, p []byte) []byte {
	switch {
	case !c.field(t, protowire.BytesType, len(p) > 0):
	case !c.decoding:
		c.buf = protowire.AppendBytes(c.buf, p)
	default:
		value, n := protowire.ConsumeBytes(c.buf)
		c.consumed(n)
		if len(value) > 0 {
			return value
		}
	}
	return nil
}

func (c *codec) bytes(t tag, p *[]byte) {
	value := c.span(t, *p)
	if c.decoding {
		*p = bytes.Clone(value)
	}
}

func (c *codec) text(t tag, s *string) {
	value := c.span(t, []byte(*s))
	if c.decoding {
		*s = string(value)
	}
}

// fixed moves an array, such as a digest. In a row it has no length before it.
func (c *codec) fixed(t tag, p []byte) {
	switch {
	case t != bare:
		if value := c.span(t, p); value != nil && copy(p, value) != max(len(p), len(value)) {
			c.fail("field %d has %d bytes, not %d", t, len(value), len(p))
		}
	case !c.decoding:
		c.buf = append(c.buf, p...)
	case len(c.buf) < len(p):
		c.fail("it ends inside a field")
	default:
		c.buf = c.buf[copy(p, c.buf):]
	}
}

// nested moves whatever inner does, as one field. When encoding, that is only if it is set.
func (c *codec) nested(t tag, set bool, inner func()) {
	switch {
	case !c.field(t, protowire.BytesType, set):
	case !c.decoding:
		c.buf = append(c.buf, 0)
		start := len(c.buf)
		inner()
		size := len(c.buf) - start
		c.buf = append(c.buf, make([]byte, protowire.SizeVarint(uint64(size))-1)...)
		copy(c.buf[len(c.buf)-size:], c.buf[start:])
		protowire.AppendVarint(c.buf[:start-1], uint64(size))
	default:
		value, n := protowire.ConsumeBytes(c.buf)
		c.consumed(n)
		rest := c.buf
		c.buf = value
		inner()
		if c.err == nil {
			c.buf = rest
		}
	}
}

// optional moves a message within a message, unless it is nil. It has tags of its own.
func optional[T any](c *codec, t tag, m **T, fields func(*T, *codec)) {
	c.nested(t, *m != nil, func() {
		if c.decoding {
			*m = new(T)
		}
		fields(*m, c)
		c.skipRest()
	})
}

// list moves a count and so many rows, whose parts are bare. Each takes at least rowBytes, so a false count cannot
// cause a large allocation.
func list[T any](c *codec, t tag, rows *[]T, rowBytes int, row func(*T)) {
	c.nested(t, len(*rows) > 0, func() {
		count := uint64(len(*rows))
		number(c, bare, &count)
		if c.decoding && count > uint64(len(c.buf)/rowBytes) {
			c.fail("a count exceeds the bytes left")
		} else if c.decoding && count > 0 {
			*rows = make([]T, count)
		}
		left := len(c.buf)
		for i := range *rows {
			row(&(*rows)[i])
		}
		if c.decoding && left-len(c.buf) < len(*rows)*rowBytes {
			c.fail("a list's rows are too short")
		}
	})
}

func (c *codec) keys(t tag, keys *[]uint64) {
	list(c, t, keys, 8, func(key *uint64) { c.uint64(bare, key) })
}

func (c *codec) ids(t tag, ids *[]claim.ID) {
	list(c, t, ids, len(claim.ID{}), func(id *claim.ID) { c.fixed(bare, id[:]) })
}

func (c *codec) prefixes(t tag, prefixes *[]Prefix) {
	var clock uint64
	list(c, t, prefixes, leastPrefixBytes, func(p *Prefix) { c.prefix(&clock, p) })
}

const (
	clockBytes       = 8
	leastPrefixBytes = 1 + len(Prefix{}) - clockBytes
)

// prefix moves its clock as the difference from the one before.
func (c *codec) prefix(clock *uint64, p *Prefix) {
	step := ClockOf(*p) - *clock
	number(c, bare, &step)
	*clock += step
	if c.decoding {
		binary.BigEndian.PutUint64(p[:], *clock)
	}
	c.fixed(bare, p[clockBytes:])
}

// blocks moves a message's last field. Append writes its length, which takes in what a Fill adds.
func (c *codec) blocks(b *Blocks) {
	if c.decoding {
		*b = c.span(blocksTag, nil)
		return
	}
	c.field(blocksTag, protowire.BytesType, true)
	c.buf = append(c.buf, 0x80, 0x80, 0x80, 0)
	c.blocksAt = len(c.buf)
	c.buf = append(c.buf, *b...)
}

// endBlocks writes the length of the blocks, as a varint of four bytes.
func (c *codec) endBlocks() {
	size := len(c.buf) - c.blocksAt
	if c.blocksAt > 0 {
		for i := range 4 {
			c.buf[c.blocksAt-4+i] |= byte(size>>(7*i)) & 0x7f
		}
	}
}
