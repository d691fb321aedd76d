package publish

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// OutOfReachError refuses a relay or a derivation of a Parent that is, or rests on, a claim from before the Horizon.
type OutOfReachError struct {
	Parent  claim.ID
	Horizon uint64
}

func (e *OutOfReachError) Error() string {
	return "parents: " + e.Parent.String() + " is or rests on a claim from before the horizon"
}

// checkReach applies a policy's Reach, without which a chain of claims would keep all its links for good. It lets a retry
// through.
func (s *sealer) checkReach(p *Outcome, r *Draft) error {
	if r.Kind != claim.Relay && r.Kind != claim.Derive || !s.Registry.Policy().Reach {
		return nil
	}
	unknown, err := s.mustAwaitParents(r) // first, since they may come meanwhile
	if err != nil {
		return err
	}
	horizon := s.Horizon()
	i, err := s.Queries.AnyRestsBefore(r.Parents, horizon)
	if i < 0 && !unknown || err != nil {
		return err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	} else if i < 0 {
		return ErrReachUnknown
	}
	return &OutOfReachError{r.Parents[i], horizon}
}

// mustAwaitParents reports whether a draft can be neither judged nor let through. A sound node lets a missing parent pass, and
// refuses the next link. But every link may come to a new ephemeral machine, so a refilling node waits. It need not
// for a claim with one parent, which brings nothing else into the chain.
func (s *sealer) mustAwaitParents(r *Draft) (bool, error) {
	if !s.doubted || len(r.Parents) < 2 {
		return false, nil
	}
	held, err := s.Store.Held(slices.DeleteFunc(slices.Clone(r.Parents), func(id claim.ID) bool { return s.earlier[id] != nil }))
	return slices.ContainsFunc(held, func(status store.Status) bool { return status != store.Accepted }), err
}
