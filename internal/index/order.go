package index

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"unsafe"
)

// order is a memtable's entries by key. The writer spends nothing on it: whoever
// first needs the order of some entries sorts them, for the rest to share.
type order struct {
	mu sync.Mutex
	// arena is the longest that any view has brought, and pieces cover it.
	arena arena
	// pieces never change. They are oldest first, each more than twice as long as
	// the next, and each is sorted, with equal keys oldest first.
	pieces [][]entryRef
}

// entryRef locates an entry. Most comparisons end at the heads.
type entryRef struct {
	head uint64
	at   uint32
}

var spareRefs = sync.Pool{New: func() any { return new([]entryRef) }}

// cover returns pieces that cover at least a, and the arena that they cover.
func (o *order) cover(a arena) ([][]entryRef, arena) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(a) <= max(len(o.arena), firstEntry) {
		return o.pieces, o.arena
	}
	piece, pieces := a.sorted(max(len(o.arena), firstEntry)), o.pieces
	for n := len(pieces); n > 0 && len(pieces[n-1]) <= 2*len(piece); n-- {
		piece, pieces = a.merge(pieces[n-1], piece), pieces[:n-1]
	}
	o.pieces, o.arena = append(slices.Clip(pieces), piece), a
	return o.pieces, a
}

// sorted returns the entries from an offset on.
func (a arena) sorted(from int) []entryRef {
	n := 0
	for at := from; at < len(a); n++ {
		key, value := a.entry(uint32(at))
		at += entryHeader + len(key) + len(value)
	}
	refs := make([]entryRef, n)
	for i := range refs {
		key, value := a.entry(uint32(from))
		refs[i] = entryRef{headOf(key), uint32(from)}
		from += entryHeader + len(key) + len(value)
	}
	spare := spareRefs.Get().(*[]entryRef)
	defer spareRefs.Put(spare)
	*spare = slices.Grow(*spare, n)
	a.sortRefs(refs, (*spare)[:n], 0)
	return refs
}

func (a arena) merge(older, newer []entryRef) []entryRef {
	merged := make([]entryRef, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		if o, n := older[0], newer[0]; o.head < n.head || o.head == n.head && bytes.Compare(a.key(o.at), a.key(n.at)) <= 0 {
			merged, older = append(merged, o), older[1:]
		} else {
			merged, newer = append(merged, n), newer[1:]
		}
	}
	return append(append(merged, older...), newer...)
}

// compare orders an entry and a key, whose head is given.
func (a arena) compare(ref entryRef, head uint64, key []byte) int {
	switch {
	case ref.head < head:
		return -1
	case ref.head > head:
		return 1
	}
	return bytes.Compare(a.key(ref.at), key)
}

// appendCursors appends cursors, newest first, that start at the first key not below from.
func (m *memtable) appendCursors(cursors []cursor, from []byte) []cursor {
	head := headOf(from)
	if m.empty() || head > m.top {
		return cursors
	}
	pieces, covered := m.order.cover(m.arena)
	for _, piece := range slices.Backward(pieces) {
		below := sort.Search(len(piece), func(i int) bool { return covered.compare(piece[i], head, from) >= 0 })
		if below < len(piece) {
			cursors = append(cursors, &memCursor{m.arena, piece[below:]})
		}
	}
	return cursors
}

// memCursor is a cursor over those entries of a piece that lie in an arena.
type memCursor struct {
	arena arena
	rest  []entryRef
}

// cursorLead is how many entries ahead a cursor asks for memory. In order of key they lie anywhere.
const cursorLead = 12

func (c *memCursor) next() (key, value []byte, ok bool, err error) {
	for len(c.rest) > 0 {
		ref := c.rest[0]
		if len(c.rest) > cursorLead && int(c.rest[cursorLead].at) < len(c.arena) {
			entry := c.arena[c.rest[cursorLead].at:]
			prefetchLines(unsafe.Pointer(&entry[0]), cacheLine)
		}
		c.rest = c.rest[1:]
		if int(ref.at) >= len(c.arena) {
			continue
		}
		key, value = c.arena.entry(ref.at)
		if c.isOf(0, ref.head, key) { // a key may have been written very often
			end := 2
			for c.isOf(end, ref.head, key) {
				end *= 2
			}
			n := sort.Search(end, func(i int) bool { return !c.isOf(i, ref.head, key) })
			_, value = c.arena.entry(c.rest[n-1].at)
			c.rest = c.rest[n:]
		}
		return key, value, true, nil
	}
	return nil, nil, false, nil
}

// isOf reports whether one of the rest is an entry in the arena with a key.
func (c *memCursor) isOf(i int, head uint64, key []byte) bool {
	return i < len(c.rest) && int(c.rest[i].at) < len(c.arena) && c.arena.compare(c.rest[i], head, key) == 0
}

func (*memCursor) floor() []byte { return nil }

func (*memCursor) close() {}
