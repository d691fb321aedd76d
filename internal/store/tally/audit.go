package tally

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Audit checks what is noted of each claim against its parents, and against the
// step before it in its finding. By induction, that checks it against all of them.
type Audit struct {
	of                           *Writer
	problem                      func(id *claim.ID, problem string)
	claims, findings, inFindings atomic.Uint64
	rowCaches                    sync.Pool
}

// Audit starts an audit of an index that does not change. It tells problem of each
// that it finds, with the claim concerned or nil, on any goroutine.
func (w *Writer) Audit(problem func(id *claim.ID, problem string)) *Audit {
	return &Audit{of: w, problem: problem, rowCaches: sync.Pool{New: func() any { return new(rowCache) }}}
}

// Auditor checks some of the claims, on one goroutine.
type Auditor struct {
	*Audit
	w      *Writer         // it only reads
	id     claim.ID        // of the claim in hand
	stated claim.FindingID // by it, if it states one
	// lastHead is of the finding before afterHead.
	lastHead  Head
	afterHead uint64
}

// Among calls fn with an Auditor for the claims of [from, to), which reads the index's last snapshot.
func (a *Audit) Among(p Pinned, from, to uint64, fn func(*Auditor) error) error {
	w := &Writer{Index: Read(p), signers: signerTable{Signing: p.State.Signing}}
	w.cachedRows = a.rowCaches.Get().(*rowCache)
	defer a.rowCaches.Put(w.cachedRows)
	if err := w.scanRows(from, to, w.cachedRows.put); err != nil {
		return err
	}
	return fn(&Auditor{Audit: a, w: w})
}

func (a *Auditor) head(finding uint64) (Head, error) {
	if a.afterHead != finding+1 {
		head, err := a.w.Head(finding)
		if err != nil {
			return head, err
		}
		a.lastHead, a.afterHead = head, finding+1
	}
	return a.lastHead, nil
}

func (a *Auditor) expect(ok bool, problem string) {
	if !ok {
		a.problem(&a.id, problem)
	}
}

// Claim checks the next claim, given its parents' seqs.
func (a *Auditor) Claim(seq uint64, h *ledger.Held, parentSeqs []uint64) error {
	a.id = h.ID
	a.claims.Add(1)
	r, err := a.w.Row(seq)
	parents := make([]Row, len(parentSeqs))
	for i := 0; i < len(parents) && err == nil; i++ {
		parents[i], err = a.w.Row(parentSeqs[i])
	}
	if err != nil {
		return err
	}
	noted, err := a.w.Parents(nil, seq)
	a.expect(slices.Equal(noted, parentSeqs) || err != nil, "its note names other parents")
	if err != nil {
		return err
	}
	signer, numbered := a.of.signers.numbers[h.Enrolment]
	a.expect(numbered && r.Signer == signer && r.At == h.At && r.Kind == h.Kind, "its row is not its own")
	a.expect(r.Kind == claim.Derive || r.Role == roleOf(&h.Claim, parents), "it has the wrong role")
	for _, check := range []func(*Row, *ledger.Held, []Row) error{a.checkSummary, a.checkRun, a.checkPlace, a.checkStep} {
		if err := check(&r, h, parents); err != nil {
			return err
		}
	}
	if !r.States() {
		return nil
	}
	head, err := a.head(r.Finding)
	if err != nil || head.Representative != seq {
		return err
	}
	eldest, err := a.checkFinding(r.Finding, head)
	if err != nil {
		return err
	}
	return cmp.Or(a.checkCoveringEntries(r.Finding, head, h), a.checkSortKey(r.Finding, head, eldest), a.checkRuns(r.Finding, head))
}

// checkRuns checks that no two enrolments share a run in a finding whose sum says so.
func (a *Auditor) checkRuns(finding uint64, head Head) (err error) {
	if head.Thinned() || head.LastStep == finding {
		return nil
	}
	last, err := a.w.Step(head.LastStep)
	if err != nil || last.Shared {
		return err
	}
	users, room := map[string]uint32{}, new(RunText)
	listErr := a.w.EachStep(finding, &head, last, int(last.Steps), func(s *Step) bool {
		if s.Role == counting.Own && s.Text != 0 {
			var text []byte
			text, err = a.w.Run(s.Text, room)
			user, used := users[string(text)]
			a.expect(!used || user == s.Enrolment || err != nil, "its finding's sum hides a shared run")
			users[string(text)] = s.Enrolment
		}
		return err == nil
	})
	return cmp.Or(err, listErr)
}

