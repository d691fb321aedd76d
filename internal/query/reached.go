package query

import (
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/tally"
)

// reached is the origins whose conclusions may change with one origin's claims in a finding.
type reached struct {
	// direct has that origin, and those whose roots it has derived from.
	direct lineage.Set
	// byRuns has those of the others that have a root which is judged differently afterwards.
	byRuns lineage.Set
}

// originsReached returns them for an enrolment's claims below a seq, which a claim has changed, or else a record.
// It asks who is rejudged only if origins share a name in the finding.
func (w *withdrawals) originsReached(finding uint64, enrolment uint32, by *tally.Row, rejudged func(add func(origin uint32)) error) (r reached, err error) {
	origin := w.SignerTable.Origin(enrolment)
	r.direct.Add(origin)
	s, err := w.Latest(finding)
	if err != nil || s.Dead || w.signerTable.FormerRules() || s.Cited == lineage.One(enrolment) {
		return r, err
	}
	large := w.Index.Large(&s.Head)
	if large && by != nil && !s.Head.Thinned() { // the answer decides the ids of a watch's events, so it goes by the finding as it was then
		if s.Step, err = w.Index.StepOf(by); err != nil {
			return r, err
		}
		s.End, large = w.end, int(s.Steps) > w.Index.LargeAfter()
	}
	if large {
		return w.originsReachedInLarge(&s, origin, by)
	}
	var shared bool
	err = w.withKinship(heldHome{finding: finding, signerTable: w.SignerTable}, w.end, func(k *kinship) {
		r.direct, shared = k.withLenders(r.direct, origin, w.end), k.sharedBelow(w.end)
	})
	if err != nil || !shared {
		return r, err
	}
	err = rejudged(func(other uint32) {
		if !r.direct.Has(other) {
			r.byRuns.Add(other)
		}
	})
	return r, err
}

// originsReachedInLarge takes for rejudged all the origins of the groups that may have changed.
func (w *withdrawals) originsReachedInLarge(s *Stage, origin uint32, by *tally.Row) (r reached, err error) {
	r.direct, err = w.lendersTo(s, origin)
	r.direct.Add(origin)
	add := func(other uint32) {
		if !r.direct.Has(other) {
			r.byRuns.Add(other)
		}
	}
	switch {
	case err != nil || !s.Shared && !s.Head.Thinned():
	case by == nil || by.Role == counting.Retraction:
		err = w.eachSharingWith(s, origin, add)
	default:
		err = w.withHome(s.Number, by.Seq, func(h *home) error {
			for other, places := range h.withRuns {
				if h.claims[places[0]].Seq < s.End {
					add(other)
				}
			}
			return nil
		})
	}
	return r, err
}

// rejudgedByNext calls add with the origins whose roots in a finding are judged differently once the claim at the end has come.
func (w *withdrawals) rejudgedByNext(finding uint64, add func(origin uint32)) error {
	of := heldHome{finding: finding, signerTable: w.signerTable}
	return w.withHomeSince(of, w.end, w.end, func(h *home) error {
		if err := h.load(w.View, of, w.end+1); err != nil {
			return err
		}
		claims, names := h.ChangedBy(w.end)
		for _, i := range claims {
			add(w.signerTable.Origin(h.claims[i].Enrolment))
		}
		for _, name := range names {
			for _, user := range h.users[name] {
				add(user)
			}
		}
		return nil
	})
}

// rejudgedBetween calls add with the origins whose roots in a finding are judged differently under other records.
func rejudgedBetween(before, after *withdrawals, finding uint64, add func(origin uint32)) error {
	was := map[uint64]counting.Judged{}
	if err := before.eachJudged(finding, func(root *counting.Claim, j counting.Judged) { was[root.Seq] = j }); err != nil {
		return err
	}
	return after.eachJudged(finding, func(root *counting.Claim, j counting.Judged) {
		if j != was[root.Seq] {
			add(after.signerTable.Origin(root.Enrolment))
		}
	})
}

// eachJudged calls fn with each of a finding's observations that has a run, and is neither voided nor revoked.
func (w *withdrawals) eachJudged(finding uint64, fn func(*counting.Claim, counting.Judged)) error {
	return w.withHomeSince(heldHome{finding: finding, signerTable: w.signerTable}, w.end, w.end, func(h *home) error {
		for place := range h.placeOf(w.end) {
			root := &h.claims[place]
			if root.Run == 0 || w.signerTable.StatusAlone(root) != counting.Stands {
				continue
			}
			judged := h.JudgedBefore(place, w.end)
			if judged.Copied {
				judged.Times = [2]uint64{} // no conclusion goes by a copy's
			}
			fn(root, judged)
		}
		return nil
	})
}

// enrolmentsOf returns those of an origin.
func (v *View) enrolmentsOf(origin uint32) []uint32 {
	if v.SignerTable.Special(origin) {
		return v.SignerTable.Enrolments(v.SignerTable.Name(origin))
	}
	return []uint32{origin}
}
