package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// MaxUnpacked bounds what the packed blocks of one message stand for. Unpacked, they still fit a frame.
const MaxUnpacked = 3 << 20

// ErrNoDictionary is for packed blocks whose dictionary the link does not have.
var ErrNoDictionary = errors.New("packed blocks need a dictionary that the link does not have")

// Dictionaries is those with which one direction of a link may carry packed blocks. A value is never written to.
type Dictionaries []*pack.Dictionary

// Find returns the one with an id, or nil.
func (ds Dictionaries) Find(id pack.DictionaryID) *pack.Dictionary {
	for _, d := range ds {
		if d.ID() == id {
			return d
		}
	}
	return nil
}

// Has reports whether all of some dictionaries are among ds. A nil one never is.
func (ds Dictionaries) Has(others ...*pack.Dictionary) bool {
	return !slices.ContainsFunc(others, func(d *pack.Dictionary) bool { return ds.Find(d.ID()) == nil })
}

// Append appends frames to buf, as Blocks for a peer that holds ds. Those with another dictionary go plain.
func (ds Dictionaries) Append(buf []byte, frames []pack.Frame) (_ []byte, err error) {
	var room []byte
	for _, f := range frames {
		if f.Bytes != nil && ds.Has(f.Dictionary) {
			buf = binary.AppendUvarint(append(buf, packedMark...), uint64(len(f.Bytes)))
			buf = append(buf, f.Bytes...)
			continue
		}
		if f.Bytes != nil && f.Blocks == nil {
			room = room[:0]
			f, err = pack.UnpackIn(f.Bytes, f.Dictionary, &room)
			if err != nil {
				return buf, err
			}
		}
		buf = Pack(buf, f.Blocks)
	}
	return buf, nil
}

// CountBlocks returns how many blocks some frames have, unpacked or not.
func CountBlocks(frames []pack.Frame) (n int) {
	for i := range frames {
		n += max(len(frames[i].Blocks), pack.Count(frames[i].Bytes))
	}
	return n
}

// packedMark is a length that no plain block has: zero, in two bytes.
const packedMark = "\x80\x00"

func (b Blocks) beginsPacked() bool { return string(b[:min(len(b), len(packedMark))]) == packedMark }

// cutFrame takes the packed frame with which b begins.
func (b Blocks) cutFrame(ds Dictionaries) (frame []byte, d *pack.Dictionary, rest Blocks, err error) {
	b = b[len(packedMark):]
	size, width := binary.Uvarint(b)
	if width <= 0 || size > uint64(len(b)-width) {
		return nil, nil, nil, fmt.Errorf("%w: it ends inside packed blocks", ErrMalformed)
	}
	frame, rest = b[width:][:size:size], b[width:][size:]
	id, err := pack.DictionaryOf(frame)
	if err != nil {
		return nil, nil, nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	d = ds.Find(id)
	if d == nil {
		return nil, nil, nil, ErrNoDictionary
	}
	return frame, d, rest, nil
}

// Contents is what can be told of Blocks without unpacking them.
type Contents struct {
	// There are so many Claims, which would take about so many Bytes plain.
	Claims, Bytes int
	// Needs is the dictionaries of those that are packed.
	Needs Dictionaries
}

// Measure checks the form and size of blocks that have come on a link with ds. It unpacks none, so it is quick.
func (b Blocks) Measure(ds Dictionaries) (c Contents, err error) {
	var spare [pack.MaxFrameBlocks]pack.Code
	for len(b) > 0 {
		if !b.beginsPacked() {
			_, rest, err := b.cutBlock()
			if err != nil {
				return c, err
			}
			c.Claims, c.Bytes, b = c.Claims+1, c.Bytes+len(b)-len(rest), rest
			continue
		}
		frame, d, rest, err := b.cutFrame(ds)
		if err != nil {
			return c, err
		}
		codes, err := pack.Split(spare[:], frame, d)
		if err != nil {
			return c, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		for i := range codes {
			c.Bytes += 2 + codes[i].PayloadSize() + signatureBytes
		}
		if !c.Needs.Has(d) {
			c.Needs = append(c.Needs, d)
		}
		c.Claims, b = c.Claims+len(codes), rest
	}
	if c.Needs != nil && c.Bytes > MaxUnpacked {
		return c, fmt.Errorf("%w: its blocks unpack to %d bytes", ErrMalformed, c.Bytes)
	}
	return c, nil
}

// Unpacked is the blocks of one message, in order, and the frames that the packed ones came out of.
type Unpacked struct {
	Blocks []claim.Block
	Frames []pack.Frame
	room   []byte
}

var unpacked = sync.Pool{New: func() any { return new(Unpacked) }}

// Open unpacks blocks that Measure has passed. The result shares b's memory.
func (b Blocks) Open(c Contents) (*Unpacked, error) {
	u := unpacked.Get().(*Unpacked)
	if c.Needs != nil {
		u.room = slices.Grow(u.room, c.Bytes)
	}
	for len(b) > 0 {
		if !b.beginsPacked() {
			block, rest, err := b.cutBlock()
			if err != nil {
				return nil, err
			}
			u.Blocks, b = append(u.Blocks, block), rest
			continue
		}
		packed, d, rest, err := b.cutFrame(c.Needs)
		if err != nil {
			return nil, err
		}
		frame, err := pack.UnpackIn(packed, d, &u.room)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		u.Blocks, u.Frames, b = append(u.Blocks, frame.Blocks...), append(u.Frames, frame), rest
	}
	return u, nil
}

// Release lets u's memory be used again.
func (u *Unpacked) Release() {
	clear(u.Blocks)
	clear(u.Frames)
	u.Blocks, u.Frames, u.room = u.Blocks[:0], u.Frames[:0], u.room[:0]
	unpacked.Put(u)
}
