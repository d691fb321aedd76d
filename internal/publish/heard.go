package publish

import (
	"cmp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// An observation with a run or a built_at cannot be dated after a resolve from a fast clock. If its node had that resolve
// when the code was built, or else by the time of the request, the node signs that fact into it, as its AfterResolve.

// noteResolveHeard gives a signed draft the AfterResolve that an earlier attempt had, or else that it needs, and signs it again.
func (s *sealer) noteResolveHeard(p *Outcome, r *Draft) error {
	resolves, err := s.resolvesOvertaking(p, r)
	if err != nil {
		return err
	}
	date, err := s.earlierNote(r, resolves.Followed)
	if date == 0 && err == nil && r.follows(resolves.Heard) {
		var made bool
		if made, err = s.wasMade(p, r); !made {
			date = s.lastBefore(r, query.Closing{Group: resolves.Group, At: resolves.Heard})
		}
	}
	if date == 0 || err != nil {
		return err
	}
	if r.AfterResolve = date; s.moved != nil { // so that a later resolve of the batch passes it
		followed := query.Closing{Group: resolves.Group, At: date}
		s.moved[followed] = move{r.At, max(s.moved[followed].to, date+1)}
	}
	return s.sign(p, r)
}

// lastBefore returns the date of a resolve that was heard, or that to which the batch has moved a further one from before a draft's code.
func (s *sealer) lastBefore(r *Draft, heard query.Closing) uint64 {
	if further := s.movedResolves[heard]; further.from < cmp.Or(r.BuiltAt, r.At) {
		return max(heard.At, further.to)
	}
	return heard.At
}

// follows reports whether a new request is to follow a resolve of some date, which its node had heard.
func (r *Draft) follows(resolve uint64) bool {
	if r.Dated { // a time that the agent chose fixes the id
		return false
	}
	// A built_at is by another clock than the node's. One that is a little slow would take the last builds before a right resolve for later.
	return resolve > r.At && (r.BuiltAt == 0 || resolve > r.At+query.DateTolerance)
}

func (s *sealer) resolvesOvertaking(p *Outcome, r *Draft) (query.Overtaking, error) {
	canMove := r.Run == "" && r.BuiltAt == 0
	if r.Kind != claim.Observe || canMove || r.older || !s.Registry.View().WasBelow(Version8Level) {
		return query.Overtaking{}, nil
	}
	return s.Queries.ResolvesOvertaking(p.finding, s.agent.Name(), r.At, cmp.Or(r.BuiltAt, r.At))
}

// earlierNote returns the one of some dates that an earlier attempt has as its AfterResolve, or 0.
func (s *sealer) earlierNote(r *Draft, dates []uint64) (uint64, error) {
	attempt := *r
	for _, attempt.AfterResolve = range dates {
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
	date, err := s.earlierNote(r, resolves.Followed)
	return date != 0, err
}
