package query

import (
	"cmp"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// judge fills in whether a claim's source is withdrawn and, if the claim is its own source, whether it stands.
// It goes over the finding only for a resolve, or where the claim could be a copy.
func (v *view) judge(r *Resolved, source *tally.Row) error {
	if source.Role == counting.Resolution {
		return v.judgeResolve(r, source)
	} else if !source.States() {
		return nil
	}
	withdrawal, _, err := v.withdrawals().of(source)
	if err != nil {
		return err
	}
	fate, err := v.fateAlone(source, withdrawal)
	if err != nil {
		return err
	}
	if j, known := v.judged[r.ID]; known && fate == counting.Stands {
		fate, r.CopyOf = j.fate, j.original
	} else if r.Hops == 0 && fate == counting.Stands && source.HasRun() {
		fate, r.CopyOf, err = v.fateAmongOthers(source)
	}
	if r.WithdrawnBy = cmp.Or(withdrawers[withdrawal], withdrawers[fate]); r.WithdrawnBy != "" {
		r.Retracted = true
	}
	if r.Hops == 0 {
		r.Stands, r.Why = fate == counting.Stands, reasons[fate]
	}
	return err
}

// fateAlone returns the fate of an observation or derivation, but for other origins' claims.
func (v *view) fateAlone(r *tally.Row, withdrawal counting.Fate) (fate counting.Fate, err error) {
	if r.Role != counting.Own {
		return counting.Inert, nil
	}
	fate = withdrawal
	if v.census.Revoked(r.Signer) {
		fate = counting.Revoked
	}
	if !r.Concludes() {
		return fate, nil
	}
	s, err := v.ix.StepOf(r)
	if err != nil || !s.Trace.NeedsWalk() && (fate != counting.Stands || !v.state.MayHaveWithdrawn(v.census, r.Signer)) {
		return fate, err
	}
	b, err := new(walks).basis(v, new(runNames), &s.Claim, v.census, v.Head.Claims)
	if fate == counting.Stands || b.Fate == counting.Inert {
		fate = b.Fate
	}
	return fate, err
}

// fateAmongOthers returns the fate of a claim that would stand alone, and what it is a copy of, if anything.
// Both may be of a later moment, by which it has been withdrawn.
func (v *view) fateAmongOthers(r *tally.Row) (fate counting.Fate, o Original, err error) {
	s, err := v.latest(r.Finding)
	if err != nil || s.Own.Size <= 1 || !s.Shared && !s.head.Thinned() {
		return counting.Stands, o, err
	}
	err = v.withFateOf(&s, r.Seq, func(v *view, d *dossier, reckoned *reckoning, i int) (err error) {
		if fate = reckoned.Fate(i); fate == counting.Copied {
			o, err = d.original(v, reckoned, i)
		}
		return err
	})
	return fate, o, err
}

// judgement is what fateAmongOthers gives.
type judgement struct {
	fate     counting.Fate
	original Original
}

// judgeRuns judges those of some claims that can stand and have a run.
func (v *view) judgeRuns(ids []claim.ID) (map[claim.ID]judgement, error) {
	type withRun struct {
		tally.Row
		id claim.ID
	}
	var rows []withRun
	for _, id := range ids {
		seq, held, err := v.SeqOf(&id)
		var r tally.Row
		if held && err == nil {
			r, err = v.ix.Row(seq)
		}
		if err != nil {
			return nil, err
		} else if r.Role == counting.Own && r.HasRun() {
			rows = append(rows, withRun{r, id})
		}
	}
	slices.SortFunc(rows, func(a, b withRun) int { return cmp.Compare(a.Finding, b.Finding) })
	judged := make(map[claim.ID]judgement, len(rows))
	for _, r := range rows {
		fate, original, err := v.fateAmongOthers(&r.Row)
		if err != nil {
			return nil, err
		}
		judged[r.id] = judgement{fate, original}
	}
	return judged, nil
}

func (d *dossier) original(v *view, r *reckoning, copied int) (o Original, err error) {
	i, runs := r.Original(copied, v.order(&err))
	if err != nil {
		return o, err
	}
	o.Origin, o.Run = v.census.Name(d.claims[i].Enrolment), d.runs.name(runs[0])
	for _, run := range runs {
		o.Run = min(o.Run, d.runs.name(run))
	}
	o.ID, err = v.idOf(d.claims[i].Seq)
	return o, err
}

func (v *view) judgeResolve(r *Resolved, source *tally.Row) error {
	if v.census.Voided(source.Signer, source.At, source.At) {
		r.Retracted, r.WithdrawnBy = true, ByVoid
		return nil
	}
	s, err := v.latest(source.Finding)
	if err != nil {
		return err
	}
	return v.withDossier(&s, func(d *dossier, n int) error {
		r.Retracted = slices.ContainsFunc(d.claims[:n], func(c counting.Claim) bool {
			c.Target = source.Signer
			return c.Role == counting.Reopening && c.Parent == source.Seq && v.census.Honours(&c)
		})
		if r.Retracted {
			r.WithdrawnBy = ByRetraction
		}
		return nil
	})
}

var errOvertaken = errors.New("a reader of a later moment came first")

// withFateOf calls fn with the place of one of a finding's steps in a reckoning of this moment or a later one. Publishers
// to a busy finding overtake each other all the time, and to go back to an earlier moment would mean going over all of it.
func (v *view) withFateOf(s *stage, seq uint64, fn func(v *view, d *dossier, r *reckoning, i int) error) error {
	const mostTries = 8
	try := func(v *view, s *stage, last bool) error {
		return v.withDossier(s, func(d *dossier, n int) error {
			if !last && d.reckoning != nil && d.reckoning.Settled() > s.end {
				return errOvertaken
			}
			r, err := d.reckon(v, s, n, v.census, true)
			if err != nil {
				return err
			}
			return fn(v, d, r, d.below(seq))
		})
	}
	for tries, err := 0, try(v, s, false); ; tries++ {
		if !errors.Is(err, errOvertaken) {
			return err
		} else if tries == mostTries {
			return try(v, s, true)
		}
		err = v.read(v.ctx, func(later *view) error {
			if later.Dropped != v.Dropped || later.state.Edition != v.state.Edition {
				return errOvertaken
			}
			now, err := later.latest(s.finding)
			if err != nil {
				return err
			}
			return try(later, &now, false)
		})
	}
}
