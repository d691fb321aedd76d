package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	leafSlots = 64
	chunkBits = 14
	chunkSize = 1 << chunkBits
	// entryHeader is a key's length (2 bytes) and a value's (4).
	entryHeader = 6
	// slotBytes is what an entry costs in leaves that are two thirds full.
	slotBytes = 18
	// maxUnsorted bounds the work that a reader may be left, to a few milliseconds.
	maxUnsorted = 1 << 15
)

// memtable holds a table's newest writes in order, so that a short scan costs one
// search. It is a B-tree of two levels whose entries lie in chunks of bytes, where
// the collector has nothing to trace. The zero value is empty.
type memtable struct {
	// leaves are in order and never empty. firsts[i] is leaves[i].heads[0],
	// except that firsts[0] stays 0.
	leaves []*leaf
	firsts []uint64
	chunks [][]byte
	bytes  int
	// top is the greatest head. Most lookups of a new id end at it.
	top uint64

	// unsorted holds the entries of putLater that are not in the leaves yet.
	// Readers share the caller's lock, so the first to need them sorts them in
	// under sorting, and the others wait.
	unsorted    []unsortedEntry
	hasUnsorted atomic.Bool
	sorting     sync.Mutex
}

type unsortedEntry struct {
	head uint64
	at   uint32
}

// leaf is a sorted range of entries. Most comparisons end at the heads.
type leaf struct {
	n     int
	heads [leafSlots]uint64
	at    [leafSlots]uint32 // chunk number, then offset in chunkBits bits
}

func (m *memtable) entry(at uint32) (key, value []byte) {
	b := m.chunks[at>>chunkBits][at%chunkSize:]
	keyEnd := entryHeader + int(binary.LittleEndian.Uint16(b))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(b[2:]))
	return b[entryHeader:keyEnd:keyEnd], b[keyEnd:valueEnd:valueEnd]
}

// store copies an entry into the chunks. A large one gets a chunk to itself.
func (m *memtable) store(key, value []byte) uint32 {
	size := entryHeader + len(key) + len(value)
	if len(m.chunks) == 0 || len(m.chunks[len(m.chunks)-1])+size > chunkSize {
		m.chunks = append(m.chunks, make([]byte, 0, max(size, chunkSize)))
	}
	last := len(m.chunks) - 1
	chunk := m.chunks[last]
	at := uint32(last<<chunkBits | len(chunk))
	chunk = binary.LittleEndian.AppendUint16(chunk, uint16(len(key)))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(len(value)))
	m.chunks[last] = append(append(chunk, key...), value...)
	m.bytes += size + slotBytes
	return at
}

func (m *memtable) compare(at uint32, key []byte) int {
	stored, _ := m.entry(at)
	return bytes.Compare(stored, key)
}

// search returns the leaf in which key belongs and the first slot there that
// is not below it, which may be the leaf's end. There must be a leaf.
func (m *memtable) search(key []byte) (leafIndex, slot int, found bool) {
	head := headOf(key)
	if head > m.top {
		leafIndex = len(m.leaves) - 1
		return leafIndex, m.leaves[leafIndex].n, false
	}
	leafIndex = floorKey(m.firsts, head, func(i int) bool { return m.compare(m.leaves[i].at[0], key) <= 0 })
	l := m.leaves[leafIndex]
	slot = floorKey(l.heads[:l.n], head, func(i int) bool { return m.compare(l.at[i], key) <= 0 })
	order := cmp.Compare(l.heads[slot], head)
	if order == 0 {
		order = m.compare(l.at[slot], key)
	}
	if order < 0 {
		slot++
	}
	return leafIndex, slot, order == 0
}

// get returns a value that is valid until the next put.
func (m *memtable) get(key []byte) (value []byte, ok bool) {
	if m.sortIn(); len(m.leaves) == 0 || headOf(key) > m.top {
		return nil, false
	}
	leafIndex, slot, found := m.search(key)
	if found {
		_, value = m.entry(m.leaves[leafIndex].at[slot])
	}
	return value, found
}

