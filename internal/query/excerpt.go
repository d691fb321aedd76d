package query

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// excerpt gathers some steps of a large finding, or of several that are joined, with all the steps below a seq that bear on them.
// Those are the rest of their groups, and their origins' retractions. So an evaluation of an excerpt gives each claim its true status.
type excerpt struct {
	v   *View
	end uint64
	// lists has each finding's, by Claim.Member. A finding that is not large has nil, and all its steps must be added.
	lists []*stepLists

	claims []counting.Claim // in order only after complete
	runs   runNames
	has    seqset.Set
	// It has the groups of the first so many names, and the retractions of the origins of the first so many claims.
	namesDone, claimsDone int
	originsDone           lineage.Set
	// cameIn has, for some names by number, one more than the Member of a step with that name which it has.
	cameIn []uint16
}

func (v *View) newExcerpt(parts []*Stage, end uint64) (_ *excerpt, err error) {
	x := &excerpt{v: v, end: end, lists: make([]*stepLists, len(parts))}
	for i := 0; i < len(parts) && err == nil; i++ {
		if h := &parts[i].Head; v.Index.Large(h) {
			if x.lists[i], err = v.listsOf(parts[i].Number, listsOfSteps); err == nil {
				x.lists[i].steps = h.Claims - h.Relays
			}
		}
	}
	return x, err
}

// add takes in a step of one of the findings, unless it has that.
func (x *excerpt) add(member int, s *tally.Step) error {
	if !x.has.Add(s.Seq) {
		return nil
	}
	c, err := x.runs.number(x.v, s)
	c.Member = uint8(member)
	x.claims = append(x.claims, c)
	for name := range c.Names {
		for int(name) >= len(x.cameIn) {
			x.cameIn = append(x.cameIn, 0)
		}
		x.cameIn[name] = uint16(member) + 1
	}
	return err
}

func (x *excerpt) addSeq(member int, seq uint64) error {
	if seq >= x.end || x.has.Contains(seq) {
		return nil
	}
	s, err := x.v.Index.Step(seq)
	if err != nil {
		return err
	}
	return x.add(member, &s)
}

// addList takes in a list of each finding.
func (x *excerpt) addList(list tally.StepList) error { return x.addListBut(list, -1) }

// addListBut is addList for one of which it has a step in some finding. That may be known to be the only one there.
func (x *excerpt) addListBut(list tally.StepList, hasStepIn int) (err error) {
	for member := 0; member < len(x.lists) && err == nil; member++ {
		if x.lists[member] != nil && (member != hasStepIn || !x.lists[member].isLone(list)) {
			err = x.lists[member].each(list, 0, func(step tally.Listed) (bool, error) { return true, x.addSeq(member, step.Seq) })
		}
	}
	return err
}

// replace makes the claims those that are kept of some others, which must be complete. It returns the former number of each name.
func (x *excerpt) replace(claims []counting.Claim, from *runNames, kept func(i int) bool) (formerNumbers []uint32) {
	var runs runNames
	x.claims, x.has, x.cameIn, formerNumbers = nil, seqset.Set{}, nil, []uint32{0}
	adopt := func(number uint32) uint32 {
		adopted := runs.adopt(from, number)
		if int(adopted) == len(formerNumbers) {
			formerNumbers = append(formerNumbers, number)
		}
		return adopted
	}
	for i, c := range claims {
		if kept(i) {
			c.Run, c.Report, c.Key = adopt(c.Run), adopt(c.Report), adopt(c.Key)
			x.claims = append(x.claims, c)
			x.has.Add(c.Seq)
		}
	}
	x.runs, x.namesDone, x.claimsDone = runs, len(runs.names), len(x.claims)
	return formerNumbers
}

