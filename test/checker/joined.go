package checker

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// A link holds while it has standing claims from two nodes: the workload has no curator, and moves no agent. A finding's joined
// numbers are those of one finding with all the claims that make its statement of any subject which holding links reach.

func (f *finding) isLink() bool { return f.sameAs != "" }

func onTwoNodes(claims []*claim) bool {
	return slices.ContainsFunc(claims, func(c *claim) bool { return c.node != claims[0].node })
}

func (v view) mustJoin(link *finding) bool { return onTwoNodes(v.standing(link).must) }
func (v view) mayJoin(link *finding) bool  { return onTwoNodes(v.standing(link).may) }

// members returns f, and the findings that it is joined with if some links hold.
func (m *model) members(f *finding, holds func(link *finding) bool) []*finding {
	members, subjects := []*finding{f}, []string{f.subject}
	for i := 0; i < len(subjects) && !f.isLink(); i++ {
		for _, link := range m.links[subjects[i]] {
			for _, end := range []string{link.subject, link.sameAs} {
				if slices.Contains(subjects, end) || !holds(link) {
					continue
				}
				subjects = append(subjects, end)
				if other := m.findings[statementOf(end, "", f.verdict, f.body)]; other != nil {
					members = append(members, other)
				}
			}
		}
	}
	return members
}

func asOne(members []*finding) *finding {
	if len(members) == 1 {
		return members[0]
	}
	one := &finding{statement: members[0].statement}
	for _, f := range members {
		one.claims = append(one.claims, f.claims...)
	}
	slices.SortFunc(one.claims, byID)
	return one
}

// joined turns a number of a finding into that of its group. A further member can lower it, so it tries each choice of those in doubt.
func joined(number func(view, *finding) span) func(view, *finding) span {
	return func(v view, f *finding) span {
		sure := v.members(f, v.mustJoin)
		choices := [][]*finding{sure}
		for _, other := range v.members(f, v.mayJoin) {
			for i, n := 0, len(choices); i < n && !slices.Contains(sure, other); i++ {
				choices = append(choices, append(slices.Clip(choices[i]), other))
			}
		}
		all := number(v, asOne(sure))
		for _, members := range choices[1:] {
			all = all.or(number(v, asOne(members)))
		}
		return all
	}
}

// judgeJoined judges a finding's joined numbers, which an earlier release does not give, and whether a link holds.
func (k *checker) judgeJoined(v view, f *finding, shown httpapi.Finding) {
	if shown.JoinedCount == nil {
		return
	}
	k.judgeNumber(v, f, "joined count", *shown.JoinedCount, joined(view.countOf))
	k.judgeNumber(v, f, "joined open count", shown.JoinedOpenCount, joined(view.openCountOf))
	if *shown.JoinedCount > shown.Count {
		k.count("joined")
	}
	fits := func(v view) bool { return shown.Holds && v.mayJoin(f) || !shown.Holds && !v.mustJoin(f) }
	if f.isLink() && !fits(v) {
		k.fail(v.blame(Counts, fits), v.Event, "link %v has holds %v", f.statement, shown.Holds)
	}
}

// endsLeading reports whether f is the oldest of its group at the audit.
func (k *checker) endsLeading(f *finding) bool {
	born := func(f *finding) history.Time {
		if i := slices.IndexFunc(f.claims, func(c *claim) bool { return c.held() && c.states() }); i >= 0 {
			return f.claims[i].clock
		}
		return never
	}
	id := func(f *finding) string { return *cmp.Or(f.id.Load(), new(string)) }
	return f == slices.MinFunc(k.members(f, k.final().mustJoin), func(a, b *finding) int {
		return cmp.Or(cmp.Compare(born(a), born(b)), cmp.Compare(id(a), id(b)))
	})
}

// joinedAtTheEnd is the count by which f ends in a joined list or watch.
func (k *checker) joinedAtTheEnd(v view, f *finding) span {
	if !k.endsLeading(f) {
		return span{}
	}
	return joined(view.countOf)(v, f)
}

func (s span) or(other span) span { return span{min(s.least, other.least), max(s.most, other.most)} }
