package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// judgeSubject judges the list of one subject's findings.
func (k *checker) judgeSubject(v view) {
	shown := map[statement]bool{}
	for _, f := range v.Findings {
		s := statementOf(f.Subject, f.Verdict, f.Body)
		if shown[s] || f.Subject != v.Subject {
			k.fail(Interface, v.Event, "the list for %q has %v twice or wrongly", v.Subject, s)
		}
		shown[s] = true
		k.judgeFinding(v, f)
	}
	for _, f := range k.bySubject[v.Subject] {
		if !shown[f.statement] && slices.ContainsFunc(f.claims, v.mustHold) {
			k.fail(CatchesUp, v.Event, "finding %v is left out", f.statement)
		}
	}
}

func (k *checker) judgeFinding(v view, shown httpapi.Finding) {
	f := k.findings[statementOf(shown.Subject, shown.Verdict, shown.Body)]
	if f == nil {
		if !k.Others {
			k.fail(Counts, v.Event, "shows a finding that nobody stated: %s", asJSON(shown))
		}
		return
	}
	k.judgeFindingID(v, f, shown.ID)
	least, most := where(f.claims, v.mustHold), where(f.claims, v.mayHold)
	k.judgeNumber(v, f, "count", shown.Count, v.origins(least, most))
	k.judgeNumber(v, f, "cited", shown.Cited, v.origins(beneath(least...), beneath(most...)))
	k.judgeNumber(v, f, "claims", shown.Claims, span{max(1, len(least)), len(most)})
	switch v.Op {
	case history.Finding:
		k.judgeWitnesses(v, shown.Witnesses, shown.Count, observations(most))
	case history.AllFindings:
		f.listed.Add(1)
	}
}

// judgeNumber blames a number that is too low, before the audit, on a node
// that answered from less than it had to hold.
func (k *checker) judgeNumber(v view, f *finding, name string, got int, want span) {
	if want.has(got) {
		return
	}
	promise := Counts
	if got < want.least && !v.Final {
		promise = CatchesUp
	}
	k.fail(promise, v.Event, "finding %v has %s %d, and a walk gives %v", f.statement, name, got, want)
}

// judgeFindingID wants one id for each statement and one statement for each id, on all nodes.
func (k *checker) judgeFindingID(v view, f *finding, id string) {
	if f.id.CompareAndSwap(nil, &id) {
		if other, taken := k.findingByID.LoadOrStore(id, f); taken || id == "" {
			k.fail(Counts, v.Event, "findings %v and %v share the id %q", f.statement, other.(*finding).statement, id)
		}
	}
	if first := *f.id.Load(); first != id {
		k.fail(Counts, v.Event, "finding %v has the ids %q and %q", f.statement, first, id)
	}
}
