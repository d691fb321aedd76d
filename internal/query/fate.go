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
func (v *View) judge(r *Resolved, source *tally.Row) error {
	if source.Role == counting.Resolution {
		return v.judgeResolve(r, source)
	} else if !source.States() {
		return nil
	}
	withdrawal, _, err := v.Withdrawals().Of(source)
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
		r.Stands, r.Why = fate == counting.Stands, Reasons[fate]
	}
	return err
}

// fateAlone returns the fate of an observation or derivation, but for other origins' claims.
func (v *View) fateAlone(r *tally.Row, withdrawal counting.Fate) (fate counting.Fate, err error) {
	if r.Role != counting.Own {
		return counting.Inert, nil
	}
	fate = withdrawal
	if v.Census.Revoked(r.Signer) {
		fate = counting.Revoked
	}
	if !r.Concludes() {
		return fate, nil
	}
	s, err := v.Index.StepOf(r)
	if err != nil || !s.Trace.NeedsWalk() && (fate != counting.Stands || !v.Tally.MayHaveWithdrawn(v.Census, r.Signer)) {
		return fate, err
	}
	b, err := new(walks).basis(v, new(runNames), &s.Claim, v.Census, v.Head.Claims)
	if fate == counting.Stands || b.Fate == counting.Inert {
		fate = b.Fate
	}
	return fate, err
}

// fateAmongOthers returns the fate of a claim that would stand alone, and what it is a copy of, if anything.
// Both may be of a later moment, by which it has been withdrawn.
func (v *View) fateAmongOthers(r *tally.Row) (fate counting.Fate, o Original, err error) {
	s, err := v.Latest(r.Finding)
	if err != nil || s.Own.Size <= 1 || !s.Shared && !s.Head.Thinned() {
		return counting.Stands, o, err
	}
	err = v.withFateOf(&s, r.Seq, func(v *View, d *Dossier, reckoned *Reckoning, i int) (err error) {
		if fate = reckoned.Fate(i); fate == counting.Copied {
			o, err = d.Original(v, reckoned, i)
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
func (v *View) judgeRuns(ids []claim.ID) (map[claim.ID]judgement, error) {
	type withRun struct {
		tally.Row
		id claim.ID
	}
	var rows []withRun
	for _, id := range ids {
		seq, held, err := v.SeqOf(&id)
		var r tally.Row
		if held && err == nil {
			r, err = v.Index.Row(seq)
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

func (d *Dossier) Original(v *View, r *Reckoning, copied int) (o Original, err error) {
	i, runs := r.Original(copied, v.Order(&err))
	if err != nil {
		return o, err
	}
	o.Origin, o.Run = v.Census.Name(d.Claims[i].Enrolment), d.runs.name(runs[0])
	for _, run := range runs {
		o.Run = min(o.Run, d.runs.name(run))
	}
	o.ID, err = v.IDOf(d.Claims[i].Seq)
	return o, err
}

func (v *View) judgeResolve(r *Resolved, source *tally.Row) error {
	if v.Census.Voided(source.Signer, source.At, source.At) {
		r.Retracted, r.WithdrawnBy = true, ByVoid
		return nil
	}
	s, err := v.Latest(source.Finding)
	if err != nil {
		return err
	}
	return v.WithDossier(&s, func(d *Dossier, n int) error {
		r.Retracted = slices.ContainsFunc(d.Claims[:n], func(c counting.Claim) bool {
			c.Target = source.Signer
			return c.Role == counting.Reopening && c.Parent == source.Seq && v.Census.Honours(&c)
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
func (v *View) withFateOf(s *Stage, seq uint64, fn func(v *View, d *Dossier, r *Reckoning, i int) error) error {
	const mostTries = 8
	try := func(v *View, s *Stage, last bool) error {
		return v.WithDossier(s, func(d *Dossier, n int) error {
			if !last && d.reckoning != nil && d.reckoning.Settled() > s.End {
				return errOvertaken
			}
			r, err := d.reckon(v, s, n, v.Census, true)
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
		err = v.Read(v.Ctx, func(later *View) error {
			if later.Dropped != v.Dropped || later.Tally.Edition != v.Tally.Edition {
				return errOvertaken
			}
			now, err := later.Latest(s.Number)
			if err != nil {
				return err
			}
			return try(later, &now, false)
		})
	}
}
