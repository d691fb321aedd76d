package checker

import (
	"cmp"
	"slices"
)

// A report belongs to the act of its run, if the first of the finding's claims to have its name has it as a report. Retracted
// claims take part, and voided or revoked ones do not. The workload gives each report to one run only, which is no report itself.
// Where a key is the report, the two swap parts, and both must be unused.

// ties has the run of each report that belongs to the act of that.
type ties map[string]string

// acts is the ties of a finding that have to hold, and those that can.
type acts struct{ must, may ties }

// leadAndTied returns the name that begins a root's act, and the one that it ties to that, if any.
func (c *claim) leadAndTied() (lead, tied string) {
	if r := c.request; r.Report != "" && r.Key == r.Report {
		return r.Report, r.Run
	}
	return c.request.Run, c.request.Report
}

// needs returns the names that must be unused for a root to be fresh.
func (t ties) needs(root *claim) []string {
	lead, _ := root.leadAndTied()
	var names []string
	for _, name := range [...]string{lead, root.request.Run, t[root.request.Run]} {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// used returns the names that a root uses.
func (t ties) used(root *claim) []string {
	if root.request.Report == "" {
		return t.needs(root)
	}
	return append(t.needs(root), root.request.Report)
}

// byDigests is the order in which a conclusion has its roots' names.
func byDigests(a, b *claim) int {
	return cmp.Or(cmp.Compare(digestOf(a.request.Run), digestOf(b.request.Run)), cmp.Compare(digestOf(a.request.Report), digestOf(b.request.Report)))
}

func (v view) actsOf(f *finding) acts {
	a, decided, untied := acts{ties{}, ties{}}, map[string]bool{}, map[string]bool{}
	may := func(c *claim) bool { return v.mayCount(c.agent) && !v.mustBeVoided(c) }
	must := func(c *claim) bool { return v.mustCount(c.agent) && !v.mayBeVoided(c) }
	for _, c := range f.claims {
		if len(c.runs) == 0 || len(c.runs) > maxRuns || !v.mayHold(c) || !may(c) {
			continue
		}
		for _, root := range slices.SortedFunc(slices.Values(where(c.roots, may)), byDigests) {
			lead, tied := root.leadAndTied()
			if !decided[lead] {
				untied[lead] = true
			}
			if tied != "" && !decided[tied] {
				a.may[tied] = lead
			}
			if v.mustReflect(c) && must(c) && must(root) {
				decided[root.request.Run], decided[root.request.Report] = true, true
			}
		}
	}
	for report, run := range a.may {
		if decided[report] && !untied[report] {
			a.must[report] = run
		}
	}
	return a
}
