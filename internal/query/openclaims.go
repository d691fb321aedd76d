package query

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// MostSightings is how many open claims a pager remembers a finding by.
const MostSightings = 8

// OpenClaims says which claims keep a finding open, and what has become of those that did earlier.
type OpenClaims struct {
	// Latest is up to MostSightings open claims, the last accepted first.
	Latest []claim.ID
	// Open counts the earlier ones that are still open, and Closed those that stand but that a resolve has closed.
	// One that is withdrawn, has expired or has left the group is in neither.
	Open, Closed int
	// FellAtResolve is given if some are open and some closed. It says that the last resolve which the node accepted
	// left the finding below the threshold, as when it closed one of two witnesses, and a third has come since.
	FellAtResolve bool
}

// OpenClaimsOf returns those of a finding that is described or, if the threshold is joined, of its group.
func (v *View) OpenClaimsOf(f *Finding, s *Stage, t Threshold, earlier []claim.ID) (found OpenClaims, err error) {
	parts, err := v.partsAt(f, s, t.Joined)
	if err != nil {
		return found, err
	}
	known, err := v.statementsAmong(earlier, parts)
	if err != nil {
		return found, err
	}
	var latest []uint64
	var afterResolve uint64
	err = v.withEvaluationOf(parts, s.End, func(d *StepCache, r *Evaluation) error {
		for _, seq := range known {
			step := omittedStep{parts: parts, seq: seq, end: s.End, signerTable: v.SignerTable, withResolves: true}
			switch _, r, i, err := d.evaluationWith(v, r, step); {
			case err != nil:
				return err
			case r.IsOpen(i):
				found.Open++
			case r.Status(i) == counting.Stands:
				found.Closed++
			}
		}
		for i := d.below(s.End) - 1; i >= 0 && len(latest) < MostSightings; i-- {
			if r.IsOpen(i) {
				latest = append(latest, d.Claims[i].Seq)
			}
		}
		for _, c := range d.Claims[:d.below(s.End)] {
			if c.Role == counting.Resolution {
				afterResolve = c.Seq + 1
			}
		}
		return nil
	})
	if err == nil && found.Open > 0 && found.Closed > 0 {
		var then Finding
		then, _, err = v.ReplayAt(afterResolve, v.SignerTable).Finding(s.Number)
		found.FellAtResolve = !then.Meets(t)
	}
	found.Latest = make([]claim.ID, len(latest))
	for i := 0; i < len(latest) && err == nil; i++ {
		found.Latest[i], err = v.IDOf(latest[i])
	}
	return found, err
}

// partsAt returns a finding's stage or, if joined, those of its group in order of number.
func (v *View) partsAt(f *Finding, s *Stage, joined bool) ([]*Stage, error) {
	if !joined || f.Group == nil {
		return []*Stage{s}, nil
	}
	group, err := v.Joining().jointOf(f, s.Number)
	if err != nil {
		return nil, err
	}
	return group.stages(), nil
}

// statementsAmong returns the seqs of those claims that are held, and are observations or derivations in some findings.
func (v *View) statementsAmong(ids []claim.ID, parts []*Stage) (seqs []uint64, err error) {
	for i := range ids {
		seq, held, err := v.SeqOf(&ids[i])
		var r tally.Row
		if held && err == nil {
			r, err = v.Index.Row(seq)
		}
		if err != nil {
			return nil, err
		}
		if r.States() && slices.ContainsFunc(parts, func(s *Stage) bool { return s.Number == r.Finding && seq < s.End }) {
			seqs = append(seqs, seq)
		}
	}
	return seqs, nil
}

// withEvaluationOf is WithEvaluation for one finding, or for several as one.
func (v *View) withEvaluationOf(parts []*Stage, end uint64, fn func(*StepCache, *Evaluation) error) error {
	if len(parts) == 1 {
		return v.WithEvaluation(parts[0], v.SignerTable, fn)
	}
	return v.withJointStepCache(parts, end, v.SignerTable, func(d *StepCache) error {
		r, err := d.evaluate(v, &Stage{End: end}, d.below(end), v.SignerTable, true)
		if err != nil {
			return err
		}
		return fn(d, r)
	})
}