// checkSortKey holds a finding's sort key against the clock of its eldest claim and the table of sort keys.
func (a *Auditor) checkSortKey(finding uint64, head Head, eldest uint64) error {
	clock, err := a.w.SortClockAt(finding, &head, math.MaxUint64)
	want := SortKey{eldest, keptOf(StartOf(&a.stated)), finding}
	_, listed, getErr := a.w.sortKeys.Get(want.appendKey(nil), nil)
	err = cmp.Or(err, getErr)
	a.expect(listed && clock == want.Clock && cmp.Or(head.Start, want.Start) == want.Start || err != nil, "its finding is not listed by its oldest claim")
	return err
}

// checkCoveringEntries holds a finding's covering entries against its head, its steps and a claim that states it.
func (a *Auditor) checkCoveringEntries(finding uint64, head Head, representative *ledger.Held) error {
	var coveringEntry CoveringEntry
	subject, _ := representative.Pair()
	err := a.w.EachCoveringEntry(Filed(subject), finding, 1, nil, func(c *CoveringEntry) bool { coveringEntry = *c; return false })
	if err != nil {
		return err
	}
	spoken := coveringEntry.Verdict == "" || coveringEntry.Subject == representative.Subject && coveringEntry.Verdict == representative.Verdict
	a.expect(coveringEntry.Finding == finding && spoken && coveringEntry.Tag == TagOf(representative.Verdict), "its finding is not filed under its subject")
	if head.Thinned() {
		a.expect(!coveringEntry.Whole, "its finding's cards hide that it has lost claims")
		return nil
	}
	head.Last, head.Eldest, head.Start, head.Keyed, head.Methods = finding, Eldest{}, 0, 0, 0
	if head.Claims == 1 {
		head.Topic = coveringEntry.Head.Topic
	}
	a.expect(coveringEntry.Head == head && coveringEntry.Whole, "its finding's cards differ from its head")
	listErr := a.w.EachStep(finding, &coveringEntry.Head, coveringEntry.Step, int(coveringEntry.Step.Steps), func(s *Step) bool {
		var kept Step
		kept, err = a.w.Step(s.Seq)
		if s.names != (Names{}) && err == nil {
			var names Names
			names, err = a.w.NamesOf(&kept)
			a.expect(names == s.names || err != nil, "its finding's cards have other names than its steps")
		}
		kept.topic, kept.names = s.topic, s.names
		if s.Cited.Size == 0 && s.Seq != head.LastStep {
			kept.Previous, kept.Sum = 0, Sum{Steps: kept.Steps}
		}
		a.expect(kept == *s || err != nil, "its finding's cards differ from its steps")
		return err == nil
	})
	return cmp.Or(err, listErr)
}

func (a *Auditor) checkSummary(r *Row, _ *ledger.Held, parents []Row) error {
	if len(parents) == 0 {
		a.expect(r.Summary == lineage.Root(r.Seq, r.Signer), "it is not its own root")
		return nil
	}
	summaries := make([]lineage.Summary, len(parents))
	for i := range parents {
		summaries[i] = parents[i].Summary
	}
	ok, err := a.w.Graph.IsMerge(r.Summary, summaries)
	a.expect(ok || err != nil, "its origins or roots are not those of its parents")
	if err != nil || len(parents) == 1 {
		return err
	}
	label, labelErr := a.w.labelOf(parents, &a.w.scratch)
	oldest, err := a.w.oldest(r, &a.w.scratch)
	err = cmp.Or(labelErr, err)
	a.expect(oldest == a.w.base.clock(label) || err != nil, "its oldest ancestor is not that of its parents")
	return err
}

func (a *Auditor) checkRun(r *Row, h *ledger.Held, parents []Row) error {
	ref, err := a.w.RunOf(r)
	if err != nil {
		return err
	}
	if r.Kind == claim.Derive {
		return a.checkDescent(r, parents)
	} else if len(parents) > 0 {
		least, err := a.w.leastRun(parents)
		a.expect(least == ref || err != nil, "its run is not the least of its roots'")
		return err
	}
	var text []byte
	if ref != 0 {
		text, err = a.w.Run(ref, new(RunText))
	}
	a.expect(bytes.Equal(text, []byte(actOf(&h.Claim).run)) || err != nil, "its run is not the one that it signed")
	return err
}

// checkDescent cannot judge what was noted, or would be now, while an enrolment's record was missing.
func (a *Auditor) checkDescent(r *Row, parents []Row) error {
	want, err := a.w.descentOf(r, parents)
	if err != nil {
		return err
	}
	kept, err := a.w.StepOf(r)
	if err != nil || want.guessed || kept.Trace&counting.Unsure == counting.Unsure {
		return err
	}
	a.expect(kept.Role == want.role && kept.Trace == want.trace, "its role or its trace does not follow from its parents")
	a.expect(kept.Text == want.run || want.run == 0 && r.Origins.Size > 1, "its run is not the least of its roots'")
	return nil
}

