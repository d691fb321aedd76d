package publish

import (
	"errors"
	"math"
	"slices"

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
	// One that waits for its parent is in no finding yet, and so lists only that parent. An earlier attempt may have, at any level.
	forms := []claim.Claim{c, listingParent(c, r.Dated, 0), listingParent(c, r.Dated, c.Parents[0].Clock())}
	held, err := s.Store.Held([]claim.ID{p.ID, forms[1].ID(), forms[2].ID(), c.Parents[0]})
	if err != nil {
		return c, err
	}
	if earlier := slices.IndexFunc(held[:len(forms)], func(status store.Status) bool { return status != 0 }); earlier >= 0 {
		return forms[earlier], nil
	} else if held[3] != store.Accepted && s.Registry.View().Level() < ParentLevel {
		return forms[1], s.checkClock(p.ID)
	} else if held[3] != store.Accepted {
		return forms[2], s.checkClock(p.ID)
	}
	parent, _, err := s.parentOf(c.Parents[0])
	if err != nil {
		return c, err
	}
	onlyLooking := s.enrolment != s.agent.Enrolment()
	if repeats, err := s.repeatResolve(&c, parent.Finding); repeats || err != nil || onlyLooking {
		return c, err
	}
	if err := s.checkVoidsByName(&c); err != nil {
		return c, err
	}
	if err := s.fillResolve(&c, parent.Finding, r.Dated); err != nil {
		return c, err
	}
	if r.Dated && s.checkClock(p.ID) != nil {
		return c, s.passHorizon(&c, r)
	}
	return c, nil
}

// givesItsFix reports whether a draft's time is signed as a FixedAt, which may be from before the horizon.
func (s *sealer) givesItsFix(r *Draft) bool {
	return r.Kind == claim.Resolve && r.Dated && s.Registry.View().Level() >= Version8Level
}

// checkClock is checkHorizon for such a resolve. Expiry goes by ids, whose clocks can be later than their dates.
func (s *sealer) checkClock(id claim.ID) error { return s.checkHorizon(&claim.Claim{At: id.Clock()}) }

// passHorizon gives a new resolve the present as its After, since its id would be from before the horizon.
func (s *sealer) passHorizon(c *claim.Claim, r *Draft) error {
	if c.After = uint64(r.Now.UnixMicro()); c.After < s.floor {
		return ErrSlowClock
	}
	s.noteDate(c.After)
	return s.checkClock(c.ID())
}

// repeatResolve makes c a held resolve that differs from it only in what the node fills in, if there is one.
func (s *sealer) repeatResolve(c *claim.Claim, finding claim.FindingID) (bool, error) {
	held, err := s.Queries.ResolvesDated(s.agent.Name(), finding, c.At)
	for i := range held {
		attempt := *c
		attempt.After, attempt.FixedAt, attempt.Seen, attempt.Named = held[i].After, held[i].FixedAt, held[i].Seen, held[i].Named
		if attempt.ID() == held[i].ID() {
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
	if len(held.Dates) == 0 { // a list that is empty would make it a resolve that goes by its date
		*c = listingParent(*c, dated, 0)
		return nil
	}
	c.Seen, c.Named = claim.SeenOf(held.Dates), claim.NamedOf(held.NamedFrom, held.Named)
	return nil
}

// listingParent returns a resolve that lists only the clock in its parent's id, unless that is from after the fix.
func listingParent(c claim.Claim, dated bool, namedFrom uint64) claim.Claim {
	if dated {
		c.FixedAt = c.At
	}
	if parent := c.Parents[0]; !dated || parent.Clock() <= c.At {
		c.Seen, c.Named = claim.SeenOf([]claim.Sighting{{At: parent.Clock()}}), claim.NamedOf(namedFrom, []claim.ShortID{parent.Short()})
	}
	return c
}
