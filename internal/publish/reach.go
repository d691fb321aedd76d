package publish

import "tallowreach.example/echomem/claim"

// OutOfReachError refuses a relay or a derivation of a Parent that is, or rests on, a claim from before the Horizon.
type OutOfReachError struct {
	Parent  claim.ID
	Horizon uint64
}

func (e *OutOfReachError) Error() string {
	return "parents: " + e.Parent.String() + " is or rests on a claim from before the horizon"
}

// checkReach applies a policy's Reach, without which a chain of claims would keep all its links for good. It lets a retry
// through. It cannot judge a parent that has yet to come, but will refuse the next link.
func (s *sealer) checkReach(p *Outcome, r *Draft) error {
	if r.Kind != claim.Relay && r.Kind != claim.Derive || !s.Registry.Policy().Reach {
		return nil
	}
	horizon := s.Horizon()
	i, err := s.Queries.AnyRestsBefore(r.Parents, horizon)
	if i < 0 || err != nil {
		return err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	}
	return &OutOfReachError{r.Parents[i], horizon}
}
