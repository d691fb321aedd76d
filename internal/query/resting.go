package query

import (
	"cmp"
	"slices"
)

// restingIn is the claims that are in some findings, or have an ancestor there. It settles what a trace leaves open,
// as that of a deep conclusion always does, and reads each claim once.
type restingIn struct {
	v        *View
	findings []uint64 // in order
	known    map[uint64]bool
	err      error
}

func (r *restingIn) has(seq uint64) bool {
	type frame struct {
		seq     uint64
		parents []uint64 // those that are still to be tried
	}
	stack := []frame{{parents: []uint64{seq}}}
	for len(stack) > 0 && r.err == nil {
		top := &stack[len(stack)-1]
		if len(top.parents) == 0 {
			stack = stack[:len(stack)-1]
			continue
		}
		next := frame{seq: top.parents[0]}
		top.parents = top.parents[1:]
		rests, seen := r.known[next.seq]
		if !seen && next.seq >= r.findings[0] {
			rests, next.parents = r.read(next.seq)
			r.known[next.seq], stack = rests, append(stack, next)
		}
		if rests {
			for _, above := range stack[1:] {
				r.known[above.seq] = true
			}
			return true
		}
	}
	return false
}

// read reports whether a claim is in one of the findings. One whose row has been dropped may have been.
func (r *restingIn) read(seq uint64) (inside bool, parents []uint64) {
	if r.v.WasDropped(seq) {
		return true, nil
	}
	row, rowErr := r.v.Index.Row(seq)
	parents, err := r.v.Index.Parents(nil, seq)
	r.err = cmp.Or(rowErr, err, r.v.Pace(len(r.known)))
	_, inside = slices.BinarySearch(r.findings, row.Finding)
	return inside, parents
}
