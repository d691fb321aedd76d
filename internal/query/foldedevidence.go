package query

import (
	"cmp"
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// The evidence of a large finding is not kept in memory. Its lists say who gave a piece first.

// ownPieces remembers, for a folded step cache, a claim of each origin with a piece that no other origin gave before.
type ownPieces struct {
	byOrigin map[uint32]tally.Listed
	// unsearched has, for some of the others, a clock below which they have no such claim that stands, or may come to.
	unsearched map[uint32]uint64
	among      int // so many of its claims
	// count is the last answer, and settled that of the evaluation which it was for.
	count   int
	settled uint64
}

// moveTo forgets what some claims may have made untrue. Only an earlier claim can take the credit for a piece.
func (o *ownPieces) moveTo(claims []counting.Claim, signerTable *counting.SignerTable) {
	if o.byOrigin == nil || o.among > len(claims) {
		*o = ownPieces{byOrigin: map[uint32]tally.Listed{}, unsearched: map[uint32]uint64{}, among: len(claims)}
	}
	earliest := ^uint64(0)
	for _, c := range claims[o.among:] {
		origin := signerTable.Origin(c.Enrolment)
		earliest, o.unsearched[origin] = min(earliest, c.Clock), min(o.unsearched[origin], c.Clock)
	}
	maps.DeleteFunc(o.byOrigin, func(_ uint32, own tally.Listed) bool { return own.Clock >= earliest })
	o.among = len(claims)
}

// foldedEvidence is a question about the evidence of a large finding at a stage.
type foldedEvidence struct {
	*View
	stage       *Stage
	signerTable *counting.SignerTable
	lists       *stepLists
	d           *StepCache
	r           *Evaluation
}

// OwnEvidence is Weighing.OwnEvidence for a folded step cache.
func (d *StepCache) OwnEvidence(v *View, s *Stage, r *Evaluation, signerTable *counting.SignerTable) (count int, err error) {
	known := &d.fold.ownPieces
	if known.moveTo(d.Claims[:r.Len()], signerTable); known.settled == r.Settled() {
		return known.count, nil
	}
	e := foldedEvidence{View: v, stage: s, signerTable: signerTable, d: d, r: r}
	if e.lists, err = v.listsOf(s.Number, listsOfEvidence); err != nil {
		return 0, err
	}
	witnesses := r.Witnesses()
	if len(known.byOrigin) == 0 { // a witness's first claim mostly has such a piece
		v.prefetch(slices.Sorted(maps.Values(witnesses)), worker.touchClaim)
	}
	for origin := range witnesses {
		own, found := known.byOrigin[origin]
		if found && d.holds(own.Seq) { // the status of an omitted claim never changes
			found = r.Status(d.below(own.Seq)) == counting.Stands
		}
		if !found {
			if own, found, err = e.findOwn(origin); err != nil {
				return 0, err
			}
		}
		if found {
			known.byOrigin[origin], count = own, count+1
		}
	}
	known.count, known.settled = count, r.Settled()
	return count, nil
}

// findOwn looks for a standing claim of an origin with a piece that no other origin gave before.
func (e *foldedEvidence) findOwn(origin uint32) (own tally.Listed, found bool, err error) {
	enrolments, read := e.enrolmentsOf(origin), 0
	unsearched, undecided := e.d.fold.ownPieces.unsearched, ^uint64(0)
	for i := 0; i < len(enrolments) && !found && err == nil; i++ {
		err = e.lists.each(tally.ListOfGiver(enrolments[i]), unsearched[origin], func(step tally.Listed) (more bool, err error) {
			mayBe := false
			if read++; step.Seq < e.stage.End {
				own = step
				found, mayBe, err = e.isOwn(step)
			}
			if mayBe {
				undecided = min(undecided, step.Clock)
			}
			return !found, cmp.Or(err, e.Pace(read))
		})
	}
	if !found && err == nil {
		unsearched[origin] = undecided
	}
	return own, found, err
}

// isOwn reports whether a claim stands and has such a piece, and whether only its status, which may change, decides that.
func (e *foldedEvidence) isOwn(step tally.Listed) (own, mayBe bool, err error) {
	s, err := e.Index.Step(step.Seq)
	if err != nil || s.Role != counting.Own {
		return false, false, err
	}
	names, namesErr := e.Index.NamesOf(&s)
	h, err := e.Load(step.Seq)
	err = cmp.Or(err, namesErr)
	for i := 0; i < len(h.Evidence) && !own && err == nil; i++ {
		var giver counting.Claim
		giver, err = e.firstGiver(s.Claim, h.Evidence[i], names[0])
		own = e.signerTable.Origin(giver.Enrolment) == e.signerTable.Origin(s.Enrolment)
	}
	if !own || err != nil {
		return false, false, err
	}
	_, r, i, err := e.d.evaluationWith(e.View, e.r, omittedStep{parts: []*Stage{e.stage}, seq: step.Seq, end: e.stage.End, signerTable: e.signerTable})
	if err != nil {
		return false, false, err
	}
	mayChange := r.Status(i).Live() || s.Derives() // a conclusion that has fallen still stands for a reader who is behind
	return r.Status(i) == counting.Stands, mayChange && e.d.holds(step.Seq), nil
}

// firstGiver returns the claim of the lowest id that gave the same piece as another, which may be that one.
func (e *foldedEvidence) firstGiver(first counting.Claim, piece claim.Evidence, run claim.Digest) (_ counting.Claim, err error) {
	order := e.Order(&err)
	for _, list := range tally.ListsOfSame(piece, run) {
		listErr := e.lists.each(list, 0, func(step tally.Listed) (bool, error) {
			if step.Clock > first.Clock || step.Seq >= e.stage.End {
				return step.Clock <= first.Clock, nil
			}
			s, err := e.Index.Step(step.Seq)
			if err == nil && givesEvidence(&s.Claim, e.signerTable) && order(&s.Claim, &first) < 0 {
				first = s.Claim
			}
			return true, err
		})
		err = cmp.Or(err, listErr)
	}
	return first, err
}

// FirstEvidence gathers the first statements with evidence of some origins in a large finding, and reports whether they have more.
func (v *View) FirstEvidence(s *Stage, origins []uint32) (d *StepCache, more bool, err error) {
	const mostClaims = 1 << 12
	d = new(StepCache)
	lists, err := v.listsOf(s.Number, listsOfEvidence)
	var seqs []uint64
	for _, origin := range origins {
		for _, enrolment := range v.enrolmentsOf(origin) {
			if err != nil {
				return nil, false, err
			}
			room := max(1, mostClaims/len(origins))
			err = lists.each(tally.ListOfGiver(enrolment), 0, func(step tally.Listed) (bool, error) {
				if room--; room >= 0 {
					seqs = append(seqs, step.Seq)
				}
				more = more || room < 0
				return room >= 0, nil
			})
		}
	}
	slices.Sort(seqs)
	for i := 0; i < len(seqs) && err == nil; i++ {
		var r tally.Row
		if r, err = v.Index.Row(seqs[i]); err == nil {
			err = d.Add(v, &r)
		}
	}
	return d, more, err
}

// listedGiversOfLike returns, in order, the statements of a large finding that gave a piece with an ending.
func (v *View) listedGiversOfLike(s *Stage, like tally.Ending) (seqs []uint64, err error) {
	lists, err := v.listsOf(s.Number, listsOfLikes)
	for _, list := range []tally.StepList{tally.ListOfEnding(like), tally.ListOfHash(like.Hash())} {
		if err == nil {
			err = lists.each(list, 0, func(step tally.Listed) (bool, error) {
				seqs = append(seqs, step.Seq)
				return true, v.Pace(len(seqs))
			})
		}
	}
	slices.Sort(seqs)
	return slices.Compact(seqs), err
}
