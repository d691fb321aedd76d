package checker

import (
	"cmp"
	"maps"
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// judgeSubject judges the list of one subject's findings.
func (k *checker) judgeSubject(v view) {
	shown := map[statement]bool{}
	for _, f := range v.Findings {
		s := statementOf(f.Subject, f.SameAs, f.Verdict, f.Body)
		if shown[s] || f.Subject != v.Subject || f.SameAs != "" {
			k.fail(Interface, v.Event, "the list for %q has %v twice or wrongly", v.Subject, s)
		}
		shown[s] = true
		k.judgeFinding(v, f)
	}
	for _, f := range k.bySubject[v.Subject] {
		mayLack := func(v view) bool { return !slices.ContainsFunc(f.claims, v.mustReflect) }
		if !shown[f.statement] && !mayLack(v) {
			k.fail(v.blame(CatchesUp, mayLack), v.Event, "finding %v is left out", f.statement)
		}
	}
}

func (k *checker) judgeFinding(v view, shown httpapi.Finding) {
	f := k.findings[statementOf(shown.Subject, shown.SameAs, shown.Verdict, shown.Body)]
	if f == nil {
		if !k.Others {
			k.fail(Counts, v.Event, "shows a finding that nobody stated: %s", asJSON(shown))
		}
		return
	}
	v.memo = newMemo()
	k.judgeFindingID(v, f, shown.ID)
	k.judgeNumber(v, f, "count", shown.Count, view.countOf)
	k.judgeNumber(v, f, "cited", shown.Cited, view.cited)
	k.judgeNumber(v, f, "claims", shown.Claims, view.claimsIn)
	k.judgeOpen(v, f, shown)
	k.judgeJoined(v, f, shown)
	k.judgeEqual(v, f, shown)
	v.notePinned(f, shown.Count)
	standing := v.standing(f).may
	if v.Final {
		k.judgeSpread(v, f, shown, standing)
	}
	switch v.Op {
	case history.Finding:
		k.judgeWitnesses(v, shown.Witnesses, shown.Count, standing)
	case history.AllFindings:
		f.listed.Add(1)
	case history.AllJoined:
		f.listedJoined.Add(1)
	case history.AllOpen:
		f.listedOpen.Add(1)
	}
}

func (v view) countOf(f *finding) span { return v.standing(f).count }

// judgeNumber blames a number that is too low, before the audit, on a node
// that answered from less than it had to hold.
func (k *checker) judgeNumber(v view, f *finding, name string, got int, right func(view, *finding) span) {
	want := right(v, f)
	if want.has(got) {
		return
	}
	promise := Counts
	if got < want.least && !v.Final {
		promise = CatchesUp
	}
	promise = v.blame(promise, func(v view) bool { return right(v, f).has(got) })
	k.fail(promise, v.Event, "finding %v has %s %d, and a walk gives %v", f.statement, name, got, want)
}

// judgeSpread judges where and when a finding's standing claims were signed.
func (k *checker) judgeSpread(v view, f *finding, shown httpapi.Finding, standing []*claim) {
	nodes := map[string]string{} // of each origin's first
	first, last := parseTime(""), parseTime("")
	for i, c := range standing {
		nodes[c.agent], last = cmp.Or(nodes[c.agent], c.node), max(last, c.at)
		if i == 0 || c.at < first {
			first = c.at
		}
	}
	if want := len(distinct(slices.Collect(maps.Values(nodes)))); shown.Nodes != want || parseTime(shown.FirstAt) != first || parseTime(shown.LastAt) != last {
		k.fail(Counts, v.Event, "finding %v is %s, and a walk gives %d nodes from %v to %v", f.statement, asJSON(shown), want, first, last)
	}
}

// judgeFindingID wants one id for each statement and one statement for each id, on all nodes.
func (k *checker) judgeFindingID(v view, f *finding, id string) {
	if f.id.CompareAndSwap(nil, &id) {
		if other, taken := k.findingByID.LoadOrStore(history.ShortID(id), f); taken || id == "" {
			k.fail(Counts, v.Event, "findings %v and %v share the id %q", f.statement, other.(*finding).statement, id)
		}
	}
	if first := *f.id.Load(); first != id {
		k.fail(Counts, v.Event, "finding %v has the ids %q and %q", f.statement, first, id)
	}
}
