package identity

import (
	"bytes"
	"cmp"
	"slices"
)

// retirements lists them in the order of their issue.
func (v *View) retirements() []*record {
	all := slices.DeleteFunc(slices.Clone(v.records), func(r *record) bool { return r.Kind != retirement })
	slices.SortFunc(all, func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.Issued, b.Issued), bytes.Compare(a.id[:], b.id[:]))
	})
	return all
}

// lastToLeave leaves out of the retired nodes those that the lab went on without. All later retirements were signed in
// knowledge of theirs, which is not so where the sides of a split have retired each other. The later ones take two or more
// nodes that had joined, so that no one disk stands for the lab.
func (v *View) lastToLeave(retired []Node) []Node {
	all := v.retirements()
	// first returns the index of an enrolment's earliest retirement, or -1.
	first := func(enrolment *record) int {
		return slices.IndexFunc(all, func(r *record) bool { return r.Name == enrolment.Name && r.Issued >= enrolment.Issued })
	}
	tookJoined := map[int]bool{}
	for id, announced := range v.addresses {
		if enrolment := v.byID[id]; enrolment != nil && !enrolment.Ephemeral && !announced.Joining && !v.node(enrolment).Revoked {
			tookJoined[first(enrolment)] = true
		}
	}
	names, known := map[string]bool{}, uint64(len(all))
	for i, r := range slices.Backward(all) {
		known = min(known, r.Earlier)
		if tookJoined[i] {
			names[r.Name] = true
		}
		if len(names) > 1 && known >= uint64(i) {
			return slices.DeleteFunc(retired, func(n Node) bool { return first(v.placed[n.Name]) < i })
		}
	}
	return retired
}
