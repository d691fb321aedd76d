package reconcile

import (
	"tallowreach.example/echomem/claim"
)

// Work is counted in ids read.
const (
	seekWork = 32 // finding a node, or the start of a scan
	listWork = 2  // sending an id, on top of reading it
)

// A view reads a tree as if the ids in skip were absent, and counts its work.
// It lasts for one call, during which the set does not change.
type view struct {
	source   Source
	skip     Window
	lost     Window // see Recount
	work     int
	trimmed  map[span]node // nodes across an edge of skip: two at most on each level
	buffer   []claim.ID
	outgrown bool // a leaf has had more ids than were read
}

// scan calls fn for each id in s at or after from, until fn returns false.
func (v *view) scan(s span, from claim.ID, fn func(claim.ID) bool) error {
	metWindow := false
	visit := func(id claim.ID) bool {
		v.work++
		if !s.contains(id) {
			return false
		}
		metWindow = v.skip.contains(id.Clock())
		return !metWindow && fn(id)
	}
	v.work += seekWork
	if err := v.source.ScanIDs(from, visit); err != nil || !metWindow {
		return err
	}
	v.work += seekWork
	return v.source.ScanIDs(claim.MakeID(v.skip.To, [32]byte{}), visit)
}

// ids returns the first ids in s, up to a positive limit. The next call overwrites them.
func (v *view) ids(s span, limit int) ([]claim.ID, error) {
	v.buffer = v.buffer[:0]
	err := v.scan(s, s.first, func(id claim.ID) bool {
		v.buffer = append(v.buffer, id)
		return len(v.buffer) < limit
	})
	return v.buffer, err
}

// leaf returns the ids of a span that has no stored node, as far as a leaf holds them.
func (v *view) leaf(s span) ([]claim.ID, error) {
	ids, err := v.ids(s, maxLeaf+1)
	v.outgrown = v.outgrown || len(ids) > maxLeaf
	return ids[:min(len(ids), maxLeaf)], err
}

func (v *view) storedNode(s span) (n node, ok bool, err error) {
	v.work += seekWork
	value, ok, err := v.source.Node(s.appendTo(nil))
	if err != nil || !ok || len(value) == 0 {
		return n, false, err
	}
	n, err = decodeNode(value)
	return n, err == nil, err
}

// node returns the stored node of s, less what is skipped. If there is none,
// s holds at most maxLeaf ids.
func (v *view) node(s span) (n node, ok bool, err error) {
	if n, ok = v.trimmed[s]; ok {
		return n, true, nil
	}
	if n, ok, err = v.storedNode(s); !ok || !v.skip.touches(s) {
		return n, ok, err
	}
	for i := range n {
		if child := s.child(i); n[i].count > 0 && v.skip.touches(child) {
			if n[i], err = v.summary(child); err != nil {
				return n, false, err
			}
		}
	}
	if v.trimmed == nil {
		v.trimmed = make(map[span]node)
	}
	v.trimmed[s] = n
	return n, true, nil
}

func (v *view) summary(s span) (summary, error) {
	if v.skip.covers(s) {
		return summary{}, nil
	}
	n, ok, err := v.node(s)
	if err != nil {
		return summary{}, err
	}
	if _, only := n.onlyChild(); ok && (only || n.count() > maxLeaf) {
		return n.summary(), nil
	}
	ids, err := v.leaf(s)
	return leafSummary(ids), err
}

// children sums up each child of s, whether or not s has a stored node.
func (v *view) children(s span) (node, error) {
	n, ok, err := v.node(s)
	if ok || err != nil {
		return n, err
	}
	ids, err := v.leaf(s)
	return leafChildren(s, ids), err
}

// fork narrows s, which must be shallower than maxDepth, to where its ids
// part ways, and sums up the children there. It saves a round trip for each
// nibble that all of them share.
func (v *view) fork(s span) (span, node, error) {
	for {
		n, ok, err := v.node(s)
		if err != nil {
			return s, n, err
		}
		if !ok {
			break
		}
		i, only := n.onlyChild()
		if !only {
			return s, n, nil
		}
		s = s.child(i)
	}
	ids, err := v.leaf(s)
	if len(ids) > 1 {
		s = spanAround(ids[0], sharedNibbles(ids[0], ids[len(ids)-1]))
	}
	return s, leafChildren(s, ids), err
}

func leafChildren(s span, ids []claim.ID) (n node) {
	for i, share := range s.shares(ids) {
		n[i] = leafSummary(share)
	}
	return n
}
