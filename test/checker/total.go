package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Under a policy with a total, no finding is pinned, and a count can fall. But no drop raises one, and none
// takes a count or an open count below the policy's witnesses while the finding has a young claim.
// The audit knows the far horizon, and holds the findings after it to the rules of a policy with no total.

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

// totalMayHaveReached reports whether a far horizon can have passed any claim of f. Only a later policy takes one back.
func (k *checker) totalMayHaveReached(f *finding) bool {
	far := parseTime(k.agreement.Statuses[0].FarHorizon)
	return k.totalled && (len(k.policies) > 1 || slices.ContainsFunc(f.claims, func(c *claim) bool { return c.clock < far }))
}

// endsPinned reports whether f's count must have kept all of it until the audit.
func (k *checker) endsPinned(f *finding) bool {
	if !k.totalled || k.totalMayHaveReached(f) {
		return f.pinned
	}
	keepCount := k.policies[0].Policy.KeepCount
	return keepCount > 0 && f.solidOrigins() >= keepCount
}

// spendsForGood reports whether c has a key, and every node held it and a lasting retraction of it before it could go.
func (v view) spendsForGood(c *claim) bool {
	return c.request.Key != "" && len(c.voids) == 0 && slices.ContainsFunc(c.surelyBy, func(r *claim) bool {
		return max(c.everywhere, r.everywhere) < c.expires && v.mustBeValid(r)
	})
}

// names returns those that c spends if it is withdrawn.
func (c *claim) names() []string {
	return slices.DeleteFunc([]string{c.request.Key, c.request.Run, c.request.Report}, func(name string) bool { return name == "" })
}

// namesUsedBy reports whether each name of c is also that of an earlier statement of its origin which passes a test.
func (c *claim) namesUsedBy(test func(*claim) bool) bool {
	left := c.names()
	for _, e := range c.finding.claims {
		if e.agent == c.agent && byID(e, c) < 0 && test(e) {
			left = slices.DeleteFunc(left, func(name string) bool { return slices.Contains(e.names(), name) })
		}
	}
	return len(left) == 0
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
