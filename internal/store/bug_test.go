package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query/explain"
)

// checkBug checks what an explanation says of a finding's group, of its resolve, and of what is about it.
func (w *world) checkBug(s *Store, o *oracle, f *expectedFinding, e *explain.Explanation) {
	w.equal("only a group has joined witnesses", e.Joined != nil, f.group != nil)
	bug := f
	if f.group != nil {
		bug = f.group
		var witnesses []Witness
		for _, c := range e.Joined.Testimony {
			witnesses = append(witnesses, Witness{Origin: c.Agent, ID: c.ID})
		}
		w.checkWitnesses(witnesses, bug.standing)
		if own := e.Joined.OwnEvidence; own != nil {
			w.equal("a group's own evidence", *own, o.ownEvidence(bug.statements, bug.standing))
		}
		said := map[string]bool{}
		for _, m := range bug.statements {
			said[m.by.Origin] = true
		}
		w.equal("all who said it count, or are said not to", len(witnesses)+len(e.Joined.Uncounted), len(said))
	}
	if w.equal("only what is resolved has a resolve", e.Resolve != nil, bug.ResolvedBy != ""); e.Resolve != nil {
		w.equal("the resolve", []any{e.Resolve.Agent, e.Resolve.At}, []any{bug.ResolvedBy, bug.ResolvedAt})
	}

	var about []*made
	for _, m := range o.claims {
		if slices.ContainsFunc(bug.members, func(member *made) bool { return slices.Contains(m.About, member.id) }) {
			about = append(about, m)
		}
	}
	w.checkList(s, ClaimQuery{About: new(f.ID.AsAbout())}, about)
	for _, m := range about {
		other := o.findings[m.Finding()]
		lists := slices.Concat(e.Concerning, e.Rivals, e.JoinedRivals, e.Members, []Finding{e.Finding})
		if other.standing[m] && !e.ConcerningPartial && !slices.ContainsFunc(lists, func(f Finding) bool { return f.ID == other.ID }) {
			w.t.Fatalf("the explanation of %s lacks %s, which is about it", f.ID, other.ID)
		}
	}
}

func TestAGrowingGroupsEvidenceIsComparedAnew(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := w.open(disktest.New())
	for by := range 8 {
		w.link(by, "a", "b")
	}
	give := func(by int, subject, uri string) *made {
		return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "reported", Evidence: []claim.Evidence{{URI: uri}}})
	}
	for i := range 300 { // so that the node keeps what it has worked out
		give(0, "a", fmt.Sprint("log://", i))
	}
	expect := func(own, shared int) {
		t.Helper()
		ingest(t, s, w.claims...)
		e, err := s.ExplainFinding(t.Context(), claim.FindingOf("a", "reported", ""), 1000)
		must(t, err)
		w.equal("own and shared evidence", []int{*e.Joined.OwnEvidence, len(e.Joined.Shared)}, []int{own, shared})
	}
	repeated := give(1, "b", "log://7")
	expect(1, 1)
	give(2, "b", "log://new")
	expect(2, 1)
	w.retract(1, repeated)
	expect(2, 0)
}

func TestWhatIsAboutALateClaimOfABusyFindingIsListedOrOwnedUpTo(t *testing.T) {
	w := newWorld(t, 1, 3)
	var last *made
	for range 200 {
		last = w.observe(0, "bug")
	}
	patch := func(subject string, about claim.ID) *made {
		return w.make(w.enrolments[2], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "fixes-it", About: []claim.ID{about}})
	}
	all := []*made{patch("by finding", last.Finding().AsAbout()), patch("by witness", w.observe(1, "bug").id), patch("by a late claim", last.id)}
	s := w.open(disktest.New())
	ingest(t, s, w.claims...)
	e, err := s.ExplainFinding(t.Context(), last.Finding(), 1000)
	must(t, err)
	w.equal("concerning", []any{len(e.Concerning), e.ConcerningPartial}, []any{2, true})
	w.checkList(s, ClaimQuery{About: new(last.Finding().AsAbout())}, all)
}
