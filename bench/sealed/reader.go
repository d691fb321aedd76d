package main

import (
	"encoding/binary"

	"tallowreach.example/echomem/claim"
)

// Reader rebuilds the blocks of one segment.
type Reader struct {
	*Book
	Segment *Segment
	// Fetch returns a group's bytes, and ID the id of an earlier claim. Clock returns a claim's own.
	Fetch func(group int) []byte
	ID    func(number uint64, id *claim.ID)
	Clock func(number uint64) uint64

	numbers []uint64 // of the last block's parents
	opened  map[int]*group
	last    *group
	spare   []byte
}

type group struct {
	number  int
	records [][]byte
}

// Forget lets go of the groups that have been read.
func (r *Reader) Forget() { clear(r.opened); r.last = nil }

func (r *Reader) record(i int) cursor {
	number, g := i/inGroup, r.last
	if g == nil || g.number != number {
		g = r.opened[number]
		if g == nil {
			g = r.open(number)
		}
	}
	r.last = g
	b := g.records[i%inGroup]
	return cursor{bitReader: bitReader{b: b}, plain: len(b) - 64}
}

func (r *Reader) open(number int) *group {
	b, n := r.Fetch(number), min(inGroup, int(r.Segment.Claims)-number*inGroup)
	checkSum(b)
	g := &group{number: number, records: make([][]byte, n)}
	var sizes [inGroup]int
	for i := range n {
		v, k := binary.Uvarint(b)
		sizes[i], b = int(v), b[k:]
	}
	for i := range n {
		g.records[i], b = b[:sizes[i]+64], b[sizes[i]+64:]
	}
	if r.opened == nil {
		r.opened = map[int]*group{}
	}
	r.opened[number] = g
	return g
}

type cursor struct {
	bitReader
	plain int // where the last plain bytes that were used start

	shape, signer, early, confidence, dropped, after uint64
	evidence                                         int
	about                                            []byte
}

func (c *cursor) kind() claim.Kind { return claim.Kind(c.shape&7 + 1) }

// head reads all of a record that comes before its texts, and appends the parents' numbers, last first.
func (r *Reader) head(c *cursor, from uint64, numbers []uint64) []uint64 {
	in := &c.bitReader
	c.shape = r.codes[codeShape].get(in)
	c.signer = r.codes[codeSigner].get(in)
	if c.shape>>4&1 != 0 {
		c.early = r.codes[codeAt].get(in)
	}
	c.confidence = r.codes[codeConfidence].get(in)
	if c.shape>>8 != 0 {
		c.dropped, c.after = r.codes[codeOther].get(in), r.codes[codeOther].get(in)
		for range claim.IDSize * r.codes[codeOther].get(in) {
			c.about = append(c.about, byte(in.get(8)))
		}
	}
	if c.kind() != claim.Relay {
		c.evidence = int(r.codes[Hashes].get(in))
	}
	n := bit(c.kind() != claim.Observe)
	if c.kind() == claim.Derive {
		n = r.codes[codeCount].get(in)
	}
	for j := range n {
		if j == 0 {
			from -= r.codes[Parents].get(in)
		} else {
			v := r.codes[IDs].get(in)
			from -= v>>1 ^ -(v & 1)
		}
		numbers = append(numbers, from)
	}
	return numbers
}

// text writes the next field of record i at out[at:], and returns its end and its hash. Unless follow is set, it leaves a repeat empty.
func (r *Reader) text(c *cursor, i, field int, out []byte, at int, follow bool) (end int, hash []byte) {
	switch how := int(r.codes[codeRepeat].get(&c.bitReader)); {
	case how == empty:
		return at, nil
	case how >= repeated:
		i -= int(r.codes[codeBack].get(&c.bitReader))
		if !follow {
			return at, nil
		}
		other := r.record(i)
		var room [32]uint64
		r.head(&other, 0, room[:0])
		for f := range how - repeated + 1 {
			if f != 3 || other.shape>>5&1 != 0 {
				end, hash = r.text(&other, i, f, out, at, false)
			}
		}
		return end, hash
	case how == speltWithHash:
		c.plain -= 32
		hash = c.b[c.plain:][:32]
	}
	return r.phrases.get(&c.bitReader, &r.codes[partOf(field)], out, at, hash), hash
}

func cborHead(b []byte, major byte, n uint64) []byte {
	major <<= 5
	switch {
	case n < 24:
		return append(b, major|byte(n))
	case n < 1<<8:
		return append(b, major|24, byte(n))
	case n < 1<<16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	case n < 1<<32:
		return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, major|27), n)
}

// Room is the capacity that Block needs beyond the length of its buffer.
const Room = claim.MaxPayload + claim.MaxBody + 256

func (r *Reader) appendText(b []byte, c *cursor, i, field int) ([]byte, []byte) {
	at := len(b) + 5
	end, hash := r.text(c, i, field, b[:cap(b)], at, true)
	return append(cborHead(b, 3, uint64(end-at)), b[at:end]...), hash
}

// Block appends the payload of the segment's claim i to b.
func (r *Reader) Block(b []byte, i int) (_ []byte, signature *[64]byte) {
	c, number := r.record(i), r.Segment.First+uint64(i)
	r.numbers = r.head(&c, number, r.numbers[:0])
	for j, k := 0, len(r.numbers)-1; j < k; j, k = j+1, k-1 {
		r.numbers[j], r.numbers[k] = r.numbers[k], r.numbers[j]
	}
	version, hasRun := byte(1), c.shape>>5&1 != 0
	switch {
	case c.kind() == claim.Resolve:
		version = 5
	case c.after != 0:
		version = 4
	case c.about != nil:
		version = 3
	case hasRun || c.kind() == claim.Retract:
		version = 2
	}
	b = append(append(b, 0x80+12+min(version, 4), version, byte(c.kind()), 0x48), r.lab[:]...)
	b = cborHead(append(append(b, 0x50), r.Signers[c.signer][:]...), 0, r.Clock(number)-c.early)
	b = cborHead(b, 2, uint64(claim.IDSize*len(r.numbers)))
	for _, parent := range r.numbers {
		b = b[:len(b)+claim.IDSize]
		r.ID(parent, (*claim.ID)(b[len(b)-claim.IDSize:]))
	}
	if c.kind() == claim.Relay {
		b = append(b, 0x60, 0x60, 0x60)
	} else {
		for f := range 3 {
			b, _ = r.appendText(b, &c, i, f)
		}
	}
	r.spare = append(r.spare[:0], 0x60)
	if hasRun {
		with, _ := r.appendText(b, &c, i, 3)
		r.spare = append(r.spare[:0], with[len(b):]...)
	}
	b = cborHead(b, 4, uint64(c.evidence))
	for f := range c.evidence {
		var hash []byte
		b, hash = r.appendText(append(b, 0x82), &c, i, 4+f)
		b = append(cborHead(b, 2, uint64(len(hash))), hash...)
	}
	switch {
	case c.confidence == 0:
		b = append(b, 0xf6)
	case c.confidence < 128:
		b = cborHead(b, 0, 100*(c.confidence-1))
	default:
		b = cborHead(b, 0, c.confidence-128)
	}
	b = cborHead(append(b, byte(c.shape>>6&3|c.shape>>1&4)), 0, c.dropped)
	if version >= 2 {
		b = append(b, r.spare...)
	}
	if version >= 3 {
		b = append(cborHead(b, 2, uint64(len(c.about))), c.about...)
	}
	if version >= 4 {
		b = cborHead(b, 0, c.after)
	}
	return b, (*[64]byte)(c.b[len(c.b)-64:])
}
