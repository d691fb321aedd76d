package expiry

import (
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/standing"
)

// sweep goes once over the claims, last first, so that it knows whether one stays when it comes to it. It gathers a
// finding's old steps on the way, and judges the finding once it has passed them all. Only what that keeps is read again.
type sweep struct {
	*Marking
	claims Claims
	// The findings that were pinned beforehand were counted among the claims below knownEnd.
	knownEnd uint64

	// joined is the findings with a step that is not old, and recounted those where such a step can change the count.
	joined, recounted seqset.Set
	gathered          gathered

	// The finding in hand: its steps, their runs, and the seqs of those without parents.
	steps        []standing.Claim
	texts, roots []uint64
}

func (s *sweep) run(ctx context.Context) error {
	s.gathered.lists = map[uint64]place{}
	reach := max(s.lastOld, s.pinned.Max())
	err := each(ctx, func(fn func(*standing.Linked) bool) error { return s.claims.EachBack(reach, fn) }, func(c *standing.Linked) error {
		if err := s.judgeFrom(ctx, c.Seq+1); err != nil {
			return err
		}
		s.pass(c)
		return nil
	})
	if err != nil {
		return err
	}
	return s.judgeFrom(ctx, 0)
}

func (s *sweep) pass(c *standing.Linked) {
	if c.Seq >= s.knownEnd && (c.Role == standing.Retraction || c.Text != 0) {
		s.pinned.Remove(c.Finding)
	}
	old := s.old.Contains(c.Seq)
	pinned := old && c.Seq < s.knownEnd && s.pinned.Contains(c.Finding)
	switch {
	case pinned || c.Role == standing.Bystander || c.Finding > s.lastOld:
	case !old:
		if s.joined.Add(c.Finding); c.Role != standing.Borrowed && s.keepCount > 0 {
			s.recounted.Add(c.Finding)
		}
	// A finding's first claim matters to others only if it has some, or a count of 1 pins it.
	case c.Finding != c.Seq || s.keepCount == 1 || s.joined.Contains(c.Finding) || s.gathered.reaches(c.Finding):
		s.gathered.add(c.Finding, step{Claim: c.Claim, text: c.Text, root: len(c.Parents) == 0})
	}
	if pinned || c.Kind == claim.Retract {
		s.Doomed.Remove(c.Seq)
	}
	if len(c.Parents) > 0 && (!old || !s.Doomed.Contains(c.Seq)) {
		for _, parent := range c.Parents {
			if parent <= s.lastOld {
				s.Doomed.Remove(parent)
			}
		}
	}
}

// judgeFrom judges the findings from a seq on, which the sweep has got down to.
func (s *sweep) judgeFrom(ctx context.Context, seq uint64) (err error) {
	for s.swept = seq; err == nil && s.gathered.reaches(seq); {
		s.steps, s.texts, s.roots = s.steps[:0], s.texts[:0], s.roots[:0]
		finding := s.gathered.take(func(step *step) {
			if s.steps, s.texts = append(s.steps, step.Claim), append(s.texts, step.text); step.root {
				s.roots = append(s.roots, step.Seq)
			}
		})
		if err = s.judge(finding); err == nil {
			err = s.finishWork(ctx, s.claims)
		}
	}
	return err
}

// judge keeps the finding in hand whole if it is pinned, and its deciders if any of it stays so far.
func (s *sweep) judge(finding uint64) (err error) {
	pinned, joined := s.pinned.Contains(finding), s.joined.Contains(finding)
	stays := joined || slices.ContainsFunc(s.steps, func(c standing.Claim) bool { return !s.Doomed.Contains(c.Seq) })
	if !pinned {
		if err = s.numberRuns(); err == nil {
			pinned, err = s.pins(finding)
		}
	}
	switch {
	case err != nil:
	case pinned:
		s.pinned.Add(finding)
		for i := range s.steps {
			s.keepStep(s.steps[i].Seq, s.roots)
		}
	default:
		if s.several.Add(finding); stays && s.settled.Add(finding) {
			err = s.decide(s.claims, s.steps, s.roots)
		}
	}
	return err
}

// numberRuns fills in the Run of each step in hand.
func (s *sweep) numberRuns() error {
	var numbers map[string]uint32
	for i, text := range s.texts {
		if text == 0 || len(s.steps) == 1 {
			continue
		}
		run, err := s.claims.RunOf(text)
		if err != nil {
			return err
		} else if numbers == nil {
			numbers = make(map[string]uint32, len(s.steps))
		}
		if s.steps[i].Run = numbers[run]; s.steps[i].Run == 0 {
			s.steps[i].Run, numbers[run] = uint32(i+1), uint32(i+1)
		}
	}
	return nil
}

// pins reports whether the finding in hand has the count that keeps it.
func (s *sweep) pins(finding uint64) (_ bool, err error) {
	if s.recounted.Contains(finding) {
		return s.claims.CountAtLeast(finding, s.keepCount)
	}
	own := 0
	for i := range s.steps {
		if s.steps[i].Role == standing.Own {
			own++
		}
	}
	if s.keepCount == 0 || own < s.keepCount {
		return false, nil
	}
	reckoning := standing.NewReckoning()
	reckoning.Extend(s.steps, s.claims.Census(), s.claims.Order(&err))
	return int(reckoning.After(len(s.steps)).Count) >= s.keepCount, err
}
