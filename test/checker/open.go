package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// A finding's open count is the origins with a standing claim that is later than its latest resolve. A claim is as late as
// its newest root that is not withdrawn, and a root with a run as late as the first such root beneath a live claim of the finding.
// With a report, it is as late as the later of the first with its act and the first with its report.

// unresolved is the time of no resolve. It is what parseTime gives for none, and before any claim.
const unresolved = history.Time(-1)

// tested returns the time by which an observation is late: that of its code, or else its own.
func (c *claim) tested() history.Time {
	if c.request.BuiltAt != "" {
		return parseTime(c.request.BuiltAt)
	}
	return c.at
}

// resolves reports whether c is a resolve with a parent that it may have.
func (c *claim) resolves() bool {
	return c.request.Kind == httpapi.Resolve && !c.unfounded && c.parents[0].states()
}

// latestResolves returns the resolves that can be f's latest, and the time of the latest that has to count.
func (v view) latestResolves(f *finding) (possible []*claim, sure history.Time) {
	possible, sure = where(f.claims, func(c *claim) bool { return c.resolves() && v.mayHold(c) && v.mayBeValid(c) }), unresolved
	for _, c := range possible {
		if v.mustReflect(c) && v.mustBeValid(c) {
			sure = max(sure, c.at)
		}
	}
	return where(possible, func(c *claim) bool { return c.at >= sure }), sure
}

// firstReports returns the time of each run's first valid root beneath the claims.
func firstReports(claims []*claim, valid func(*claim) bool, tied ties) map[string]history.Time {
	first := map[string]history.Time{}
	for _, c := range claims {
		for _, root := range where(c.roots, valid) {
			for _, name := range tied.used(root) {
				if at, met := first[name]; !met || root.tested() < at {
					first[name] = root.tested()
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
			return valid(root) && root.tested() > resolved && (isNew(lead) || root.request.Report != "" && isNew(root.request.Report))
		})
	})
}

// openSince is f's open count, if its latest resolve is of the given time.
func (v view) openSince(f *finding, resolved history.Time) span {
	s := v.standing(f)
	if resolved == unresolved {
		return s.count
	}
	acts := v.actsOf(f)
	return span{
		signers(laterThan(resolved, s.must, v.mustBeValid, firstReports(where(f.claims, v.mayBeLive), v.mayBeValid, acts.may))),
		signers(laterThan(resolved, s.may, v.mayBeValid, firstReports(where(f.claims, v.mustBeLive), v.mustBeValid, acts.must))),
	}
}

// openCountOf is f's open count, whichever resolve is its latest.
func (v view) openCountOf(f *finding) span {
	possible, earliest := v.latestResolves(f)
	latest := earliest
	for _, c := range possible {
		latest = max(latest, c.at)
	}
	return span{v.openSince(f, latest).least, v.openSince(f, earliest).most}
}

// judgeOpen judges a finding's latest resolve, and its open count as of that one.
func (k *checker) judgeOpen(v view, f *finding, shown httpapi.Finding) {
	resolved := parseTime(shown.ResolvedAt)
	fits := func(v view) bool {
		possible, sure := v.latestResolves(f)
		return resolved == unresolved && sure == unresolved && shown.ResolvedBy == "" ||
			slices.ContainsFunc(possible, func(c *claim) bool { return c.at == resolved && c.agent == shown.ResolvedBy })
	}
	switch {
	case !fits(v):
		_, sure := v.latestResolves(f)
		k.fail(v.blame(Counts, fits), v.Event, "finding %v is resolved at %q by %q, and has to be as of %v", f.statement, shown.ResolvedAt, shown.ResolvedBy, sure)
	case shown.OpenCount == nil:
		if resolved != unresolved {
			k.fail(Counts, v.Event, "finding %v is resolved, and has no open count", f.statement)
		}
	case *shown.OpenCount > shown.Count, resolved == unresolved && *shown.OpenCount != shown.Count:
		k.fail(Counts, v.Event, "finding %v has count %d and open count %d, resolved at %q", f.statement, shown.Count, *shown.OpenCount, shown.ResolvedAt)
	case resolved != unresolved:
		k.judgeNumber(v, f, "open count", *shown.OpenCount, func(v view, f *finding) span { return v.openSince(f, resolved) })
		if *shown.OpenCount > 0 {
			k.count("found again")
		}
	}
}
