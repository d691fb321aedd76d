package reconcile

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
)

const maxChunk = 512

// Memory is a Source in memory, with its Tree, for simulations and tests.
type Memory struct {
	// Scanned counts the ids that ScanIDs has read.
	Scanned atomic.Int64

	chunks [][]claim.ID // in order; none is empty
	size   int
	nodes  map[string][]byte
	tree   *Tree
}

// NewMemory returns an empty set.
func NewMemory() *Memory {
	m := &Memory{nodes: make(map[string][]byte)}
	m.tree = NewTree(m)
	return m
}

// Tree returns the set's tree.
func (m *Memory) Tree() *Tree { return m.tree }

// Len returns the number of ids.
func (m *Memory) Len() int { return m.size }

// Has reports whether id is in the set.
func (m *Memory) Has(id claim.ID) bool {
	_, _, found := m.find(id)
	return found
}

// Insert adds id to the set and its tree, and reports whether it was new.
func (m *Memory) Insert(id claim.ID) bool {
	c, i, found := m.find(id)
	if found {
		return false
	}
	if len(m.chunks) == 0 {
		m.chunks = append(m.chunks, nil)
	}
	chunk := slices.Insert(m.chunks[c], i, id)
	m.chunks[c] = chunk
	if len(chunk) > maxChunk {
		lower := slices.Clone(chunk[:maxChunk/2])
		m.chunks = slices.Replace(m.chunks, c, c+1, lower, slices.Delete(chunk, 0, maxChunk/2))
	}
	m.size++
	m.tree.Add(id)
	return true
}

// find returns the chunk in which id belongs, and its place there.
func (m *Memory) find(id claim.ID) (c, i int, found bool) {
	if len(m.chunks) == 0 {
		return 0, 0, false
	}
	if last := m.chunks[len(m.chunks)-1]; last[len(last)-1].Compare(id) < 0 { // as most new ids are
		return len(m.chunks) - 1, len(last), false
	}
	c = sort.Search(len(m.chunks)-1, func(c int) bool { return m.chunks[c+1][0].Compare(id) > 0 })
	i, found = slices.BinarySearchFunc(m.chunks[c], id, claim.ID.Compare)
	return c, i, found
}

// ScanIDs implements Source.
func (m *Memory) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	var scanned int64
	defer func() { m.Scanned.Add(scanned) }()
	for c, i, _ := m.find(from); c < len(m.chunks); c, i = c+1, 0 {
		for _, id := range m.chunks[c][i:] {
			scanned++
			if !fn(id) {
				return nil
			}
		}
	}
	return nil
}

// Node implements Source.
func (m *Memory) Node(key []byte) ([]byte, bool, error) {
	value, ok := m.nodes[string(key)]
	return value, ok, nil
}

// PutNode implements Source.
func (m *Memory) PutNode(key, value []byte) { m.nodes[string(key)] = bytes.Clone(value) }
