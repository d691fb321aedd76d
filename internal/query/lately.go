package query

import (
	"context"
	"time"

	"tallowreach.example/echomem/claim"
)

// mostLateSteps bounds how far WasLately goes back in a busy finding.
const mostLateSteps = 64

// WasLately reports whether a finding passes a test now, or did before one of the claims that it has gained within a span.
func (q *Queries) WasLately(ctx context.Context, id claim.FindingID, within time.Duration, test func(Finding) bool) (bool, error) {
	return Answer(ctx, q, func(v *View) (bool, error) {
		since := uint64(v.Arrivals.Now().Add(-within).UnixMicro())
		s, err := v.Find(&id)
		for back := 0; err == nil; back++ {
			if f, err := v.WholeFinding(&s); err != nil || test(f) {
				return err == nil, err
			} else if s.Steps <= 1 || back == mostLateSteps {
				return false, nil
			}
			if last, err := v.load(s.Seq); err != nil || v.Arrivals.Of(last.Record.Position).At() < since {
				return false, err
			}
			s, err = v.StageBefore(s.Number, s.Seq)
		}
		return false, err
	})
}
