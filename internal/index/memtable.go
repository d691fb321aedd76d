package index

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
	"unsafe"
)

// An entry of a memtable is a header, its key and its value. The header has the
// key's length (2 bytes), the value's (4), and where the key's previous entry
// lies (4), or 0.
const entryHeader = 10

// entryOverhead is about what an entry costs outside the arena.
const entryOverhead = 16

// arena is entries end to end, from firstEntry on. The collector has nothing to trace in it.
type arena []byte

// firstEntry keeps 0 free to mean no entry.
const firstEntry = 1

func (a arena) entry(at uint32) (key, value []byte) {
	b := a[at:]
	keyEnd := entryHeader + int(binary.LittleEndian.Uint16(b))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(b[2:]))
	return b[entryHeader:keyEnd:keyEnd], b[keyEnd:valueEnd:valueEnd]
}

func (a arena) key(at uint32) []byte {
	b := a[at:]
	return b[entryHeader : entryHeader+int(binary.LittleEndian.Uint16(b))]
}

func (a arena) previous(at uint32) uint32 { return binary.LittleEndian.Uint32(a[at+6:]) }

// tagSeed is secret, so that nobody can choose keys that crowd one cell.
var tagSeed = maphash.MakeSeed()

func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(tagSeed, key)) }

// memtable is a table's writes since a Freeze. A write only appends, so a copy of
// this struct is an unchanging view, which may be read while the writer goes on:
// it passes over whatever lies beyond its own arena's length.
type memtable struct {
	arena arena
	// cells is a hash table, in a table with Lookups. A cell holds a key's tag and
	// the place of its newest entry, or 0. Cells lead only within arena's capacity:
	// when the arena moves, so do they.
	cells []atomic.Uint64
	keys  int // in cells
	// top is the greatest head. Most lookups of a new id end at it.
	top   uint64
	order *order
}

// find returns the key's cell and its newest entry or, with 0, the empty cell where it would go.
func (m *memtable) find(key []byte, tag uint32) (cell *atomic.Uint64, at uint32) {
	all, mask := m.arena[:cap(m.arena)], uint32(len(m.cells)-1)
	for i := tag & mask; ; i = (i + 1) & mask {
		c := m.cells[i].Load()
		if c == 0 || uint32(c>>32) == tag && bytes.Equal(all.key(uint32(c)), key) {
			return &m.cells[i], uint32(c)
		}
	}
}

// get needs cells, unless the memtable is empty.
func (m *memtable) get(key []byte, head uint64, tag uint32) (value []byte, ok bool) {
	if m.keys == 0 || head > m.top {
		return nil, false
	}
	_, at := m.find(key, tag)
	for int(at) >= len(m.arena) {
		at = m.arena[:cap(m.arena)].previous(at)
	}
	if at == 0 {
		return nil, false
	}
	_, value = m.arena.entry(at)
	return value, true
}

func (m *memtable) prefetch(tag uint32) {
	if len(m.cells) > 0 {
		prefetch(unsafe.Pointer(&m.cells[tag&uint32(len(m.cells)-1)]))
	}
}

// put appends an entry, and returns where it lies.
func (m *memtable) put(key, value []byte, previous uint32) uint32 {
	at := len(m.arena)
	m.arena = m.arena[:at+entryHeader+len(key)+len(value)]
	b := m.arena[at:]
	binary.LittleEndian.PutUint16(b, uint16(len(key)))
	binary.LittleEndian.PutUint32(b[2:], uint32(len(value)))
	binary.LittleEndian.PutUint32(b[6:], previous)
	copy(b[entryHeader+copy(b[entryHeader:], key):], value)
	m.top = max(m.top, headOf(key))
	return uint32(at)
}

// putHashed is put for a table with Lookups. Entries from unseen on are in no view yet, and may be overwritten.
func (m *memtable) putHashed(key, value []byte, unseen int) {
	if 2*m.keys >= len(m.cells) {
		m.rehash(max(2*len(m.cells), leastCells))
	}
	tag := tagOf(key)
	cell, at := m.find(key, tag)
	if at == 0 {
		m.keys++
	} else if int(at) >= unseen {
		if _, old := m.arena.entry(at); len(old) == len(value) {
			copy(old, value)
			return
		}
	}
	cell.Store(uint64(tag)<<32 | uint64(m.put(key, value, at)))
}

const leastArena, leastCells = 4 << 10, 64

// reserve makes room for an entry.
func (m *memtable) reserve(size int) {
	if len(m.arena)+size <= cap(m.arena) {
		return
	}
	used := max(len(m.arena), firstEntry)
	grown := make(arena, used, max(2*used+size, leastArena))
	copy(grown, m.arena)
	m.arena = grown
	m.rehash(len(m.cells))
}

// rehash moves the cells to new memory, so that views keep the old.
func (m *memtable) rehash(size int) {
	old, mask := m.cells, uint32(size-1)
	m.cells = make([]atomic.Uint64, size)
	for i := range old {
		if c := old[i].Load(); c != 0 {
			j := uint32(c>>32) & mask
			for m.cells[j].Load() != 0 {
				j = (j + 1) & mask
			}
			m.cells[j].Store(c)
		}
	}
}

// successor returns an empty memtable with room for a little more than this one holds.
func (m *memtable) successor() memtable {
	return memtable{
		arena: make(arena, firstEntry, len(m.arena)+len(m.arena)/8+leastArena),
		cells: make([]atomic.Uint64, len(m.cells)), order: new(order),
	}
}

func (m *memtable) empty() bool { return len(m.arena) <= firstEntry }