func (m *memtable) put(key, value []byte) {
	l, slot, found := m.slotFor(key)
	if found {
		if _, old := m.entry(l.at[slot]); len(old) == len(value) {
			copy(old, value)
			return
		}
	}
	l.at[slot] = m.store(key, value)
}

// putLater is put for a table that is seldom read. Entering keys one by one
// misses the processor's caches at every step; a sorted batch hardly does. It must
// not be mixed with put.
func (m *memtable) putLater(key, value []byte) {
	m.unsorted = append(m.unsorted, unsortedEntry{headOf(key), m.store(key, value)})
	switch len(m.unsorted) {
	case 1:
		m.hasUnsorted.Store(true)
	case maxUnsorted:
		m.sortIn()
	}
}

// sortIn moves the unsorted entries into the leaves.
func (m *memtable) sortIn() {
	if !m.hasUnsorted.Load() {
		return
	}
	m.sorting.Lock()
	defer m.sorting.Unlock()
	slices.SortFunc(m.unsorted, func(a, b unsortedEntry) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		key, _ := m.entry(b.at)
		// Of equal keys, the one stored last is entered last.
		return cmp.Or(m.compare(a.at, key), cmp.Compare(a.at, b.at))
	})
	for _, e := range m.unsorted {
		key, _ := m.entry(e.at)
		l, slot, _ := m.slotFor(key)
		l.at[slot] = e.at
	}
	m.unsorted = m.unsorted[:0]
	m.hasUnsorted.Store(false)
}

// slotFor returns key's slot. If it has to make one, the caller must set its at.
func (m *memtable) slotFor(key []byte) (l *leaf, slot int, found bool) {
	leafIndex := 0
	if len(m.leaves) == 0 {
		m.leaves, m.firsts = []*leaf{{}}, []uint64{0}
	} else if leafIndex, slot, found = m.search(key); found {
		return m.leaves[leafIndex], slot, true
	}
	if l = m.leaves[leafIndex]; l.n == leafSlots {
		if right := m.split(leafIndex, slot); slot > l.n {
			l, slot = right, slot-l.n
		}
	}
	copy(l.heads[slot+1:], l.heads[slot:l.n])
	copy(l.at[slot+1:], l.at[slot:l.n])
	l.heads[slot] = headOf(key)
	l.n++
	m.top = max(m.top, l.heads[slot])
	return l, slot, false
}

// split moves the upper part of a full leaf to a new one, which it returns.
// Keys that arrive in order leave the table's leaves nearly full.
func (m *memtable) split(leafIndex, slot int) *leaf {
	left, keep := m.leaves[leafIndex], leafSlots/2
	if slot == leafSlots && leafIndex == len(m.leaves)-1 {
		keep = leafSlots - 4
	}
	right := &leaf{n: leafSlots - keep}
	copy(right.heads[:], left.heads[keep:])
	copy(right.at[:], left.at[keep:])
	left.n = keep
	m.leaves = slices.Insert(m.leaves, leafIndex+1, right)
	m.firsts = slices.Insert(m.firsts, leafIndex+1, right.heads[0])
	return right
}

// memCursor is a cursor over a memtable.
type memCursor struct {
	m          *memtable
	leaf, slot int
}

// seek returns a cursor that starts at the first key not below from.
func (m *memtable) seek(from []byte) *memCursor {
	c := &memCursor{m: m, leaf: math.MaxInt}
	if m.sortIn(); len(m.leaves) > 0 && headOf(from) <= m.top {
		c.leaf, c.slot, _ = m.search(from)
	}
	return c
}

func (c *memCursor) next() (key, value []byte, ok bool, err error) {
	for ; c.leaf < len(c.m.leaves); c.leaf, c.slot = c.leaf+1, 0 {
		if l := c.m.leaves[c.leaf]; c.slot < l.n {
			key, value = c.m.entry(l.at[c.slot])
			c.slot++
			return key, value, true, nil
		}
	}
	return nil, nil, false, nil
}

func (*memCursor) close() {}
