package checker

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// A finding that a far horizon has reached is not pinned, and its count can fall. But no drop raises one, and none
// takes a count or an open count below the policy's witnesses while the finding has a young claim.
// The other findings are held, throughout, to the rules of a policy with no total.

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

// totalMayHaveReached reports whether a far horizon can have passed any claim of f. A later policy may take one back before it is seen.
func (m *model) totalMayHaveReached(f *finding) bool {
	if !m.totalled {
		return false
	}
	oldest := slices.MinFunc(f.claims, func(a, b *claim) int { return cmp.Compare(a.clock, b.clock) }).clock
	return oldest < m.furthest || slices.ContainsFunc(m.policies[:len(m.policies)-1], func(e *history.Event) bool {
		return e.Policy.Total != 0 && m.passedUnder(e, oldest) < cmp.Or(e.Before, never)
	})
}

// judgeFarHorizon wants a far horizon to leave about a total: in the claims after it, and the older ones that the lab still held
// when it chose. Those are taken to be the ones that it ends with, and any that may have come late. A quarter is allowed for that guess.
func (k *checker) judgeFarHorizon(horizon history.Time) {
	far, left := parseTime(k.agreement.Statuses[0].FarHorizon), 0
	for _, c := range k.claims {
		if !c.unfounded && (len(c.acks) > 0 || c.unknown) && (c.clock >= far || c.held() || c.everywhere >= c.expires) {
			left++
		}
	}
	allows := func(e *history.Event) bool { return e.Policy.Total != 0 && 4*left >= 3*e.Policy.Total }
	if far > horizon || far > 0 && !slices.ContainsFunc(k.policies, allows) {
		k.fail(Keeps, nil, "the far horizon is %v and leaves %d claims, which no policy allows", far, left)
	} else if far > 0 {
		k.report.Calls["claims within the total"] = left
	}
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

// namesUsedBy reports whether each name of c is also that of an earlier statement of its enrolment which passes a test.
// Another enrolment's would not do, since that can be revoked alone.
func (m *model) namesUsedBy(c *claim, test func(*claim) bool) bool {
	left := c.names()
	for _, e := range c.finding.claims {
		if m.sameEnrolment(e, c) && byID(e, c) < 0 && test(e) {
			left = slices.DeleteFunc(left, func(name string) bool { return slices.Contains(e.names(), name) })
		}
	}
	return len(left) == 0
}

func (m *model) sameEnrolment(a, b *claim) bool {
	return a.agent == b.agent && !slices.ContainsFunc(m.rekeyed[a.node], func(e *history.Event) bool { return a.sent < e.Start != (b.sent < e.Start) })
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
