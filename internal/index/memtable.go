package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	chunkBits = 14
	chunkSize = 1 << chunkBits
	// entryHeader is a key's length (2 bytes) and a value's (4).
	entryHeader = 6
	// entryOverhead is about what an entry costs outside the chunks.
	entryOverhead = 24
	// maxUnsorted bounds the work that a reader may be left, to a few milliseconds.
	maxUnsorted = 1 << 15
)

// memtable holds a table's newest writes. They lie in chunks of bytes, where the
// collector has nothing to trace. The zero value is empty.
//
// Keeping keys in order one by one misses the processor's caches at every step, so
// a write only appends. Entries are sorted in batches, when somebody needs the order.
type memtable struct {
	chunks [][]byte
	bytes  int
	// top is the greatest head. Most lookups of a new id end at it.
	top uint64
	// hashed has each key's newest entry, if they come through putHashed.
	hashed hashIndex

	// Each entry is in sorted, where equal keys lie oldest first, or in unsorted.
	// Readers share the caller's lock, so the first to need the order does the
	// sorting, and the others wait.
	sorted, unsorted []entryRef
	hasUnsorted      atomic.Bool
	sorting          sync.Mutex
}

// entryRef locates an entry. Most comparisons end at the heads.
type entryRef struct {
	head uint64
	at   uint32 // chunk number, then offset in chunkBits bits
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
	m.bytes += size + entryOverhead
	return at
}

func (m *memtable) key(at uint32) []byte {
	key, _ := m.entry(at)
	return key
}

// put appends an entry, and returns where it lies.
func (m *memtable) put(key, value []byte) uint32 {
	ref := entryRef{headOf(key), m.store(key, value)}
	m.top = max(m.top, ref.head)
	switch m.unsorted = append(m.unsorted, ref); len(m.unsorted) {
	case 1:
		m.hasUnsorted.Store(true)
	case maxUnsorted:
		m.sortIn()
	}
	return ref.at
}

// putHashed is put for a table whose gets must not wait for a sort. A memtable
// takes all its writes through the one or the other.
func (m *memtable) putHashed(key, value []byte) {
	cell, found := m.hashed.claim(tagOf(key), func(at uint32) bool { return bytes.Equal(m.key(at), key) })
	if found {
		if _, old := m.entry(cell.at); len(old) == len(value) {
			copy(old, value)
			return
		}
	}
	cell.at = m.put(key, value)
}

// get returns a value that is valid until the next put.
func (m *memtable) get(key []byte) (value []byte, ok bool) {
	if m.bytes == 0 || headOf(key) > m.top {
		return nil, false
	}
	if m.hashed.used == 0 {
		next, value, ok, _ := m.seek(key).next()
		return value, ok && bytes.Equal(next, key)
	}
	cell := m.hashed.find(tagOf(key), func(at uint32) bool { return bytes.Equal(m.key(at), key) })
	if ok = cell.tag != 0; ok {
		_, value = m.entry(cell.at)
	}
	return value, ok
}

// compare orders an entry and a key, whose head is given.
func (m *memtable) compare(ref entryRef, head uint64, key []byte) int {
	switch {
	case ref.head < head:
		return -1
	case ref.head > head:
		return 1
	}
	return bytes.Compare(m.key(ref.at), key)
}

// sortIn moves the unsorted entries among the sorted.
func (m *memtable) sortIn() {
	if !m.hasUnsorted.Load() {
		return
	}
	m.sorting.Lock()
	defer m.sorting.Unlock()
	if !m.hasUnsorted.Load() {
		return
	}
	defer m.hasUnsorted.Store(false)
	m.sortRefs(m.unsorted, make([]entryRef, len(m.unsorted)), 0)
	if len(m.sorted) == 0 {
		m.sorted, m.unsorted = m.unsorted, nil
		return
	}
	// Merge from the back, so that each older entry moves once at most.
	older := len(m.sorted)
	m.sorted = append(m.sorted, m.unsorted...)
	for i, ref := range slices.Backward(m.unsorted) {
		below := m.countNotAbove(m.sorted[:older], ref)
		copy(m.sorted[below+i+1:], m.sorted[below:older])
		m.sorted[below+i], older = ref, below
	}
	m.unsorted = m.unsorted[:0]
}

// countNotAbove returns how many of the sorted refs are not above ref. It is
// quickest when that is nearly all of them.
func (m *memtable) countNotAbove(refs []entryRef, ref entryRef) int {
	above := func(i int) bool {
		return refs[i].head > ref.head || refs[i].head == ref.head && bytes.Compare(m.key(refs[i].at), m.key(ref.at)) > 0
	}
	high, step := len(refs), 1
	for ; high >= step && above(high-step); step *= 2 {
		high -= step
	}
	low := max(high-step+1, 0)
	return low + sort.Search(high-low, func(i int) bool { return above(low + i) })
}

// memCursor is a cursor over a memtable.
type memCursor struct {
	m    *memtable
	rest []entryRef
}

// seek returns a cursor that starts at the first key not below from.
func (m *memtable) seek(from []byte) *memCursor {
	m.sortIn()
	head := headOf(from)
	below := sort.Search(len(m.sorted), func(i int) bool { return m.compare(m.sorted[i], head, from) >= 0 })
	return &memCursor{m, m.sorted[below:]}
}

func (c *memCursor) next() (key, value []byte, ok bool, err error) {
	for len(c.rest) > 0 {
		ref := c.rest[0]
		key, value = c.m.entry(ref.at)
		if c.rest = c.rest[1:]; len(c.rest) == 0 || c.m.compare(c.rest[0], ref.head, key) != 0 {
			return key, value, true, nil
		}
	}
	return nil, nil, false, nil
}

func (*memCursor) floor() []byte { return nil }

func (*memCursor) close() {}
