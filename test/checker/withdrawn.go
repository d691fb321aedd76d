package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

func (v view) mustBeVoided(c *claim) bool { return slices.ContainsFunc(c.voids, v.mustKnow) }
func (v view) mayBeVoided(c *claim) bool  { return slices.ContainsFunc(c.voids, v.mayKnow) }

// mustBeRetracted reports whether the node has to hold a retraction that withdraws c, and is not withdrawn itself.
func (v view) mustBeRetracted(c *claim) bool {
	return slices.ContainsFunc(c.retractions, func(r *claim) bool { return v.mustHold(r) && v.mustBeValid(r) })
}

func (v view) mayBeRetracted(c *claim) bool {
	return slices.ContainsFunc(c.retractions, func(r *claim) bool { return v.mayHold(r) && v.mayBeValid(r) })
}

// mustBeValid reports whether c, if the node holds it, is surely neither revoked, voided nor retracted.
func (v view) mustBeValid(c *claim) bool {
	return v.mustCount(c.agent) && !v.mayBeVoided(c) && !v.mayBeRetracted(c)
}

func (v view) mayBeValid(c *claim) bool {
	return v.mayCount(c.agent) && !v.mustBeVoided(c) && !v.mustBeRetracted(c)
}

// withdrawals returns the values of withdrawn_by that can be true of c, and whether one has to be.
// A revocation alone marks nothing as retracted, and need not mark a conclusion either.
func (v view) withdrawals(c *claim) (causes []string, sure bool) {
	concludes := c.firstHand && c.request.Kind == httpapi.Derive
	for cause, possible := range map[string]bool{
		httpapi.ByRetraction: v.mayBeRetracted(c),
		httpapi.ByVoid:       v.mayBeVoided(c),
		httpapi.ByRoots:      concludes && !c.hasRoots(v.mustBeValid),
	} {
		if possible {
			causes = append(causes, cause)
		}
	}
	lostRoots := concludes && len(c.runs) <= maxRuns && v.mustCount(c.agent) && !c.hasRoots(v.mayBeValid)
	return causes, lostRoots || v.mustBeVoided(c) || v.mustBeRetracted(c)
}

// judgeWithdrawn judges what a node says of the source of c.
func (k *checker) judgeWithdrawn(v view, c *claim, shown httpapi.Claim) {
	source, _ := sourceOf(c)
	fits := func(v view) bool {
		causes, sure := v.withdrawals(source)
		if !shown.Retracted {
			return !sure
		}
		return slices.Contains(causes, shown.WithdrawnBy) || shown.WithdrawnBy == "" && len(causes) > 0
	}
	switch causes, sure := v.withdrawals(source); {
	case !fits(v):
		k.fail(v.blame(Counts, fits), v.Event, "%s has retracted %v by %q; its source %s can be withdrawn by %v, and has to be: %v",
			c.id, shown.Retracted, shown.WithdrawnBy, source.id, causes, sure)
	case shown.Retracted != (shown.WithdrawnBy != ""):
		k.fail(Explains, v.Event, "%s has retracted %v and withdrawn_by %q", c.id, shown.Retracted, shown.WithdrawnBy)
	}
}

// judgeStands judges what a node says of an observation or derivation that it holds. A list may say nothing.
func (k *checker) judgeStands(v view, c *claim, shown httpapi.Claim) {
	if shown.Stands == nil {
		if shown.Count != nil && (v.Op == history.Publish || v.Op == history.Read) {
			k.fail(Explains, v.Event, "nothing says whether %s stands", c.id)
		}
		return
	}
	v.alsoHeld = func(other *claim) bool { return other == c }
	fits := func(v view) bool {
		if !c.firstHand {
			return !*shown.Stands
		}
		s := v.standing(c.finding)
		return *shown.Stands && slices.Contains(s.may, c) || !*shown.Stands && !slices.Contains(s.must, c)
	}
	switch {
	case !fits(v), *shown.Stands && shown.Retracted:
		k.fail(v.blame(Counts, fits), v.Event, "%s, of %v, has stands %v and retracted %v: %s", c.id, c.finding.statement, *shown.Stands, shown.Retracted, shown.Why)
	case *shown.Stands && shown.Why != "", !*shown.Stands && shown.Why == "" && !shown.Retracted && v.mustCount(c.agent):
		k.fail(Explains, v.Event, "%s has stands %v and why %q", c.id, *shown.Stands, shown.Why)
	}
}