// complete takes in all that bears on the claims, and puts them in order of acceptance.
func (x *excerpt) complete() (err error) {
	for err == nil {
		switch {
		case x.namesDone < len(x.runs.names):
			x.namesDone++
			hasStepIn := -1
			if x.namesDone < len(x.cameIn) {
				hasStepIn = int(x.cameIn[x.namesDone]) - 1
			}
			err = x.addListBut(tally.ListOfName(x.runs.names[x.namesDone-1].digest), hasStepIn)
		case x.claimsDone < len(x.claims):
			x.claimsDone++
			err = x.addRetractionsOf(x.v.SignerTable.Origin(x.claims[x.claimsDone-1].Enrolment))
		default:
			slices.SortFunc(x.claims, bySeqOfClaim)
			return nil
		}
	}
	return err
}

func (x *excerpt) addRetractionsOf(origin uint32) (err error) {
	if x.originsDone.Has(origin) {
		return nil
	}
	x.originsDone.Add(origin)
	for _, enrolment := range x.v.Tally.RetractorsOf(x.v.SignerTable.Name(origin)) {
		if int(enrolment) < x.v.SignerTable.Len() {
			err = cmp.Or(err, x.addList(tally.ListOfRetractor(enrolment)))
		}
	}
	return err
}

// evaluate completes the excerpt, and returns it as a step cache with its evaluation.
func (x *excerpt) evaluate(signerTable *counting.SignerTable) (*StepCache, *Evaluation, error) {
	for {
		if err := x.complete(); err != nil {
			return nil, nil, err
		}
		d := &StepCache{Claims: x.claims, runs: x.runs}
		r, err := d.evaluate(x.v, &Stage{End: x.end}, len(d.Claims), signerTable, true)
		x.runs = d.runs // with the names of the conclusions' roots, whose groups it may lack
		if err == nil {
			err = x.complete()
		}
		if err != nil || len(x.claims) == len(d.Claims) {
			return d, r, err
		}
	}
}

// omittedStep names a step of some findings below a seq, which a fold may omit.
type omittedStep struct {
	parts       []*Stage
	seq, end    uint64
	signerTable *counting.SignerTable
	// withResolves is needed to tell whether the step is open. Its status does not depend on them, and each may list thousands of claims.
	withResolves bool
}

// evaluatedExcerpt is the last that a request has made for an omitted step. The next step may be of the same group.
type evaluatedExcerpt struct {
	fold         *fold
	end          uint64
	withResolves bool
	d            *StepCache
	r            *Evaluation
}

// evaluationWith returns an evaluation that has a step, and the step's place in it.
// That is the step cache's own, unless a fold omits the step. Its group then has no conclusion, and no step of a small finding.
func (d *StepCache) evaluationWith(v *View, r *Evaluation, step omittedStep) (*StepCache, *Evaluation, int, error) {
	if !d.Folded() || d.holds(step.seq) {
		return d, r, d.below(step.seq), nil
	}
	last := &v.lastExcerpt
	if last.fold != d.fold || last.end != step.end || last.withResolves != step.withResolves || !last.d.holds(step.seq) {
		excerpt, r, err := d.fold.evaluateOmitted(v, step)
		if err != nil {
			return nil, nil, 0, err
		}
		*last = evaluatedExcerpt{d.fold, step.end, step.withResolves, excerpt, r}
	}
	return last.d, last.r, last.d.below(step.seq), nil
}

func (f *fold) evaluateOmitted(v *View, step omittedStep) (*StepCache, *Evaluation, error) {
	row, rowErr := v.Index.Row(step.seq)
	x, err := v.newExcerpt(step.parts, step.end)
	if err = cmp.Or(rowErr, err); err == nil {
		err = x.addSeq(slices.IndexFunc(step.parts, func(s *Stage) bool { return s.Number == row.Finding }), step.seq)
	}
	if step.withResolves {
		for _, c := range f.resolves {
			err = cmp.Or(err, x.addSeq(int(c.Member), c.Seq))
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return x.evaluate(step.signerTable)
}
