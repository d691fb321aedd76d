// Package reconcile finds the ids that a peer holds and this node lacks, at a
// cost that follows the difference and not the size of the sets.
//
// Both sides keep a [Tree]: a 16-way SHA-256 trie over the ids, whose shape
// follows from the set alone. A [Pull] descends the peer's tree where the two
// differ, by requests that the peer hands to [Tree.Answer].
//
// The package has no socket, file, clock or lock of its own.
package reconcile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
)

// Source holds a set of ids, and keeps the tree's nodes for it.
// No method is called from within another.
type Source interface {
	// ScanIDs calls fn for each id at or after from, in order, until fn returns false.
	ScanIDs(from claim.ID, fn func(claim.ID) bool) error
	// Node returns the last value put under key. The caller does not keep it.
	Node(key []byte) (value []byte, ok bool, err error)
	// PutNode stores a copy of value under key. An empty value stands for no node.
	PutNode(key, value []byte)
}

// ErrOutgrown is what Answer returns if it meets a leaf that ids which were never added have filled. It may be repeated once they have been.
var ErrOutgrown = errors.New("reconcile: the ids have outgrown the tree's nodes")

// A Tree summarises the ids of a Source. It keeps nothing in memory but the
// ids added since the last Refresh.
//
// Whatever reads the tree refreshes it first. From a Refresh until the next
// Add nothing is written, so readers may then run at the same time.
//
// Neither side of a pull need Add the ids that come after it has begun.
type Tree struct {
	source Source
	added  []claim.ID
}

// NewTree returns the tree of a source that is empty, or whose ids and nodes
// were saved together straight after a Refresh.
func NewTree(source Source) *Tree { return &Tree{source: source} }

// Add notes an id that has just been put in the source, or taken out of it.
func (t *Tree) Add(id claim.ID) { t.added = append(t.added, id) }

// Expect makes room for so many calls of Add.
func (t *Tree) Expect(ids int) { t.added = slices.Grow(t.added, ids) }

// rising sorts ids in place. Most are told apart by their clocks, and none is copied for that.
type rising []claim.ID

func (r rising) Len() int      { return len(r) }
func (r rising) Swap(i, j int) { r[i], r[j] = r[j], r[i] }

func (r rising) Less(i, j int) bool {
	a, b := binary.BigEndian.Uint64(r[i][:]), binary.BigEndian.Uint64(r[j][:])
	return a < b || a == b && bytes.Compare(r[i][:], r[j][:]) < 0
}

// Refresh folds the added ids into the stored nodes. It reads each leaf that
// gained an id, and rewrites the nodes above it. After an error it may be
// called again: it recounts what it touches, so repeating a step is harmless.
func (t *Tree) Refresh() error {
	if len(t.added) == 0 {
		return nil
	}
	sort.Sort(rising(t.added))
	if _, err := (&view{source: t.source}).fold(span{}, t.added); err != nil {
		return err
	}
	t.added = nil
	return nil
}

// Recount brings the stored nodes up to date with a source that has lost any number of ids, all with clocks in a window.
func (t *Tree) Recount(lost Window) error {
	_, err := (&view{source: t.source, lost: lost}).fold(span{}, nil)
	return err
}

// Digest returns the hash and number of the ids whose clock is less than
// before, or of all ids if before is 0. The hash is that of a tree which holds
// those ids alone.
func (t *Tree) Digest(before uint64) (digest [32]byte, count uint64, err error) {
	var skip Window
	if before > 0 {
		skip = Window{From: before, To: math.MaxUint64}
	}
	v, err := t.view(skip)
	if err != nil {
		return digest, 0, err
	}
	all, err := v.summary(span{})
	return all.hash, all.count, err
}

// view refreshes the tree and returns it as it would be without the ids in skip.
func (t *Tree) view(skip Window) (*view, error) {
	if err := t.Refresh(); err != nil {
		return nil, err
	}
	return &view{source: t.source, skip: skip}, nil
}

// fold brings the nodes in s up to date with the sorted ids added there, and with any that are lost.
// The view must skip nothing.
func (v *view) fold(s span, added []claim.ID) (summary, error) {
	n, stored, err := v.storedNode(s)
	if err != nil {
		return summary{}, err
	}
	if !stored {
		return v.refold(s)
	}
	var shares [fanOut][]claim.ID
	for i, share := range s.shares(added) {
		shares[i] = share
	}
	var changed [fanOut + 1]bool // leaves
	for i, share := range shares {
		if len(share) == 0 && (n[i].count == 0 || !v.lost.touches(s.child(i))) {
			continue
		}
		if changed[i] = n[i].count <= maxLeaf; !changed[i] {
			if n[i], err = v.fold(s.child(i), share); err != nil {
				return summary{}, err
			}
		}
	}
	for first, gained, i := 0, 0, 0; i <= fanOut; i++ {
		if changed[i] {
			gained += len(shares[i])
			continue
		}
		if err := v.refoldChildren(s, &n, first, i, gained); err != nil {
			return summary{}, err
		}
		first, gained = i+1, 0
	}
	if n.count() <= maxLeaf {
		v.source.PutNode(s.appendTo(nil), nil)
		return v.refold(s)
	}
	return v.put(s, &n), nil
}

// refold sums up afresh a span that was a leaf, and may have outgrown that.
func (v *view) refold(s span) (summary, error) {
	ids, err := v.ids(s, math.MaxInt)
	if err != nil {
		return summary{}, err
	}
	return v.build(s, ids), nil
}

// refoldChildren is refold for the children of s from first up to end, which have gained so many ids, in one scan.
func (v *view) refoldChildren(s span, n *node, first, end, gained int) error {
	if first == end {
		return nil
	}
	v.buffer = slices.Grow(v.buffer[:0], (end-first)*maxLeaf+gained)
	err := v.scan(s, s.child(first).first, func(id claim.ID) bool {
		if s.childOf(id) >= end {
			return false
		}
		v.buffer = append(v.buffer, id)
		return true
	})
	if err != nil {
		return err
	}
	clear(n[first:end])
	for i, share := range s.shares(v.buffer) {
		n[i] = v.build(s.child(i), share)
	}
	return nil
}

// build stores the nodes for all of the sorted ids in s.
func (v *view) build(s span, ids []claim.ID) summary {
	if len(ids) <= maxLeaf {
		return leafSummary(ids)
	}
	var n node
	for i, share := range s.shares(ids) {
		n[i] = v.build(s.child(i), share)
	}
	return v.put(s, &n)
}

func (v *view) put(s span, n *node) summary {
	v.source.PutNode(s.appendTo(nil), n.encode())
	return n.summary()
}
