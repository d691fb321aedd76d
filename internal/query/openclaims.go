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
	// FellAtResolve is given if some are open and some closed. It says that a resolve since those, or else the last,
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
	var resolves []uint64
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
		latest = v.chooseSightings(d.Claims[:d.below(s.End)], r, t)
		for _, c := range d.Claims[:d.below(s.End)] {
			if c.Role == counting.Resolution {
				resolves = append(resolves, c.Seq)
			}
		}
		return nil
	})
	if err == nil && found.Open > 0 && found.Closed > 0 {
		since, _ := slices.BinarySearch(resolves, slices.Max(known))
		found.FellAtResolve, err = v.fellAtAny(s.Number, t, resolves[max(0, min(since, len(resolves)-1)):])
	}
	found.Latest = make([]claim.ID, len(latest))
	for i := 0; i < len(latest) && err == nil; i++ {
		found.Latest[i], err = v.IDOf(latest[i])
	}
	return found, err
}

// chooseSightings returns the seqs of some open claims, the last first. It prefers those that the threshold needs,
// so that no resolve can make the finding fall and leave them all open.
func (v *View) chooseSightings(claims []counting.Claim, r *Evaluation, t Threshold) (seqs []uint64) {
	// choose takes the latest claim for each of so many keys.
	choose := func(most int, keyOf func(*counting.Claim) (key any, counts bool)) {
		seen := map[any]bool{}
		for i := len(claims) - 1; i >= 0 && len(seen) < most && len(seqs) < MostSightings; i-- {
			if !r.IsOpen(i) {
				continue
			}
			if key, counts := keyOf(&claims[i]); counts && !seen[key] {
				seen[key] = true
				if !slices.Contains(seqs, claims[i].Seq) {
					seqs = append(seqs, claims[i].Seq)
				}
			}
		}
	}
	bySeq := func(c *counting.Claim) (any, bool) { return c.Seq, true }
	choose(1, bySeq)
	choose(t.MinNodes, func(c *counting.Claim) (any, bool) { return v.SignerTable.Node(c.Enrolment), c.Role == counting.Own })
	choose(t.MinMethods, func(c *counting.Claim) (any, bool) { return c.Method, c.Method != 0 })
	choose(t.MinCount, func(c *counting.Claim) (any, bool) { return v.SignerTable.Origin(c.Enrolment), c.Role == counting.Own })
	choose(MostSightings, bySeq)
	slices.Sort(seqs)
	slices.Reverse(seqs)
	return seqs
}

// mostReplayedResolves bounds the work of one question.
const mostReplayedResolves = 16

// fellAtAny reports whether one of some resolves left a finding below a threshold. With none, or too many to replay,
// it is taken to have fallen: a second page is better than none.
func (v *View) fellAtAny(finding uint64, t Threshold, resolves []uint64) (bool, error) {
	if len(resolves) == 0 || len(resolves) > mostReplayedResolves {
		return true, nil
	}
	for _, seq := range resolves {
		if then, _, err := v.ReplayAt(seq+1, v.SignerTable).Finding(finding); err != nil || !then.Meets(t) {
			return true, err
		}
	}
	return false, nil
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
