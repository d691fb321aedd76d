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
	claims      []*Claim
	retractions map[int][]*Claim // by agent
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
	j := newJudge(f.claims, &grounds{homes: map[*Finding]judge{}, roots: map[question][]*Claim{}})
	return f.tally(j, surely), f.tally(j, possibly)
}

// MostWithRunsForgotten is the most of Bounds for a lab that may have dropped the original of any copy.
func (f *Finding) MostWithRunsForgotten() Tally {
	return f.tally(newJudge(nil, &grounds{roots: map[question][]*Claim{}}), possibly)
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
		if !standing.has(c.Agent) && j.stands(c, how) {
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
	return c.Status() == Stored || how == possibly && c.Status() >= Unknown
}

func (how certainty) lower(a, b *Claim) bool {
	if a.Status() < Pending || b.Status() < Pending {
		return how == possibly
	}
	return a.id.Compare(b.id) < 0
}

// valid reports whether no later retraction of its agent's, in its own finding, withdraws c.
func (how certainty) valid(c *Claim) bool {
	return !slices.ContainsFunc(c.Finding.retractions[c.Agent], func(r *Claim) bool { return (!how).held(r) && (!how).lower(c, r) })
}

// maxRuns is the most runs beneath a conclusion that stands.
const maxRuns = 256

// A judge decides which of one finding's claims stand.
type judge struct {
	byRun   map[string][]*Claim // the first-hand claims that have it beneath them
	answers map[question]bool
	*grounds
}

func newJudge(claims []*Claim, g *grounds) judge {
	j := judge{map[string][]*Claim{}, map[question]bool{}, g}
	for _, c := range claims {
		if c.firstHand() {
			for _, run := range c.runs() {
				j.byRun[run] = append(j.byRun[run], c)
			}
		}
	}
	return j
}

type question struct {
	*Claim
	how certainty
}

// stands reports whether c is first-hand and sound, and has a fresh root in each finding that its sound roots are in.
func (j judge) stands(c *Claim, how certainty) bool {
	if answer, asked := j.answers[question{c, how}]; asked {
		return answer
	}
	// Claims with no id can each be the earlier of the other, so the question can come round again. The looser answer is then safe.
	j.answers[question{c, how}] = how == possibly
	stands := c.firstHand() && len(c.runs()) <= maxRuns && how.held(c) && how.valid(c)
	if stands {
		fresh, roots := map[*Finding]bool{}, j.restsOn(c, how)
		for _, root := range roots {
			fresh[root.Finding] = fresh[root.Finding] || !j.used(root.run, c, !how)
		}
		// A further sound root may be in a further finding, which then needs a fresh one too.
		stands = len(roots) > 0 && !slices.ContainsFunc(j.restsOn(c, !how), func(root *Claim) bool { return !fresh[root.Finding] })
	}
	j.answers[question{c, how}] = stands
	return stands
}

// used reports whether a standing claim of another origin, earlier than c, has a sound root with the run.
func (j judge) used(run string, c *Claim, how certainty) bool {
	return slices.ContainsFunc(j.byRun[run], func(other *Claim) bool {
		return other.Agent != c.Agent && how.lower(other, c) && j.stands(other, how) &&
			slices.ContainsFunc(j.restsOn(other, how), func(root *Claim) bool { return root.run == run })
	})
}

// runs returns the distinct runs of c's roots.
func (c *Claim) runs() (runs []string) {
	for _, root := range c.roots {
		if root.run != "" {
			runs = append(runs, root.run)
		}
	}
	slices.Sort(runs)
	return slices.Compact(runs)
}

// firstHand reports whether c is an observation, or a derivation from its own agent's alone.
func (c *Claim) firstHand() bool {
	return (c.Kind == claim.Observe || c.Kind == claim.Derive) && c.Count == 1 && c.origins.has(c.Agent)
}
