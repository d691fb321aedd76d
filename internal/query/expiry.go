package query

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// Evaluate calls fn with the statuses of a finding's claims, and what they were worked out from.
func (s *Survey) Evaluate(finding uint64, fn func(*counting.Evaluation, counting.Facts)) error {
	at, err := s.v.Latest(finding)
	if err != nil || at.Dead {
		return err
	}
	return s.v.WithEvaluation(&at, s.v.SignerTable, func(d *StepCache, r *Evaluation) (err error) {
		fn(r.Evaluation, d.facts(s.v, r, s.v.SignerTable, &err))
		return err
	})
}

// AnyRestsBefore returns the index of the first of some ids that is accepted, and has a clock below one or an ancestor that does, or -1.
func (q *Queries) AnyRestsBefore(ids []claim.ID, clock uint64) (index int, err error) {
	return Answer(context.Background(), q, func(v *View) (int, error) {
		return v.firstAccepted(ids, func(r tally.Row) (bool, error) {
			oldest, err := v.Index.Oldest(&r)
			return oldest < clock, err
		})
	})
}
