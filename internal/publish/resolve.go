package publish

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// ResolveLevel is the feature level from which every node of a lab can read a resolve.
const ResolveLevel = 2

// CheckLevel refuses a kind of claim that some node of the lab may not know yet.
func (p *Publisher) CheckLevel(kind claim.Kind) error {
	if kind != claim.Resolve {
		return nil
	}
	if level := p.Registry.View().Level(); level < ResolveLevel {
		return invalid("kind", "resolve needs feature level %d, and this lab is at %d. Once every node runs this release "+
			"(see `echomem upgrade status`), its operator raises the level with `echomem upgrade finalize --authority KEY`", ResolveLevel, level)
	}
	return nil
}

// parentIn returns the parent for a resolve that names only a finding. A retry gets the same, whatever has come since.
func (s *sealer) parentIn(id claim.FindingID, c *claim.Claim) ([]claim.ID, error) {
	parent, err := s.Store.ResolveParent(s.agent.Name(), id, c.At, c.Body)
	if errors.Is(err, store.ErrNotFound) {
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
