package checker

import (
	"cmp"
	"maps"
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// A claim is first-hand if it is an observation, or a derivation whose roots are all its signer's own.
// It is live if it is first-hand, and neither revoked, retracted nor voided. A live claim stands
// unless the lowest live claim with its run, in its finding, is another origin's.

// byID orders claims as their ids do. The clock is known even where no node showed the id.
func byID(a, b *claim) int { return cmp.Or(cmp.Compare(a.clock, b.clock), cmp.Compare(a.id, b.id)) }

// learnRoots notes what follows from the observations at or beneath c.
func (c *claim) learnRoots(roots []*claim) {
	c.firstHand = c.states() && !slices.ContainsFunc(roots, func(root *claim) bool { return root.agent != c.agent })
	for _, root := range roots {
		if run := root.request.Run; c.firstHand && run != "" && (c.run == "" || run < c.run) {
			c.run = run
		}
	}
}

// states reports whether c makes a statement of its own.
func (c *claim) states() bool {
	return c.request.Kind == httpapi.Observe || c.request.Kind == httpapi.Derive
}

// withdraws reports whether c is a retraction with a parent that it may have.
func (c *claim) withdraws() bool {
	return c.request.Kind == httpapi.Retract && !c.unfounded && c.parents[0].states() && c.parents[0].agent == c.agent
}

// linkWithdrawals gives each claim the retractions and voids that withdraw it.
func (m *model) linkWithdrawals() {
	for _, f := range m.findings {
		slices.SortFunc(f.claims, byID)
		retractions := where(f.claims, (*claim).withdraws)
		for _, c := range where(f.claims, (*claim).states) {
			c.retractions = where(retractions, func(r *claim) bool { return r.agent == c.agent && byID(c, r) < 0 })
			c.voids = slices.DeleteFunc(slices.Clone(m.voided[c.agent]), func(e *history.Event) bool { return c.at < e.Since || c.at >= e.Before })
		}
	}
}

func (v view) mustBeLive(c *claim) bool {
	return c.firstHand && v.mustReflect(c) && v.mustCount(c.agent) && !v.mayBeWithdrawn(c)
}

func (v view) mayBeLive(c *claim) bool {
	return c.firstHand && v.mayHold(c) && v.mayCount(c.agent) && !v.mustBeWithdrawn(c)
}

// contest is the origins that can have the lowest live claim of one run.
type contest struct {
	origins []string
	won     bool // one of them surely has
}

// standing returns f's count, and the claims that can stand in it, in the order of their ids.
func (v view) standing(f *finding) (count span, claims []*claim) {
	sure, possible, runless := map[string]bool{}, map[string]bool{}, map[string]bool{}
	contests, anyLive := map[string]*contest{}, false
	for _, c := range where(f.claims, v.mayBeLive) {
		live := v.mustBeLive(c)
		anyLive = anyLive || live
		if c.run == "" {
			if runless[c.agent] = true; live {
				sure[c.agent] = true
			}
		} else {
			run := cmp.Or(contests[c.run], &contest{})
			if contests[c.run] = run; !run.won {
				run.origins, run.won = distinct(append(run.origins, c.agent)), live
			}
			if !slices.Contains(run.origins, c.agent) {
				continue
			}
		}
		possible[c.agent], claims = true, append(claims, c)
	}
	for run := range maps.Values(contests) {
		if run.won && len(run.origins) == 1 {
			sure[run.origins[0]] = true
		}
	}
	if count = (span{len(sure), min(len(possible), len(runless)+len(contests))}); anyLive {
		count.least = max(count.least, 1)
	}
	return count, claims
}

// standingRoots is the number of counted origins that have a root which is not withdrawn.
func (v view) standingRoots(roots []*claim) span {
	return span{len(originsOf(where(roots, v.mustBeLiveRoot))), len(originsOf(where(roots, v.mayBeLive)))}
}

// mustBeLiveRoot is mustBeLive beneath a claim that the node has shown, and so holds.
func (v view) mustBeLiveRoot(c *claim) bool { return v.mustCount(c.agent) && !v.mayBeWithdrawn(c) }
