package publish

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

// An observation with a run or a built_at cannot be dated after a resolve from a fast clock. If its node had that resolve
// when the code was built, or else by the time of the request, the node signs that fact into it, as its AfterResolve.

// noteResolveHeard gives a signed draft the AfterResolve that an earlier attempt had, or else that it needs, and signs it again.
func (s *sealer) noteResolveHeard(p *Outcome, r *Draft) error {
	resolves, err := s.resolvesOvertaking(p, r)
	if len(resolves.Dates) == 0 || err != nil {
		return err
	}
	date, err := s.earlierNote(r, resolves.Dates)
	if date == 0 && err == nil && !r.Dated && resolves.Heard > r.BuiltAt { // a time that the agent chose fixes the id
		var made bool
		if made, err = s.wasMade(p, r); !made {
			date = resolves.Heard
		}
	}
	if date == 0 || err != nil {
		return err
	}
	r.AfterResolve = date
	return s.sign(p, r)
}

func (s *sealer) resolvesOvertaking(p *Outcome, r *Draft) (query.Overtaking, error) {
	if r.Kind != claim.Observe || r.Run == "" && r.BuiltAt == 0 || r.older || s.Registry.View().Level() < identity.CountingLevel {
		return query.Overtaking{}, nil
	}
	return s.Queries.ResolvesOvertaking(p.finding, r.At, cmp.Or(r.BuiltAt, r.At))
}

// earlierNote returns the one of some dates that an earlier attempt has as its AfterResolve, or 0.
func (s *sealer) earlierNote(r *Draft, dates []uint64) (uint64, error) {
	attempt := *r
	slices.Sort(dates)
	for _, attempt.AfterResolve = range slices.Compact(dates) {
		if made, err := s.wasMadeAt(&attempt, r.At, s.wasMade); made || err != nil {
			return attempt.AfterResolve, err
		}
	}
	return 0, nil
}

// wasNoted reports whether an earlier attempt of a signed draft has an AfterResolve.
func (s *sealer) wasNoted(p *Outcome, r *Draft) (bool, error) {
	resolves, err := s.resolvesOvertaking(p, r)
	if err != nil {
		return false, err
	}
	date, err := s.earlierNote(r, resolves.Dates)
	return date != 0, err
}
