package main

import (
	"bytes"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// A design is a log in memory. Claims are numbered from the start of the traffic, whose first segment it does not hold.
type design interface {
	// add packs the next segment, and scan unpacks one in order.
	add(first int)
	scan(first int, each func(claim.Block)) error
	// read unpacks one claim with nothing cached, and reports each range of bytes that it needs, once.
	read(number int, touch func(at, size int)) (claim.Block, error)
	// size returns the bytes of the claims, of the column of ids, and of one copy of the book or dictionary.
	size() (claims, ids, shared int)
}

// packedLog is the product's design: full frames, each behind a header as large as blocklog's.
type packedLog struct {
	blocks  []claim.Block
	packer  *pack.Packer
	entries []frameEntry
	end     int

	room     []byte
	codes    [pack.MaxFrameBlocks]pack.Code
	unpacked [pack.MaxFrameBlocks]claim.Block
}

type frameEntry struct {
	first, at int
	bytes     []byte
}

const entryHeader, sumSize = 16, 4

func (e frameEntry) frame() []byte {
	checkSum(e.bytes)
	return e.bytes[entryHeader : len(e.bytes)-sumSize]
}

func (l *packedLog) add(first int) {
	for _, f := range l.packer.Pack(l.blocks[first:][:inSegment]) {
		b := appendSum(append(make([]byte, entryHeader, entryHeader+len(f.Bytes)+sumSize), f.Bytes...), 0)
		l.entries = append(l.entries, frameEntry{first, l.end, b})
		first, l.end = first+len(f.Blocks), l.end+len(b)
	}
}

func (l *packedLog) entryOf(number int) int {
	return sort.Search(len(l.entries), func(i int) bool { return l.entries[i].first > number }) - 1
}

func (l *packedLog) scan(first int, each func(claim.Block)) error {
	for _, e := range l.entries[l.entryOf(first) : l.entryOf(first+inSegment-1)+1] {
		l.room = l.room[:0]
		f, err := pack.UnpackIn(e.frame(), l.packer.Dictionary(), &l.room)
		if err != nil {
			return err
		}
		for _, b := range f.Blocks {
			each(b)
		}
	}
	return nil
}

func (l *packedLog) read(number int, touch func(at, size int)) (claim.Block, error) {
	e := l.entries[l.entryOf(number)]
	touch(e.at, len(e.bytes))
	codes, err := pack.Split(l.codes[:], e.frame(), l.packer.Dictionary())
	if err != nil {
		return claim.Block{}, err
	}
	blocks := l.unpacked[:len(codes)]
	clear(blocks)
	l.room = l.room[:0]
	err = pack.Decode(codes, blocks, number-e.first, &l.room)
	return blocks[number-e.first], err
}

func (l *packedLog) size() (claims, ids, shared int) {
	return l.end, 0, len(l.packer.Dictionary().Bytes())
}

// withoutParents cuts the parents out of each payload. Packing what is left bounds what any shorter name for them could save.
func withoutParents(blocks []claim.Block, items []Item) []claim.Block {
	blocks = slices.Clone(blocks)
	for i := range blocks {
		field := cborHead(nil, 2, uint64(claim.IDSize*len(items[i].Parents)))
		for _, id := range items[i].Parents {
			field = append(field, id[:]...)
		}
		blocks[i].Payload = bytes.Replace(blocks[i].Payload, field, cborHead(nil, 2, 0), 1)
	}
	return blocks
}

// sealedLog is the rival: each segment's groups, and then its ids.
type sealedLog struct {
	items    []Item
	ids      []claim.ID // only a scan has these in memory
	book     *Book
	segments []*Segment
	starts   []int
	end      int

	cold  Reader
	touch func(at, size int)
	seen  []int
	room  []byte
}

func newSealedLog(items []Item, book *Book) *sealedLog {
	l := &sealedLog{items: items, book: book, room: make([]byte, 0, Room)}
	for i := range items {
		l.ids = append(l.ids, items[i].ID)
	}
	l.cold = Reader{Book: book, Fetch: l.coldGroup, ID: l.coldID, Clock: l.coldClock}
	l.add(0) // for the ids of parents
	clear(book.Bits[:])
	l.starts[0], l.end = -l.end, 0
	return l
}

func (l *sealedLog) add(first int) {
	s := l.book.Pack(l.items[first:][:inSegment], uint64(first))
	l.segments, l.starts = append(l.segments, s), append(l.starts, l.end)
	l.end += len(s.Groups) + len(s.IDs)
}

func (l *sealedLog) scan(first int, each func(claim.Block)) error {
	s := l.segments[first/inSegment]
	r := Reader{
		Book: l.book, Segment: s,
		Fetch: func(g int) []byte { return s.Groups[s.GroupAt[g]:s.GroupAt[g+1]] },
		ID:    func(n uint64, id *claim.ID) { *id = l.ids[n] },
		Clock: func(n uint64) uint64 { return l.ids[n].Clock() },
	}
	for i := range inSegment {
		payload, signature := r.Block(l.room, i)
		each(claim.Block{Payload: payload, Signature: *signature})
	}
	return nil
}

func (l *sealedLog) read(number int, touch func(at, size int)) (claim.Block, error) {
	l.cold.Segment, l.touch, l.seen = l.segments[number/inSegment], touch, l.seen[:0]
	l.cold.Forget()
	payload, signature := l.cold.Block(l.room, number%inSegment)
	return claim.Block{Payload: payload, Signature: *signature}, nil
}

// fetch returns piece i of a column.
func (l *sealedLog) fetch(column []byte, start int, directory []uint32, i int) []byte {
	b, at := column[directory[i]:directory[i+1]], start+int(directory[i])
	if !slices.Contains(l.seen, at) {
		l.seen = append(l.seen, at)
		l.touch(at, len(b))
	}
	return b
}

func (l *sealedLog) coldGroup(g int) []byte {
	s := l.cold.Segment
	return l.fetch(s.Groups, l.starts[s.First/inSegment], s.GroupAt, g)
}

func (l *sealedLog) coldID(number uint64, id *claim.ID) {
	s, i := l.segments[number/inSegment], int(number%inSegment)
	IDIn(l.fetch(s.IDs, l.starts[number/inSegment]+len(s.Groups), s.IDsAt, i/idsInPage), i%idsInPage, id)
}

func (l *sealedLog) coldClock(number uint64) uint64 {
	var id claim.ID
	l.coldID(number, &id)
	return id.Clock()
}

func (l *sealedLog) size() (claims, ids, shared int) {
	for _, s := range l.segments[1:] {
		claims, ids = claims+len(s.Groups)+4*len(s.GroupAt), ids+len(s.IDs)+4*len(s.IDsAt)
	}
	return claims, ids, l.book.Size()
}
