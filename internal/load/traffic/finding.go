package traffic

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// Statement identifies a finding. Body is empty where there is a verdict.
type Statement struct{ Subject, Verdict, Body string }

// Finding is a statement and the claims planned on it.
type Finding struct {
	Statement
	claims []*Claim
}

// Span returns how many claims were planned from its first to its last.
func (f *Finding) Span() int { return f.claims[len(f.claims)-1].Seq - f.claims[0].Seq }

// Tally holds a finding's three numbers.
type Tally struct{ Count, Cited, Claims int }

// AtMost reports whether none of t's numbers exceeds other's.
func (t Tally) AtMost(other Tally) bool {
	return t.Count <= other.Count && t.Cited <= other.Cited && t.Claims <= other.Claims
}

// Bounds returns the least and the most that a lab at rest may answer. They
// are equal when every claim of the finding was stored. Call it only after the
// generator has stopped.
func (f *Finding) Bounds() (least, most Tally) {
	j := judge{retractions: map[int][]*Claim{}, runs: map[string][]*Claim{}}
	for _, c := range f.claims {
		if c.Kind == claim.Retract {
			j.retractions[c.Agent] = append(j.retractions[c.Agent], c)
		} else if c.firstHand() && c.run != "" {
			j.runs[c.run] = append(j.runs[c.run], c)
		}
	}
	return f.tally(j, surely), f.tally(j, possibly)
}

func (f *Finding) tally(j judge, how certainty) Tally {
	var standing, cited origins
	claims := 0
	for _, c := range f.claims {
		if !how.held(c) {
			continue
		}
		claims++
		cited = cited.union(c.origins)
		if j.stands(c, how) {
			standing = standing.union(c.origins)
		}
	}
	return Tally{Count: standing.len(), Cited: cited.len(), Claims: claims}
}

// A certainty says how to read the claims whose publish failed, which may or
// may not be held and have no known id. What surely stands is not possibly withdrawn.
type certainty bool

const (
	surely   certainty = true
	possibly certainty = false
)

func (how certainty) held(c *Claim) bool {
	return c.Fate() == Stored || how == possibly && c.Fate() >= Unknown
}

func (how certainty) lower(a, b *Claim) bool {
	if a.Fate() < Pending || b.Fate() < Pending {
		return how == possibly
	}
	return a.id.Compare(b.id) < 0
}

// A judge decides which of one finding's claims stand.
type judge struct {
	retractions map[int][]*Claim    // by agent
	runs        map[string][]*Claim // first-hand claims, by run
}

func (j judge) stands(c *Claim, how certainty) bool {
	return c.firstHand() && !j.retracted(c, !how) && !j.copies(c, !how)
}

func (j judge) retracted(c *Claim, how certainty) bool {
	return slices.ContainsFunc(j.retractions[c.Agent], func(r *Claim) bool { return how.held(r) && how.lower(c, r) })
}

// copies reports whether another origin has a lower claim of c's run that is not
// retracted. Where c's own origin has the lowest, that one stands in c's place.
func (j judge) copies(c *Claim, how certainty) bool {
	return slices.ContainsFunc(j.runs[c.run], func(other *Claim) bool {
		return other.Agent != c.Agent && how.held(other) && how.lower(other, c) && !j.retracted(other, !how)
	})
}

// firstHand reports whether c is an observation, or a derivation from its own agent's alone.
func (c *Claim) firstHand() bool {
	return (c.Kind == claim.Observe || c.Kind == claim.Derive) && c.Count == 1 && c.origins.has(c.Agent)
}
