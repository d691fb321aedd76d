package tally

import (
	"math"

	"tallowreach.example/echomem/claim"
)

// Clocks rise from parent to child, so a claim's oldest ancestor is a root. Its clock is the label
// of each anchor of several roots, and so takes no room in the nine claims of ten that make no anchor.

// Oldest returns the lowest clock of a held claim and its ancestors.
func (ix *Index) Oldest(r *Row) (clock uint64, err error) { return ix.oldest(r, new([]byte)) }

func (ix *Index) oldest(r *Row, buffer *[]byte) (clock uint64, err error) {
	seq, one := r.Anchor.OnlyRoot()
	if !one {
		label, err := ix.Graph.Label(r.Anchor, buffer)
		return ix.base.clock(label), err
	}
	root := *r
	if r.Kind != claim.Observe {
		err = ix.readRow(seq, &root)
	}
	if err != nil || root.note == 0 {
		return root.At, err
	}
	s, err := ix.StepOf(&root)
	return s.Clock, err
}

// prefetchOldest starts to load what oldest will read first.
func (ix *Index) prefetchOldest(r *Row) {
	switch seq, one := r.Anchor.OnlyRoot(); {
	case !one:
		ix.Graph.PrefetchLabel(r.Anchor)
	case r.Kind != claim.Observe:
		ix.rows.Prefetch(seq * rowSize)
	case r.note != 0:
		ix.notes.Prefetch(r.note.offset())
	}
}

// labelOf returns the label of an anchor over those parents that have been read. It notes in each what it has read for it.
func (ix *Index) labelOf(parents []Row, buffer *[]byte) (label uint64, err error) {
	oldest := uint64(math.MaxUint64)
	for i := 0; i < len(parents) && len(parents) > 1 && err == nil; i++ {
		p := &parents[i]
		if p.Kind != 0 && p.oldest == 0 {
			p.oldest, err = ix.oldest(p, buffer)
		}
		oldest = min(oldest, p.oldest)
	}
	return ix.base.short(oldest), err
}
