package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
)

// maxLeaf is the most ids that are hashed flat. A span that holds more has a
// stored node, and no other span does. Digests depend on it.
const maxLeaf = 256

// The first byte of what is hashed. A node is stored as it is hashed, so
// nodeFormat is also the version of the stored form.
const (
	leafFormat = 0
	nodeFormat = 1
)

// A summary stands for a set of ids: equal summaries mean equal sets.
// The empty set's is the zero summary.
type summary struct {
	count uint64
	hash  [sha256.Size]byte
}

// leafSummary sums up at most maxLeaf sorted ids.
func leafSummary(ids []claim.ID) summary {
	if len(ids) == 0 {
		return summary{}
	}
	b := append(make([]byte, 0, 1+maxLeaf*claim.IDSize), leafFormat) // one long write hashes twice as fast as many short
	for i := range ids {
		b = append(b, ids[i][:]...)
	}
	return summary{count: uint64(len(ids)), hash: sha256.Sum256(b)}
}

// A node has the summary of each child of a span.
type node [fanOut]summary

func (n *node) count() (total uint64) {
	for i := range n {
		total += n[i].count
	}
	return total
}

// onlyChild returns the child that holds all of the ids, if one does.
func (n *node) onlyChild() (int, bool) {
	total := n.count()
	for i := range n {
		if n[i].count > 0 {
			return i, n[i].count == total
		}
	}
	return 0, false
}

// summary sums up a node that has over maxLeaf ids, or an only child.
func (n *node) summary() summary {
	if i, ok := n.onlyChild(); ok {
		return n[i]
	}
	return summary{count: n.count(), hash: sha256.Sum256(n.encode())}
}

// encode writes the format, then each child's count and, unless that is 0, its hash.
func (n *node) encode() []byte {
	b := append(make([]byte, 0, 1+fanOut*(4+sha256.Size)), nodeFormat)
	for i := range n {
		b = binary.AppendUvarint(b, n[i].count)
		if n[i].count > 0 {
			b = append(b, n[i].hash[:]...)
		}
	}
	return b
}

func decodeNode(b []byte) (node, error) {
	var n node
	r := reader{rest: b}
	if format := r.byte(); format != nodeFormat {
		return node{}, fmt.Errorf("range tree: unknown node format %d", format)
	}
	for i := range n {
		if n[i].count = r.uvarint(); n[i].count > 0 {
			copy(n[i].hash[:], r.bytes(sha256.Size))
		}
	}
	if r.failed || len(r.rest) > 0 {
		return node{}, fmt.Errorf("range tree: malformed node of %d bytes", len(b))
	}
	return n, nil
}
