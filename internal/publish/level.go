package publish

import "tallowreach.example/echomem/claim"

// The feature levels from which every node of a lab can read a resolve, and a block of version 6.
const ResolveLevel, Version6Level = 2, 3

// CheckLevel refuses a claim that some node of the lab may not be able to read yet.
func (p *Publisher) CheckLevel(c *claim.Claim) error {
	field, what, needs := "kind", "resolve", ResolveLevel
	if c.Version() == 6 {
		field, what, needs = "payload", "version 6", Version6Level
	} else if c.Kind != claim.Resolve {
		return nil
	}
	if level := p.Registry.View().Level(); level < needs {
		return invalid(field, "%s needs feature level %d, and this lab is at %d. Once every node runs this release "+
			"(see `echomem upgrade status`), its operator raises the level with `echomem upgrade finalize --authority KEY`", what, needs, level)
	}
	return nil
}
