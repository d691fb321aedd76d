package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Under a policy with a total, no finding is pinned, and a count can fall. But no drop raises one, and none
// takes a count or an open count below the policy's witnesses while the finding has a young claim.

// learnTotals sets the witnesses.
func (m *model) learnTotals() {
	m.witnesses = len(m.claims) + 1
	for _, e := range m.policies {
		if e.Policy.Total != 0 {
			m.totalled, m.witnesses = true, min(m.witnesses, e.Policy.Witnesses)
		}
	}
}

// kept returns as much of a count as no drop can take from a finding with a young claim.
func (m *model) kept(count *int) *int {
	if count == nil {
		return nil
	}
	return new(min(*count, m.witnesses))
}

// spendsForGood reports whether c has a key, and every node held it and a lasting retraction of it before it could go.
func (v view) spendsForGood(c *claim) bool {
	return c.request.Key != "" && len(c.voids) == 0 && slices.ContainsFunc(c.surelyBy, func(r *claim) bool {
		return max(c.everywhere, r.everywhere) < c.expires && v.mustBeValid(r)
	})
}

// mayBeOutOfReach reports whether a policy can have the node refuse c for an old ancestor.
func (v view) mayBeOutOfReach(c *claim) bool {
	return (c.request.Kind == httpapi.Relay || c.request.Kind == httpapi.Derive) &&
		slices.ContainsFunc(v.policies, func(e *history.Event) bool { return e.Policy.Reach && v.mayKnow(e) }) &&
		slices.ContainsFunc(beneath(c.parents...), func(root *claim) bool { return v.mayBeBeforeHorizon(root.clock) })
}

// judgeNotRaised judges a finding to which nothing has happened since before its first claim could go.
func (k *checker) judgeNotRaised(f *finding) {
	changed := func(c *claim) bool {
		return c.everywhere >= f.claims[0].expires || len(c.voids) > 0 || k.revoked[c.agent] != nil
	}
	for _, c := range f.claims {
		if changed(c) || slices.ContainsFunc(c.roots, func(root *claim) bool { return changed(root) || slices.ContainsFunc(root.withdrawers(), changed) }) {
			return
		}
	}
	left, whole := k.final(), k.final()
	whole.alsoHeld = func(c *claim) bool { return c.everywhere != never }
	if left.countOf(f).least > whole.countOf(f).most || left.openCountOf(f).least > whole.openCountOf(f).most {
		k.fail(Keeps, nil, "finding %v ends with count %v, %v open, and would have %v, %v open, with its expired claims",
			f.statement, left.countOf(f), left.openCountOf(f), whole.countOf(f), whole.openCountOf(f))
	}
}
