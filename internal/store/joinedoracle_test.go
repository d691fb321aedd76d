package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// withLinks gives a world a curator, and has it grow links among a few subjects.
func (w *world) withLinks() *world {
	w.older, w.links, w.enrolments[1].Curator = false, true, true
	return w
}

// relink moves most statements to a few subjects, and makes some observations into links between near ones, which form circles.
func (w *world) relink(c *claim.Claim) {
	subjects := []string{"a", "ab", "s1", "ab/c", "é", "s2", "Ab", "s3", "s4", "s5"}
	i := w.rng.IntN(len(subjects))
	if w.rng.IntN(6) > 0 {
		c.Subject = subjects[i]
	}
	if c.Kind == claim.Observe && w.rng.IntN(5) == 0 {
		c.Subject, c.SameAs, c.Verdict = subjects[i], subjects[(i+pick(w.rng, 1, 9, 1, 9, 2))%len(subjects)], ""
	}
}

// someLink returns an observation of a link, or else another claim.
func (w *world) someLink(otherwise *made) *made {
	return pick(w.rng, append(slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return m.SameAs == "" }), otherwise)...)
}

// join fills in which links hold, and each finding's group.
func (o *oracle) join() {
	group := map[string]string{} // a subject's is named by one of them
	for _, f := range o.findings {
		f.Holds = f.SameAs != "" && (f.Nodes > 1 || len(only(f.standing, func(m *made) bool { return m.by.Curator })) > 0)
		if !f.Holds {
			continue
		}
		from, to := cmp.Or(group[f.Subject], f.Subject), cmp.Or(group[f.SameAs], f.SameAs)
		group[f.Subject], group[f.SameAs] = from, to
		for subject := range group {
			if group[subject] == from {
				group[subject] = to
			}
		}
	}
	joined := map[string][]*expectedFinding{}
	for _, f := range o.findings {
		if name := group[f.Subject]; name != "" && f.SameAs == "" {
			key := fmt.Sprint(claim.FindingOf(name, f.Verdict, f.statements[0].Body))
			joined[key] = append(joined[key], f)
		}
	}
	for _, findings := range joined {
		if len(findings) > 1 {
			o.evaluateAsOne(findings)
		}
	}
}

func (o *oracle) evaluateAsOne(findings []*expectedFinding) {
	born := func(f *expectedFinding) uint64 { return slices.MinFunc(f.statements, byClaimID).id.Clock() }
	slices.SortFunc(findings, func(a, b *expectedFinding) int {
		return cmp.Or(cmp.Compare(born(a), born(b)), bytes.Compare(a.ID[:], b.ID[:]))
	})
	all, g := &expectedFinding{standing: claimSet{}}, new(query.Group)
	for _, f := range findings {
		all.members, all.statements = append(all.members, f.members...), append(all.statements, f.statements...)
		f.Group, f.group, g.Members = g, all, append(g.Members, f.ID)
	}
	apart := *o
	apart.judged = maps.Clone(o.judged)
	apart.count(all)
	g.Numbers, g.Claims = all.Finding, len(all.members)
	g.Numbers.CitedWithdrawn = 0
}

// listed reports whether a list has a finding.
func (o *oracle) listed(f *expectedFinding, q FindingQuery) bool {
	if f.SameAs != "" {
		if q.Subject == f.SameAs {
			q.Subject = ""
		}
		return q.Links && f.matches(q)
	} else if !q.Joined || f.Group == nil {
		return f.matches(q)
	}
	words := FindingQuery{Subject: q.Subject, Prefix: q.Prefix, Verdict: q.Verdict, Search: q.Search}
	first := slices.IndexFunc(f.Group.Members, func(id claim.FindingID) bool { return o.findings[id].matches(words) })
	joined := *f
	joined.Finding = f.Group.Numbers
	joined.ID, joined.Subject, joined.Verdict = f.ID, f.Subject, f.Verdict
	return joined.matches(q) && f.Group.Members[first] == f.ID
}
