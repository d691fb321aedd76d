package reconcile

import "tallowreach.example/echomem/claim"

// A Sum stands for a set of ids. It follows from that set alone, whatever else a tree holds. The empty set's is zero.
type Sum struct {
	Count uint64
	Hash  [32]byte
}

// SumOf sums up some rising ids.
func SumOf(ids []claim.ID) Sum {
	if len(ids) == 0 {
		return Sum{}
	}
	all := (&view{source: NewMemory()}).build(spanAround(ids[0], sharedNibbles(ids[0], ids[len(ids)-1])), ids)
	return Sum{all.count, all.hash}
}

// Sums sums up the ids that share so many hex digits with one, and those with each next digit.
func (t *Tree) Sums(id claim.ID, digits int) (whole Sum, parts [fanOut]Sum, err error) {
	v, err := t.view(Window{})
	if err != nil {
		return whole, parts, err
	}
	s := spanAround(id, digits)
	children, err := v.children(s)
	if err != nil {
		return whole, parts, err
	}
	for i, child := range children {
		parts[i] = Sum{child.count, child.hash}
	}
	all, err := v.summary(s)
	return Sum{all.count, all.hash}, parts, err
}
