package publish

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

// The feature levels from which every node of a lab can read a resolve, and a block of version 6.
const ResolveLevel, Version6Level = 2, 3

// Version8Level is the feature level from which every node can read a copy, and the time of a fix.
const Version8Level = 5

// CheckLevel refuses a claim that some node of the lab may not be able to read yet.
func (p *Publisher) CheckLevel(c *claim.Claim) error {
	field, what, needs := "kind", "resolve", ResolveLevel
	if c.Copy {
		field, what, needs = "copy", "it", Version8Level
	} else if !c.GoesByDate() {
		field, what, needs = "payload", "version 8", Version8Level
	} else if !c.Line.IsZero() {
		field, what, needs = "line", "it", identity.CountingLevel
	} else if c.AfterResolve != 0 {
		field, what, needs = "payload", "version 7", identity.CountingLevel
	} else if c.BuiltAt != 0 {
		field, what, needs = "built_at", "it", Version6Level
	} else if c.Method != "" {
		field, what, needs = "method", "it", Version6Level
	} else if c.SameAs != "" {
		field, what, needs = "same_as", "it", Version6Level
	} else if c.Version() == 6 {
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

// Below Version6Level a request is signed in its older form: a retraction goes by its id, a key is heeded and
// left out, and a report is the run of a second claim. One that was made so keeps that form once the level is raised.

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
		r.Kind != claim.Retract && r.Report.IsZero() && r.Key.IsZero() || !s.Registry.View().WasBelow(Version6Level) {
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

// needsSecond reports whether a stored claim's report can be the run of a second claim, without counting in place of a run that is a copy.
// That is so if the run stands, if the second would be retracted with it, or if it would be a copy for as long as the run is.
func (s *sealer) needsSecond(id claim.ID, r *Draft) (bool, error) {
	held, err := s.Queries.Claim(id)
	if err != nil || held.Stands || held.Retracted {
		return held.Stands || held.Retracted && r.Dated, err
	}
	return s.Queries.ShareReport(id, r.Report)
}

// observeReports makes the second claims of a request that is stored.
func (s *sealer) observeReports(ctx context.Context, r *Request) error {
	if len(s.reports) == 0 {
		return nil
	}
	var firsts []*Outcome
	seconds, err := s.Publish(ctx, Request{Agent: r.Agent, Batch: true, Charge: r.Charge, Drafts: func(seal func(Draft) error) error {
		for _, report := range s.reports {
			if report.outcome.Err != nil {
				continue
			}
			second := report.draft
			needed, err := s.needsSecond(report.outcome.ID, &second)
			if err != nil {
				return err
			} else if needed {
				second.Run, second.ReportName, second.Report, second.Key = second.ReportName, "", claim.Digest{}, claim.Digest{}
				firsts = append(firsts, report.outcome)
				_ = seal(second) // its outcome has the error
			}
		}
		return nil
	}})
	for i, second := range seconds {
		firsts[i].Err, firsts[i].Copied = second.Err, firsts[i].Copied && second.Copied
	}
	return err
}