func (a *Auditor) checkPlace(r *Row, h *ledger.Held, parents []Row) error {
	if r.States() {
		a.stated = h.Finding()
		finding, found, err := a.w.Find(&a.stated)
		a.expect(err != nil || found && finding == r.Finding, "it is in the wrong finding")
		return err
	}
	a.expect(r.Finding == parents[0].Finding, "it is not in its parent's finding")
	if r.Kind != claim.Relay {
		return nil
	}
	inherited, err := a.w.Inheritance(&parents[0])
	if err != nil {
		return err
	}
	kept, err := a.w.Inheritance(r)
	a.expect(kept == inherited.relayedBy(&h.Claim) || err != nil, "it does not inherit what its parent says")
	return err
}

func (a *Auditor) checkStep(r *Row, h *ledger.Held, parents []Row) error {
	if r.Role == counting.Bystander {
		return nil
	}
	kept, err := a.w.StepOf(r)
	report, reportErr := a.w.Digest(kept.ReportRef)
	key, keyErr := a.w.Digest(kept.KeyRef)
	err = cmp.Or(err, reportErr, keyErr)
	a.expect(report == actOf(&h.Claim).report && key == h.Key || err != nil, "its report or its key is not the one that it signed")
	a.expect(kept.BuiltAt == actOf(&h.Claim).builtAt || err != nil, "its built_at is not the one that it signed")
	a.expect(kept.Method == methodOf(r, &h.Claim) || err != nil, "its method is not the one that it signed")
	a.expect(kept.Clock == h.ID.Clock() || err != nil, "its clock is not its id's")
	if err != nil || r.Starts() {
		return err
	}
	if head, err := a.head(r.Finding); err != nil || kept.Previous < head.Floor {
		return err
	}
	want := Step{Claim: kept.Claim, Text: kept.Text, ReportRef: kept.ReportRef, KeyRef: kept.KeyRef}
	if !r.States() {
		want.Timed, want.OwnTime, want.Parent = false, 0, 0
		want.aim(&h.Claim, &parents[0])
	}
	before, err := a.w.Step(kept.Previous)
	if err != nil {
		return err
	}
	// An audit writes nothing, so a union is whichever of the step's sets has the right members.
	sets := []lineage.Origins{kept.Cited, kept.Own}
	err = want.follow(&before, r.Origins, func(x, y lineage.Origins) (lineage.Origins, error) {
		set := sets[0]
		sets = sets[1:]
		union, err := a.w.Graph.Members(x, y)
		if err != nil {
			return set, err
		}
		members, err := a.w.Graph.Members(set)
		if !slices.Equal(union, members) || members.Len() != int(set.Size) {
			set = lineage.Origins{}
		}
		return set, err
	})
	want.Shared = want.Shared || kept.Shared // checkRuns judges that
	a.expect(want == kept || err != nil, "its finding's sum does not follow from the claim before")
	return err
}

// checkFinding works a finding's head out again from its claims, and returns the clock of the eldest.
func (a *Auditor) checkFinding(finding uint64, kept Head) (eldest uint64, err error) {
	eldest = math.MaxUint64
	want := Head{LastStep: finding, Representative: finding, Topic: kept.Topic, Eldest: kept.Eldest, Start: kept.Start, Keyed: kept.Keyed, Methods: kept.Methods}
	listErr := a.w.eachUnder(&kept, finding, 0, func(r *Row) bool {
		a.expect(r.Finding == finding, "its finding lists a stranger")
		want.Claims, want.Relays, want.Last = want.Claims+1, want.Relays+bit(r.Kind == claim.Relay), r.Seq
		if r.Role == counting.Bystander && !r.States() {
			return true
		}
		var s Step
		s, err = a.w.StepOf(r)
		if r.States() {
			eldest = min(eldest, s.Clock)
		}
		if r.Role != counting.Bystander && !r.Starts() && !kept.Thinned() {
			a.expect(s.Previous == want.LastStep || err != nil, "its finding's steps leave one out")
			want.LastStep = r.Seq
		}
		return err == nil
	})
	if err != nil || listErr != nil {
		return 0, cmp.Or(err, listErr)
	}
	a.findings.Add(1)
	a.inFindings.Add(want.Claims)
	a.expect(kept == want || kept.Thinned(), "its finding's numbers are not those of its claims")
	return eldest, nil
}

// Finish checks that the index holds nothing beyond the claims.
func (a *Audit) Finish() error {
	if a.inFindings.Load() != a.claims.Load() || a.findings.Load() != a.of.findingCount {
		a.problem(nil, "the findings do not hold each claim once")
	}
	return nil
}
