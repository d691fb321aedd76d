package query

import (
	"cmp"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// mostGrounds bounds the derivations, merges and roots that are read for one finding, so that no ancestry can stall a list.
const mostGrounds = 10_000

// checkGrounds is checkGroundsAt for a page of findings.
func (v *View) checkGrounds(findings []Finding) error {
	return v.sideBySide(len(findings), 1, func(w worker, i, _ int) error {
		f := &findings[i]
		if f.Cited == f.Count {
			return nil
		}
		s, err := w.Find(&f.ID)
		if err != nil {
			return err
		}
		return w.checkGroundsAt(f, &s)
	})
}

// checkGroundsAt fills in CitedWithdrawn, or else CitedUnchecked, for a finding as it stands.
func (v *View) checkGroundsAt(f *Finding, s *Stage) error {
	if f.Cited == f.Count { // as in most
		return nil
	}
	doubted := map[uint32]bool{}
	if !s.Head.Thinned() {
		if err := v.doubt(s.Cited, nil, doubted); err != nil || len(doubted) == 0 {
			return err
		}
		clear(doubted)
	}
	derivations, counted, err := v.uncountedDerivations(s)
	if err != nil || len(derivations) == 0 {
		return err
	}
	if len(derivations) > mostGrounds || v.Ctx.Err() != nil { // a page that has used up its time must still be given
		f.CitedUnchecked = true
		return nil
	}
	v.prefetch(derivations, worker.touchRoots)
	anchors := make([]lineage.Anchor, len(derivations))
	for i, seq := range derivations {
		row, err := v.Index.Row(seq)
		if err == nil {
			err = v.doubt(row.Origins, counted, doubted)
		}
		if err != nil {
			return err
		}
		anchors[i] = row.Anchor
	}
	var walk lineage.Walk
	withdrawals := v.Withdrawals()
	goesOn := func() bool { return err == nil && len(doubted) > 0 && !f.CitedUnchecked }
	for i := 0; i < len(anchors) && goesOn(); i++ {
		walkErr := walk.To(&v.Index.Graph, anchors[i], func(seq uint64) bool {
			if f.CitedUnchecked = walk.Len() > mostGrounds; !f.CitedUnchecked {
				err = withdrawals.clear(seq, doubted)
			}
			return goesOn()
		})
		err = cmp.Or(err, walkErr)
	}
	if !f.CitedUnchecked {
		f.CitedWithdrawn = len(doubted)
	}
	return err
}

// uncountedDerivations returns the seqs of a finding's unrevoked derivations that do not stand, and the origins that it counts.
func (v *View) uncountedDerivations(s *Stage) (seqs []uint64, counted lineage.Set, err error) {
	err = v.WithEvaluation(s, v.SignerTable, func(d *StepCache, r *Evaluation) error {
		for i, status := range r.AllStatuses() {
			c := &d.Claims[i]
			if status == counting.Stands {
				counted.Add(v.SignerTable.Origin(c.Enrolment))
			} else if c.Derives() && !v.SignerTable.Revoked(c.Enrolment) && len(seqs) <= mostGrounds {
				seqs = append(seqs, c.Seq)
			}
		}
		return nil
	})
	return seqs, counted, err
}

// doubt adds the unrevoked origins of a set that are not counted, and have ever withdrawn anything.
func (v *View) doubt(set lineage.Origins, counted lineage.Set, doubted map[uint32]bool) error {
	members, err := v.Index.Graph.Members(set)
	for enrolment := range members.All() {
		if origin := v.SignerTable.Origin(enrolment); !counted.Has(origin) && !v.SignerTable.Revoked(enrolment) && v.Tally.MayHaveWithdrawn(v.SignerTable, enrolment) {
			doubted[origin] = true
		}
	}
	return err
}

// clear ends the doubt about a root's origin, if the root is not withdrawn.
func (w *withdrawals) clear(seq uint64, doubted map[uint32]bool) error {
	root, err := w.Index.Row(seq)
	if err != nil || !doubted[w.signerTable.Origin(root.Signer)] || w.signerTable.Revoked(root.Signer) {
		return err
	}
	status, _, err := w.Of(&root)
	if status == counting.Stands {
		delete(doubted, w.signerTable.Origin(root.Signer))
	}
	return err
}
