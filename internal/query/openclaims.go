package query

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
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
}

// OpenClaimsOf returns those of a finding that is described or, if joined, of its group.
func (v *View) OpenClaimsOf(f *Finding, s *Stage, joined bool, earlier []claim.ID) (found OpenClaims, err error) {
	var known, latest []uint64
	for i := range earlier {
		seq, held, err := v.SeqOf(&earlier[i])
		if err != nil {
			return found, err
		} else if held {
			known = append(known, seq)
		}
	}
	err = v.withEvaluationOf(f, s, joined, func(d *StepCache, r *Evaluation) error {
		for _, seq := range known {
			switch i := d.below(seq); {
			case i >= r.Len() || d.Claims[i].Seq != seq:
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
		return nil
	})
	found.Latest = make([]claim.ID, len(latest))
	for i := 0; i < len(latest) && err == nil; i++ {
		found.Latest[i], err = v.IDOf(latest[i])
	}
	return found, err
}

// withEvaluationOf is WithEvaluation for a finding as it stands or, if joined, for its group.
func (v *View) withEvaluationOf(f *Finding, s *Stage, joined bool, fn func(*StepCache, *Evaluation) error) error {
	if !joined || f.Group == nil {
		return v.WithEvaluation(s, v.SignerTable, fn)
	}
	group, err := v.Joining().jointOf(f, s.Number)
	if err != nil {
		return err
	}
	return v.withJointStepCache(slices.SortedFunc(slices.Values(group.parts), byNumber), func(d *StepCache) error {
		r, err := d.evaluate(v, &Stage{End: s.End}, d.below(s.End), v.SignerTable, true)
		if err != nil {
			return err
		}
		return fn(d, r)
	})
}
