package index

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"unsafe"

	"tallowreach.example/echomem/internal/hashtable"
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
var tagSeed = rand.Uint64()

func tagOf(hash uint64) uint32 {
	hash = (hash ^ tagSeed) * goldenRatio
	return uint32((hash ^ hash>>32) * goldenRatio >> 32)
}

// memtable is a table's writes since a Freeze. A write only appends, so a copy of
// this struct is an unchanging view, which may be read while the writer goes on:
// it passes over whatever lies beyond its own arena's length.
type memtable struct {
	arena arena
	// newest finds each key's newest entry, in a table with Lookups. It leads only
	// within arena's capacity: when the arena moves, so does it.
	newest hashtable.Table
	// bottom and top are the least and greatest heads. Where keys rise, they spare most lookups the hash table.
	bottom, top uint64
	// epoch counts a table's memtables, from 1.
	epoch uint32
	order *order
}

func newMemtable(epoch uint32) memtable {
	return memtable{bottom: math.MaxUint64, epoch: epoch, order: new(order)}
}

// spans reports whether a key with a head could be in the memtable.
func (m *memtable) spans(head uint64) bool { return head >= m.bottom && head <= m.top }

// has matches the entries with a key, those beyond a view's own arena too.
func (m *memtable) has(key []byte) hashtable.Match {
	return func(at uint32) bool { return bytes.Equal(m.arena[:cap(m.arena)].key(at), key) }
}

// get is for a table with Lookups.
func (m *memtable) get(key []byte, head uint64, tag uint32) (value []byte, ok bool) {
	if !m.spans(head) {
		return nil, false
	}
	at := m.newest.Get(tag, m.has(key))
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
	if cell := m.newest.Home(tag); cell != nil {
		prefetch(unsafe.Pointer(cell))
	}
}

// prefetchEntry starts to load the first entry with a tag, and reports whether there is one.
func (m *memtable) prefetchEntry(tag uint32) bool {
	at := m.newest.Get(tag, hashtable.ByTag)
	if at != 0 {
		entry := m.arena[at:cap(m.arena)]
		prefetch(unsafe.Pointer(&entry[0]))
		prefetch(unsafe.Pointer(&entry[min(len(entry), cacheLine)-1]))
	}
	return at != 0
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
	head := headOf(key)
	m.bottom, m.top = min(m.bottom, head), max(m.top, head)
	return uint32(at)
}

// putHashed is put for a table with Lookups. Entries from unseen on are in no view yet, and may be overwritten.
func (m *memtable) putHashed(key, value []byte, tag uint32, unseen int) {
	place := m.newest.Seek(tag, m.has(key))
	if at := place.Number; at != 0 && int(at) >= unseen {
		if _, old := m.arena.entry(at); len(old) == len(value) {
			copy(old, value)
			return
		}
	}
	m.newest.Set(place, m.put(key, value, place.Number))
}

const leastArena, cacheLine = 4 << 10, 64

// reserve makes room for an entry.
func (m *memtable) reserve(size int) {
	if len(m.arena)+size <= cap(m.arena) {
		return
	}
	used := max(len(m.arena), firstEntry)
	spare := used
	if m.epoch > 1 { // it was sized by the one before, so it is likely to need little more
		spare /= 4
	}
	grown := make(arena, used, max(used+spare+size, leastArena))
	copy(grown, m.arena)
	m.arena = grown
	m.newest.Detach()
}

// successor returns an empty memtable with room for a little more than this one holds.
func (m *memtable) successor() memtable {
	next := newMemtable(m.epoch + 1)
	next.arena = make(arena, firstEntry, len(m.arena)+len(m.arena)/8+leastArena)
	next.newest = hashtable.New(m.newest.Len())
	return next
}

func (m *memtable) empty() bool { return len(m.arena) <= firstEntry }
