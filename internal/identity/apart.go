package identity

import "slices"

// Two foundings under one authority never link, since the later one's enrolments would end the keys of the earlier, which
// may be alive. The operator moves a machine from one to the other by giving it a new key, or only its claims, with `echomem salvage`.
//
// Each `cluster init` draws a number, which its enrolments and revocations carry. A lab that was made before feature
// level 4 has none, so two of those can be told apart only by when their records were issued.

// EnrolBeside makes later enrolments part of the founding that a node belongs to. After a restore the view has others too.
func (a *Authority) EnrolBeside(view *View, node string) {
	if enrolment := view.nodes[node]; enrolment != nil {
		a.foundingID = view.foundingOf(enrolment)
	}
}

// foundingOf returns the number of the founding that an enrolment or a revocation belongs to, or 0. One that was signed
// by an earlier release's command belongs where the record that it Follows does.
func (v *View) foundingOf(r *record) uint64 {
	for r.Founding == 0 && r.Follows != 0 && r.Follows < r.Issued {
		if r = v.issuedAt(r.Follows); r == nil {
			return 0
		}
	}
	return r.Founding
}

// issuedAt returns the authority's record with this Issued, or nil.
func (v *View) issuedAt(issued uint64) *record {
	i := slices.IndexFunc(v.records, func(held *record) bool { return held.Issued == issued && held.Kind != address })
	if i < 0 {
		return nil
	}
	return v.records[i]
}

// apart reports whether a record that a peer shows, which need not be held, is of another founding than this node's own enrolment.
func (v *View) apart(own, shown *record) bool {
	ours := v.foundingOf(own)
	return ours != v.foundingOf(shown) || ours == 0 && !own.Ephemeral && v.foundsAnother(shown) // a slot's bundle never learns of a restore
}

// foundsAnother reports whether a record is a founder's enrolment from after the last founding in view had ended.
func (v *View) foundsAnother(r *record) bool {
	return r.Founder && r.Issued > v.founded &&
		slices.ContainsFunc(v.records, func(held *record) bool { return !held.Founder && v.founded < held.Issued && held.Issued < r.Issued })
}
