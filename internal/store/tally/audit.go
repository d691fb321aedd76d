package tally

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Audit checks what is derived from each claim against its parents. By induction
// from the roots, that checks each against all its ancestors.
type Audit struct {
	view    view
	writer  *Writer
	problem func(id *claim.ID, problem string)

	claims, findings, inFindings uint64
}

// Audit starts an audit of a store that does not change. It tells problem of each
// that it finds, with the claim concerned or nil.
func (q *Queries) Audit(p Pinned, w *Writer, problem func(id *claim.ID, problem string)) *Audit {
	return &Audit{view: q.viewOf(p), writer: w, problem: problem}
}

func (a *Audit) expect(ok bool, id claim.ID, problem string) {
	if !ok {
		a.problem(&id, problem)
	}
}

// Claim checks the next claim, given its parents' seqs.
func (a *Audit) Claim(seq uint64, signed *ledger.Held, parents []uint64) (err error) {
	v, h, rows := a.view, &held{Held: *signed}, make([]row, len(parents))
	a.claims++
	if h.row, err = v.ix.row(seq); err != nil {
		return err
	}
	for i := range parents {
		if rows[i], err = v.ix.row(parents[i]); err != nil {
			return err
		}
	}
	if err := a.checkSummary(seq, h, rows); err != nil {
		return err
	}
	if h.Kind == claim.Relay {
		return a.checkRelay(seq, h, parents[0], &rows[0])
	}
	finding, found, err := v.ix.findFinding(h.Finding())
	a.expect(err != nil || found && finding == h.row.finding && !h.row.relay, h.ID, "it is in the wrong finding")
	if err != nil || h.row.finding != seq {
		return err
	}
	return a.checkFinding(seq, h.ID)
}

func (a *Audit) checkSummary(seq uint64, h *held, parents []row) error {
	if h.Kind == claim.Observe {
		number, numbered := a.writer.signers.numbers[h.Enrolment]
		a.expect(numbered && h.row.Summary == lineage.Root(seq, number), h.ID, "it is not its own root")
		return nil
	}
	summaries := make([]lineage.Summary, len(parents))
	for i := range parents {
		summaries[i] = parents[i].Summary
	}
	ok, err := a.view.ix.graph.IsMerge(h.row.Summary, summaries)
	a.expect(ok || err != nil, h.ID, "its origins or roots are not those of its parents")
	return err
}

func (a *Audit) checkRelay(seq uint64, h *held, parentSeq uint64, parent *row) error {
	inherited, err := a.view.ix.inheritance(parentSeq, parent)
	if err != nil {
		return err
	}
	kept, err := a.view.ix.inheritance(seq, &h.row)
	ok := kept == inherited.relayedBy(&h.Claim) && h.row.finding == parent.finding
	a.expect(ok || err != nil, h.ID, "it does not inherit what its parent says")
	return err
}

// checkFinding works a finding's numbers out again from its claims.
func (a *Audit) checkFinding(finding uint64, id claim.ID) error {
	v := a.view
	var want tally
	var count, cited lineage.Set
	members := v.ix.findingList(listOfFinding, finding)
	add := func(seq uint64) (bool, error) {
		r, err := v.ix.row(seq)
		if err != nil {
			return false, err
		}
		a.expect(r.finding == finding, id, "its finding lists a stranger")
		want.claims++
		if r.relay {
			want.relays++
			return true, nil
		}
		if enrolment, _ := r.Origins.Only(); r.Anchor.Is(seq) {
			count.Add(enrolment)
		}
		origins, err := v.ix.graph.Members(r.Origins)
		for enrolment := range origins.All() {
			cited.Add(enrolment)
		}
		return true, err
	}
	for key, first := []byte(nil), true; first || key != nil; first = false {
		var err error
		if key, err = members.visit(key, add); err != nil {
			return err
		}
	}
	a.findings, a.inFindings = a.findings+1, a.inFindings+want.claims
	f, _, err := v.numbers(finding, v.Head.Claims)
	got := []int{f.Count, f.Cited, f.Claims, f.Relays}
	census := v.census
	wanted := []int{census.Count(count, v.asOf), census.Count(cited, v.asOf), int(want.claims), int(want.relays)}
	a.expect(slices.Equal(got, wanted) || err != nil, id, "its finding's numbers are not those of its claims")
	return err
}

// Finish checks that the index holds nothing beyond the claims.
func (a *Audit) Finish() error {
	if a.inFindings != a.claims || a.findings != a.writer.findings {
		a.problem(nil, "the findings do not hold each claim once")
	}
	return nil
}
