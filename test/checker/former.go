package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Below the counting level, a conclusion needs only a root that is not withdrawn in each finding that its roots are in.
// A run or a report is as late as the least time of such a root beneath a live claim of the finding.

// rules is a set of the rules by which a node may count.
type rules uint8

const (
	formerRules rules = 1 << iota
	presentRules
	eitherRules = formerRules | presentRules
)

func isBelowCountingLevel(e *history.Event) bool {
	return e != nil && slices.ContainsFunc(e.Statuses, func(s httpapi.Status) bool { return 0 < s.FeatureLevel && s.FeatureLevel < httpapi.CountingLevel })
}

// possibleRules is eitherRules only while the record that finalized the lab is spreading.
func (v view) possibleRules() rules {
	switch {
	case v.assumed != 0:
		return v.assumed
	case !isBelowCountingLevel(v.began):
		return presentRules
	case isBelowCountingLevel(v.agreement) || v.finalized == nil || !v.mayKnow(v.finalized):
		return formerRules
	case v.mustKnow(v.finalized):
		return presentRules
	}
	return eitherRules
}

func (v view) under(assumed rules) view {
	v.assumed = assumed
	return v
}

func (s span) or(other span) span { return span{min(s.least, other.least), max(s.most, other.most)} }

// standingUnderEither gives only what stands, and the count.
func (v view) standingUnderEither(f *finding) standing {
	a, b := v.under(formerRules).standing(f), v.under(presentRules).standing(f)
	return standing{
		must:  where(a.must, func(c *claim) bool { return slices.Contains(b.must, c) }),
		may:   where(f.claims, func(c *claim) bool { return slices.Contains(a.may, c) || slices.Contains(b.may, c) }),
		count: a.count.or(b.count),
	}
}

// hasRoots reports whether c has a root that passes a test in each finding that its roots are in.
func (c *claim) hasRoots(passes func(root *claim) bool) bool {
	return covers(where(c.roots, passes), c.roots)
}

func (v view) mustBeFounded(c *claim, passes func(*claim) bool) bool {
	r := v.possibleRules()
	return (r == presentRules || c.hasRoots(passes)) && (r == formerRules || c.isFounded(passes))
}

func (v view) mayBeFounded(c *claim, passes func(*claim) bool) bool {
	r := v.possibleRules()
	return r != presentRules && c.hasRoots(passes) || r != formerRules && c.isFounded(passes)
}

// firstReports returns the time of each run's first valid root beneath the claims.
func firstReports(claims []*claim, valid func(*claim) bool, tied ties) map[string]history.Time {
	first := map[string]history.Time{}
	for _, c := range claims {
		for _, root := range where(c.roots, valid) {
			for _, name := range tied.used(root) {
				if at, met := first[name]; !met || root.codeTime() < at {
					first[name] = root.codeTime()
				}
			}
		}
	}
	return first
}

// laterThan returns the claims that have a valid root later than a time.
func laterThan(resolved history.Time, claims []*claim, valid func(*claim) bool, first map[string]history.Time) []*claim {
	return where(claims, func(c *claim) bool {
		return slices.ContainsFunc(c.roots, func(root *claim) bool {
			isNew := func(name string) bool {
				at, met := first[name]
				return !met || at > resolved
			}
			lead, _ := root.leadAndTied()
			return valid(root) && root.codeTime() > resolved && (isNew(lead) || root.request.Report != "" && isNew(root.request.Report))
		})
	})
}

func (v view) formerlyOpenSince(f *finding, s standing, resolved history.Time) span {
	acts := v.actsOf(f)
	return span{
		signers(laterThan(resolved, s.must, v.mustBeValid, firstReports(where(f.claims, v.mayBeLive), v.mayBeValid, acts.may))),
		signers(laterThan(resolved, s.may, v.mayBeValid, firstReports(where(f.claims, v.mustBeLive), v.mustBeValid, acts.must))),
	}
}
