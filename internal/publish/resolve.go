package publish

import (
	"errors"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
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

// listSightings signs a resolve again, with the time of its fix and the sightings that this node holds. A retry gets those of its earlier attempt.
func (s *sealer) listSightings(p *Outcome, r *Draft) error {
	if s.Registry.View().Level() < Version8Level {
		return nil
	}
	var c claim.Claim
	var err error
	if s.unstored { // it will be postponed, and must not decide for any attempt
		c, err = s.listed(p, r)
	} else {
		c, err = agree(s, p.ID, func() (claim.Claim, error) { return s.listed(p, r) })
	}
	if err == nil {
		p.block, p.ID, err = claim.Seal(c, nil)
	}
	return err
}

// listed returns a resolve with its FixedAt, Seen and Named.
func (s *sealer) listed(p *Outcome, r *Draft) (claim.Claim, error) {
	c, _, err := claim.Decode(p.block.Payload)
	if err != nil {
		return c, err
	}
	// One that waits for its parent is in no finding yet, and so lists only that parent. An earlier attempt may have.
	waiting := c
	if err := s.fillResolve(&waiting, claim.FindingID{}, r.Dated); err != nil {
		return c, err
	}
	held, err := s.Store.Held([]claim.ID{p.ID, waiting.ID(), c.Parents[0]})
	if err != nil || held[0] != 0 { // it was signed with no list, below Version8Level
		return c, err
	} else if held[1] != 0 || held[2] != store.Accepted {
		return waiting, nil
	}
	parent, _, err := s.parentOf(c.Parents[0])
	if err != nil {
		return c, err
	}
	repeats, err := s.repeatResolve(&c, parent.Finding)
	if !repeats && err == nil {
		err = s.fillResolve(&c, parent.Finding, r.Dated)
	}
	return c, err
}

// repeatResolve makes c a held resolve that differs from it only in what the node fills in, if there is one.
func (s *sealer) repeatResolve(c *claim.Claim, finding claim.FindingID) (bool, error) {
	held, err := s.Queries.ResolvesDated(s.agent.Name(), finding, c.At)
	for i := range held {
		attempt := *c
		if attempt.FixedAt, attempt.Seen, attempt.Named = held[i].FixedAt, held[i].Seen, held[i].Named; attempt.ID() == held[i].ID() {
			*c = attempt
			return true, err
		}
	}
	return false, err
}

// fillResolve gives a new resolve its FixedAt, Seen and Named. A date that the agent chose is the fix's, and it closes nothing later.
func (s *sealer) fillResolve(c *claim.Claim, finding claim.FindingID, dated bool) error {
	until := uint64(math.MaxUint64)
	if dated {
		c.FixedAt, until = c.At, c.At
	}
	held, err := s.Queries.SightingsIn(finding, until)
	if err != nil {
		return err
	}
	if held.Built && !dated && !s.unstored {
		return invalid("at", "is needed, since this finding has a sighting with a built_at. Give the time of the fix's commit, "+
			"so that a crash in the fix reopens the finding, and one in older code does not")
	}
	// Its parent may have yet to arrive. A list that is empty would make it a resolve that goes by its date.
	if parent := c.Parents[0].Clock(); len(held.Dates) == 0 && parent <= until {
		held.Dates, held.Named = []claim.Sighting{{At: parent}}, []claim.ShortID{c.Parents[0].Short()}
	}
	if c.Seen = claim.SeenOf(held.Dates); c.Seen != "" {
		c.Named = claim.NamedOf(held.NamedFrom, held.Named)
	}
	return nil
}
