package publish

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// parentIn returns the parent for a resolve that names only a finding. A retry gets the same, whatever has come since.
func (s *sealer) parentIn(id claim.FindingID, c *claim.Claim) ([]claim.ID, error) {
	parent, err := s.Queries.ResolveParent(s.agent.Name(), id, c.At, c.Body)
	if errors.Is(err, query.ErrNotFound) {
		return nil, ErrNoSuchFinding
	}
	return []claim.ID{parent}, err
}

// checkResolved refuses a resolve whose parent is known to state nothing.
func (s *sealer) checkResolved(parent claim.ID) error {
	held, known, err := s.parentOf(parent)
	if known && !held.Kind.States() {
		return invalid("parents", "is a claim of the kind %s; a resolve names an observation or a derivation, or gives finding instead", held.Kind)
	}
	return err
}
