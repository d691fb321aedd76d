package query

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// Survey answers what a collector must know to choose the claims that stay, at one
// moment. It is not safe for concurrent use.
type Survey struct {
	*tally.Index
	v    *view
	runs map[uint64]string // some that RunOf has read
}

// Survey returns the survey of a moment, which is good as long as that is.
func (q *Queries) Survey(p tally.Pinned) *Survey {
	v := q.viewOf(context.Background(), p)
	return &Survey{Index: &v.ix, v: v}
}

// Census returns what the records say of the enrolments.
func (s *Survey) Census() *standing.Census { return s.v.census }

// Order compares claims by id. It leaves any error in *err.
func (s *Survey) Order(err *error) standing.Order { return s.v.order(err) }

// CountAtLeast reports whether a finding has at least a count, which must be above 0.
func (s *Survey) CountAtLeast(finding uint64, count int) (bool, error) {
	at, err := s.v.latest(finding)
	if err != nil || at.dead || int(at.Own.Size) < count {
		return false, err
	}
	f, err := s.v.numbers(&at, s.v.census, false)
	return f.Count >= count, err
}

// RunOf returns the run that a reference leads to. It remembers some, since the claims of an import share one.
func (s *Survey) RunOf(ref uint64) (string, error) {
	const mostRemembered = 32 << 10
	if run, known := s.runs[ref]; known {
		return run, nil
	} else if s.runs == nil || len(s.runs) == mostRemembered {
		s.runs = map[uint64]string{}
	}
	text, err := s.Run(tally.RunRef(ref), new(tally.RunText))
	if err == nil {
		s.runs[ref] = string(text)
	}
	return s.runs[ref], err
}

// Steps returns those of a finding's held claims that have a role in its count, in order of acceptance. It leaves nothing in memory.
func (s *Survey) Steps(finding uint64) (steps []standing.Claim, err error) {
	var d dossier
	listErr := s.EachInFinding(finding, 0, func(r *tally.Row) bool {
		if r.Role != standing.Bystander {
			step, stepErr := s.StepOf(r)
			step.Run, err = d.runNumber(s.v, step.Text)
			steps, err = append(steps, step.Claim), cmp.Or(stepErr, err)
		}
		return err == nil
	})
	return steps, cmp.Or(err, listErr)
}
