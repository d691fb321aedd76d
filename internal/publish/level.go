package publish

import (
	"tallowreach.example/echomem/claim"
)

// Version8Level is the feature level from which every node can read a copy, and the time of a fix.
const Version8Level = 5

// ParentLevel is the feature level from which every node closes a pending resolve's parent by its id. See claim.ClosesParent.
const ParentLevel = 6

// CheckLevel refuses a claim that some node of the lab may not be able to read yet.
func (p *Publisher) CheckLevel(c *claim.Claim) error {
	level := p.Registry.View().Level()
	if c.Version() < 8 || level >= Version8Level {
		return nil
	}
	field, what := "payload", "version 8"
	if c.Copy {
		field, what = "copy", "it"
	}
	return invalid(field, "%s needs feature level %d, and this lab is at %d. Once every node runs this release "+
		"(see `echomem upgrade status`), its operator raises the level with `echomem upgrade finalize --authority KEY`", what, Version8Level, level)
}

// Below version6Level a request was signed in an older form: a retraction went by its id, and a key and a report were left out.
// A request that is repeated since then, as when a file is imported again, is answered with that claim.
const version6Level = 3

func (r *Draft) putInForm(c *claim.Claim) {
	c.ByOwnTime = c.Kind == claim.Retract && !r.older
	if r.older {
		c.Report, c.Key = claim.Digest{}, claim.Digest{}
	}
}

// signInItsForm is sign, in the form that an earlier attempt had.
func (s *sealer) signInItsForm(p *Outcome, r *Draft) error {
	if err := s.sign(p, r); err != nil {
		return err
	}
	made, err := s.wasMadeOlder(p, r)
	if !made || err != nil {
		return err
	}
	r.older = true
	return s.sign(p, r)
}

// wasMadeOlder is wasMade for the older form of a request that is signed in version 6.
func (s *sealer) wasMadeOlder(p *Outcome, r *Draft) (bool, error) {
	if r.older || r.Version() > 6 || r.BuiltAt != 0 || r.Method != "" || r.SameAs != "" ||
		r.Kind != claim.Retract && r.Report.IsZero() && r.Key.IsZero() || !s.Registry.View().WasBelow(version6Level) {
		return false, nil
	}
	c, _, err := claim.Decode(p.block.Payload)
	if err != nil {
		return false, err
	}
	attempt, draft := *p, *r
	draft.older = true
	draft.putInForm(&c)
	attempt.ID = c.ID()
	return s.wasMade(&attempt, &draft)
}
