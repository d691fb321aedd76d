package query

import (
	"cmp"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// A large finding has no home for all its observations, but one for each group that is asked about.

// homeOf returns the home that has a statement with a name.
func (v *View) homeOf(finding, seq uint64, signerTable *counting.SignerTable) (heldHome, error) {
	of := heldHome{finding: finding, signerTable: signerTable}
	if large, err := v.isLarge(finding); err != nil || !large {
		return of, err
	}
	s, err := v.Index.Step(seq)
	if err != nil {
		return of, err
	}
	names, err := v.Index.NamesOf(&s)
	of.group = cmp.Or(names[:]...)
	return of, err
}

// isLarge is Large for a finding's number.
func (v *View) isLarge(finding uint64) (bool, error) {
	const mostHeld = 4096
	if large, known := v.large[finding]; known {
		return large, nil
	}
	h, err := v.Index.Head(finding)
	if err == nil {
		v.large.Put(finding, v.Index.Large(&h), mostHeld)
	}
	return v.large[finding], err
}

// loadGroup is load for the home of a name's group.
func (h *home) loadGroup(v *View, of heldHome, end uint64) error {
	x, err := h.extendExcerpt(v, of, end)
	if err != nil {
		*h = home{}
		return err
	}
	if had := len(h.excerpt.claims); had < len(x.claims) && x.claims[had].Seq < h.next { // it has joined another group
		*h = home{}
	}
	added := x.claims[len(h.excerpt.claims):]
	x.v, x.lists = nil, nil // which would hold the snapshot
	h.excerpt = *x
	return h.take(v, of.signerTable, end, func(fn func(*tally.Step) error) error {
		for _, c := range added {
			s, err := v.Index.Step(c.Seq)
			if err == nil {
				err = fn(&s)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

var errTooFarBehind = errors.New("to look up the names again is less work")

// extendExcerpt returns the home's excerpt, brought up to a seq.
func (h *home) extendExcerpt(v *View, of heldHome, end uint64) (*excerpt, error) {
	lists, err := v.listsOf(of.finding, listsOfSteps)
	if err != nil {
		return nil, err
	}
	x := new(h.excerpt)
	x.v, x.end, x.lists = v, end, []*stepLists{lists}
	x.runs.of(of.group)
	budget := len(x.claims) / 4
	err = errTooFarBehind
	if budget > 0 {
		err = v.eachStep(of.finding, h.next, end, func(s *tally.Step) error {
			if budget--; budget < 0 {
				return errTooFarBehind
			}
			return x.addIfBearing(s)
		})
	}
	if errors.Is(err, errTooFarBehind) {
		x.namesDone, x.claimsDone, x.originsDone, err = 0, 0, nil, nil
	}
	return x, cmp.Or(err, x.complete())
}

// addIfBearing adds a step of the first finding if it has one of the excerpt's names, or is a retraction by one of its origins.
func (x *excerpt) addIfBearing(s *tally.Step) error {
	names, err := x.v.Index.NamesOf(s)
	named := s.States() && slices.ContainsFunc(names[:], func(name claim.Digest) bool { return x.runs.numbers[name] != 0 })
	retracts := s.Role == counting.Retraction && x.originsDone.Has(x.v.SignerTable.Origin(s.Enrolment))
	if err != nil || !named && !retracts {
		return err
	}
	return x.add(0, s)
}

// lendersTo returns the origins whose roots an origin has derived a large finding from, at a stage.
func (v *View) lendersTo(s *Stage, origin uint32) (lenders lineage.Set, err error) {
	lists, err := v.listsOf(s.Number, listsOfSteps)
	for _, enrolment := range v.enrolmentsOf(origin) {
		if err != nil {
			break
		}
		err = lists.each(tally.ListOfDeriver(enrolment), 0, func(step tally.Listed) (bool, error) {
			r, err := v.Index.Row(step.Seq)
			if err == nil && step.Seq < s.End {
				err = v.eachLender(&r, func(lender uint32) { lenders.Add(v.SignerTable.Origin(lender)) })
			}
			return true, err
		})
	}
	return lenders, err
}

// eachSharingWith calls add with at least those origins that are in a group with another, in a large finding.
func (v *View) eachSharingWith(s *Stage, origin uint32, add func(origin uint32)) error {
	x, err := v.newExcerpt([]*Stage{s}, s.End)
	if err != nil {
		return err
	}
	var seen seqset.Set
	flush := func() error {
		err := x.complete()
		for _, c := range x.claims {
			seen.Add(c.Seq)
			add(v.SignerTable.Origin(c.Enrolment))
		}
		x.replace(nil, nil, nil)
		return err
	}
	err = v.eachStepBy(s, v.SignerTable.Name(origin), 0, func(c *counting.Claim) error {
		if len(x.claims) >= ReadStep {
			if err := flush(); err != nil {
				return err
			}
		}
		if seen.Contains(c.Seq) {
			return nil
		}
		return x.addSeq(0, c.Seq)
	})
	return cmp.Or(err, flush())
}
