package pack

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Code is one packed block, and shares the memory of its frame. The zero value is none.
type Code struct {
	dictionary *Dictionary
	// bytes has the signature after the code. A code that is as long as its payload is that payload.
	bytes []byte
	frame *byte // the first of its frame
	size  int32
	place uint8 // in its frame
	leans uint8
}

// IsZero reports whether there is no code.
func (c *Code) IsZero() bool { return c.bytes == nil }

// Dictionary returns the one that the code needs, or nil.
func (c *Code) Dictionary() *Dictionary { return c.dictionary }

// PayloadSize returns how many bytes the code stands for.
func (c *Code) PayloadSize() int { return int(c.size) }

// Bytes returns the code and the signature.
func (c *Code) Bytes() []byte { return c.bytes }

// Signature returns the block's.
func (c *Code) Signature() sig.Signature { return sig.Signature(c.bytes[len(c.bytes)-signatureSize:]) }

// Leans returns how many of the codes just before it in its frame must be decoded first. That is 0 for most.
func (c *Code) Leans() int { return int(c.leans) }

func (c *Code) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(c.size))
	b = binary.AppendUvarint(b, 2*uint64(len(c.bytes)-signatureSize)+uint64(min(c.leans, 1)))
	if c.leans > 0 {
		b = append(b, c.leans)
	}
	return append(b, c.bytes...)
}

// Split returns the codes of a frame, which may be anybody's, given the dictionary that it names. It overwrites spare.
func Split(spare []Code, frame []byte, d *Dictionary) ([]Code, error) {
	if _, id, _ := readHeader(frame); id.IsZero() {
		d = nil
	} else if id != d.ID() {
		return nil, ErrOtherDictionary
	}
	return split(spare, frame, d)
}

// Outline is Split without the dictionary. Its codes tell their sizes and signatures, and must not be decoded or joined.
func Outline(spare []Code, frame []byte) ([]Code, error) { return split(spare, frame, nil) }

func split(spare []Code, frame []byte, d *Dictionary) ([]Code, error) {
	count, _, rest := readHeader(frame)
	codes, room := slices.Grow(spare[:0], count), uint64(mostShared)
	if count == 1 {
		room = claim.MaxPayload
	}
	for i := range count {
		size, start, end, leans := measure(rest, room)
		if end == 0 || int(leans) > i {
			return nil, ErrMalformed
		}
		codes, rest, room = append(codes, Code{d, rest[start:end], &frame[0], int32(size), uint8(i), leans}), rest[end:], room-size
	}
	if count == 0 || len(rest) > 0 {
		return nil, ErrMalformed
	}
	return codes, nil
}

// measure reads the sizes of the block at the start of b, whose code and signature lie from start to end. end is 0 if they are malformed.
func measure(b []byte, room uint64) (size uint64, start, end int, leans uint8) {
	size, n := binary.Uvarint(b)
	length, m := binary.Uvarint(b[max(n, 0):])
	start = n + m + int(length%2)
	end = start + int(length/2) + signatureSize
	if n <= 0 || m <= 0 || size > room || length/2 > size || end > len(b) {
		return 0, 0, 0, 0
	}
	return size, start, end, uint8(length%2) * b[n+m]
}

// Decode fills in block i of a frame and those that it leans on, but for any that has a payload. It appends their payloads to room.
func Decode(codes []Code, blocks []claim.Block, i int, room *[]byte) error {
	if blocks[i].Payload != nil {
		return nil
	}
	c := &codes[i]
	code, size := c.bytes[:len(c.bytes)-signatureSize], c.PayloadSize()
	for earlier := i - c.Leans(); earlier < i && len(code) < size; earlier++ {
		if err := Decode(codes, blocks, earlier, room); err != nil {
			return err
		}
	}
	reserve(room, size)
	payload := (*room)[len(*room):][:size:size]
	if len(code) == size {
		copy(payload, code)
	} else if !c.dictionary.decode(payload, code, blocks[i-c.Leans():i]) {
		return ErrMalformed
	}
	blocks[i], *room = claim.Block{Payload: payload, Signature: c.Signature()}, (*room)[:len(*room)+size]
	return nil
}

// reserve gives room capacity for so many more bytes. What it holds may be left behind.
func reserve(room *[]byte, size int) {
	if cap(*room)-len(*room) < size {
		*room = make([]byte, 0, min(2*len(*room), 1<<20)+size)
	}
}

// CodesOf returns the code of each block that is among the Blocks of some frames, and a zero one for each other. It
// knows a block by its payload's address. It returns nil if there are no frames.
func CodesOf(frames []Frame, blocks []claim.Block) []Code {
	if len(frames) == 0 {
		return nil
	}
	places := blockPlaces{blocks: blocks}
	codes, spare := make([]Code, len(blocks)), make([]Code, MaxFrameBlocks)
	for _, f := range frames {
		inFrame, _ := Split(spare, f.Bytes, f.Dictionary) // a frame with no Bytes has none
		for i := range min(len(inFrame), len(f.Blocks)) {
			place, found := places.find(addressOf(&f.Blocks[i]))
			if found {
				codes[place] = inFrame[i]
			}
		}
	}
	return codes
}

// blockPlaces finds blocks by address. It makes no map for as long as they are asked for in order, as they mostly are.
type blockPlaces struct {
	blocks    []claim.Block
	next      int
	byAddress map[*byte]int
}

func (p *blockPlaces) find(address *byte) (place int, found bool) {
	if address == nil {
		return 0, false
	} else if p.next < len(p.blocks) && addressOf(&p.blocks[p.next]) == address {
		p.next++
		return p.next - 1, true
	}
	if p.byAddress == nil {
		p.byAddress = make(map[*byte]int, len(p.blocks))
		for i := range p.blocks {
			p.byAddress[addressOf(&p.blocks[i])] = i
		}
	}
	place, found = p.byAddress[address]
	return place, found
}

func addressOf(b *claim.Block) *byte {
	if len(b.Payload) == 0 {
		return nil
	}
	return &b.Payload[0]
}

// Join appends one frame of the first n of some codes, which it only copies. n is 0 if the first is zero or leans.
func Join(dst []byte, codes []Code) (_ []byte, n int) {
	for size := 0; n < len(codes) && codes[n].dictionary.ID() == codes[0].dictionary.ID(); {
		more, moreSize := run(codes[n:])
		size += moreSize
		if more == 0 || n > 0 && (n+more > MaxFrameBlocks || size > mostShared) {
			break
		}
		n += more
	}
	if n > 0 {
		dst = appendHeader(dst, n, codes[0].dictionary)
	}
	for i := range n {
		dst = codes[i].appendTo(dst)
	}
	return dst, n
}

// Movable returns how many of the first of some codes Join can copy, in one frame or several. The next is zero, or
// leans on one that is not there.
func Movable(codes []Code) (n int) {
	for more := 1; more > 0; n += more {
		more, _ = run(codes[n:])
	}
	return n
}

// run measures the first of some codes that follow each other in one frame, and lean on no others.
func run(codes []Code) (n, size int) {
	for ; n < len(codes); n++ {
		c := &codes[n]
		if c.IsZero() || c.Leans() > n || c.frame != codes[0].frame || int(c.place) != int(codes[0].place)+n {
			break
		}
		size += c.PayloadSize()
	}
	return n, size
}
