package wire

import (
	"unsafe"

	"tallowreach.example/echomem/claim"
)

// Key names a live claim by the start of its hash, which is too long for anybody to find two alike.
type Key [16]byte

// KeyOf returns a claim's Key.
func KeyOf(id claim.ID) Key { return Key(id[len(id)-32:]) }

// Stream is what a tree link carries, in either direction. Going down it is a wave.
//
// Its blocks promise nothing. Its heartbeat holds for a receiver that has stored every claim which the link has named
// so far, and has pulled the gaps.
type Stream struct {
	// Blocks are claims that the receiver is likely to lack, and Keys names them so that it can skip the others unread.
	Blocks Blocks
	Keys   []Key
	// Before names claims that the receiver may well have, and should ask for at once if not. The blocks may need them as parents.
	Before []Key
	// Listed names the rest of the sender's log, up to the position Through. Before Gap it has left some out.
	Listed       []Key
	Through, Gap uint64
	// Heartbeat, if there is one, was made when the log ended at or before Through.
	Heartbeat *Heartbeat
	// Answers is set if the blocks are the answer to a Want. They may be fewer than were wanted.
	Answers bool

	// Bytes tells the sender about how much a Fill will add. It is not sent.
	Bytes int
	// Keep, if the driver has set it, keeps the blocks and keys as they are until the function that it returns is called.
	Keep func() (release func())
}

// Want asks for claims that a Stream has named. One Stream answers it, before the next is sent.
type Want struct{ Keys []Key }

func (*Stream) kind() kind { return kindStream }
func (*Want) kind() kind   { return kindWant }

func (m *Stream) fields(c *codec) {
	number(c, 1, &m.Through)
	number(c, 2, &m.Gap)
	optional(c, 3, &m.Heartbeat, (*Heartbeat).fields)
	c.claimKeys(4, &m.Keys)
	c.claimKeys(5, &m.Before)
	c.claimKeys(6, &m.Listed)
	c.flag(7, &m.Answers)
	c.blocks(&m.Blocks)
}

func (m *Want) fields(c *codec) { c.claimKeys(1, &m.Keys) }

// claimKeys moves keys end to end. Like blocks, they stay where they lie in the frame.
func (c *codec) claimKeys(t tag, keys *[]Key) {
	const size = len(Key{})
	all := c.span(t, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*keys))), size*len(*keys)))
	if len(all)%size != 0 {
		c.fail("field %d ends inside a key", t)
	} else if len(all) > 0 {
		*keys = unsafe.Slice((*Key)(all), len(all)/size)
	}
}
