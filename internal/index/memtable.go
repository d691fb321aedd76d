package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	leafSlots = 64
	chunkBits = 14
	chunkSize = 1 << chunkBits
	// entryHeader is a key's length (2 bytes) and a value's (4).
	entryHeader = 6
	// slotBytes is what an entry costs in leaves that are two thirds full.
	slotBytes = 18
)

// memtable holds a table's newest writes, always in order, so that reading
// changes nothing and a short scan costs one search. It is a B-tree of two
// levels whose entries lie in chunks of bytes, where the collector has nothing
// to trace. The zero value is empty.
type memtable struct {
	// leaves are in order and never empty. firsts[i] is leaves[i].heads[0],
	// except that firsts[0] stays 0.
	leaves []*leaf
	firsts []uint64
	chunks [][]byte
	count  int
	bytes  int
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
	m.bytes += size
	return at
}

func (m *memtable) compare(at uint32, key []byte) int {
	stored, _ := m.entry(at)
	return bytes.Compare(stored, key)
}

// search returns the leaf in which key belongs and the first slot there that
// is not below it, which may be the leaf's end. m must not be empty.
func (m *memtable) search(key []byte) (leafIndex, slot int, found bool) {
	head := headOf(key)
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
	if m.count == 0 {
		return nil, false
	}
	leafIndex, slot, found := m.search(key)
	if found {
		_, value = m.entry(m.leaves[leafIndex].at[slot])
	}
	return value, found
}

func (m *memtable) put(key, value []byte) {
	if m.count == 0 {
		m.leaves, m.firsts = []*leaf{{}}, []uint64{0}
		m.insert(m.leaves[0], 0, key, value)
		return
	}
	leafIndex, slot, found := m.search(key)
	l := m.leaves[leafIndex]
	if found {
		if _, old := m.entry(l.at[slot]); len(old) == len(value) {
			copy(old, value)
		} else {
			l.at[slot] = m.store(key, value)
		}
		return
	}
	if l.n == leafSlots {
		if right := m.split(leafIndex, slot); slot > l.n {
			l, slot = right, slot-l.n
		}
	}
	m.insert(l, slot, key, value)
}

func (m *memtable) insert(l *leaf, slot int, key, value []byte) {
	copy(l.heads[slot+1:], l.heads[slot:l.n])
	copy(l.at[slot+1:], l.at[slot:l.n])
	l.heads[slot], l.at[slot] = headOf(key), m.store(key, value)
	l.n++
	m.count++
	m.bytes += slotBytes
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
	c := &memCursor{m: m}
	if m.count > 0 {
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
