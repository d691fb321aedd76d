package query

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// Reckon calls fn with the fates of a finding's claims, and what they were worked out from.
func (s *Survey) Reckon(finding uint64, fn func(*counting.Reckoning, counting.Facts)) error {
	at, err := s.v.Latest(finding)
	if err != nil || at.Dead {
		return err
	}
	return s.v.WithReckoning(&at, s.v.Census, func(d *Dossier, r *Reckoning) (err error) {
		fn(r.Reckoning, d.facts(s.v, r, s.v.Census, &err))
		return err
	})
}

// AnyRestsBefore returns the index of the first of some ids that is accepted, and has a clock below one or an ancestor that does, or -1.
func (q *Queries) AnyRestsBefore(ids []claim.ID, clock uint64) (index int, err error) {
	return Answer(context.Background(), q, func(v *View) (int, error) {
		for i := range ids {
			seq, held, err := v.SeqOf(&ids[i])
			if err != nil {
				return -1, err
			} else if !held {
				continue
			}
			for stack, seen := []uint64{seq}, map[uint64]bool{}; len(stack) > 0; {
				seq, stack = stack[len(stack)-1], stack[:len(stack)-1]
				if seen[seq] {
					continue
				}
				seen[seq] = true
				if brief, err := v.Brief(seq); err != nil || brief.ID.Clock() < clock {
					return i, err
				}
				if stack, err = v.Index.Parents(stack, seq); err != nil {
					return -1, err
				}
			}
		}
		return -1, nil
	})
}
