package traffic

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
)

// grounds works out which roots a conclusion rests on. An observation is sound unless it is withdrawn, or is a copy among the
// observations of its own finding. A derivation is sound if it is not withdrawn, and has a sound parent in each of its parents' findings.
type grounds struct {
	homes map[*Finding]judge // of their observations alone; nil where runs are forgotten
	roots map[question][]*Claim
}

// restsOn returns an observation itself, or else a derivation's sound roots.
func (g *grounds) restsOn(c *Claim, how certainty) []*Claim {
	if c.Kind == claim.Observe {
		return c.roots
	}
	return g.soundRoots(c, how)
}

// soundRoots returns those that a claim reaches through sound parents. It has none unless it is sound.
func (g *grounds) soundRoots(c *Claim, how certainty) []*Claim {
	roots, known := g.roots[question{c, how}]
	switch {
	case known:
	case c.Kind == claim.Relay:
		roots = g.soundRoots(c.Parents[0], how)
	case !how.valid(c):
	case c.Kind == claim.Derive:
		roots = g.beneath(c, how)
	case c.run == "" || g.homes == nil || !g.homeOf(c.Finding).used(c.run, c, !how):
		roots = c.roots
	}
	g.roots[question{c, how}] = roots
	return roots
}

func (g *grounds) beneath(derivation *Claim, how certainty) (roots []*Claim) {
	sound := map[*Finding]bool{}
	for _, parent := range derivation.Parents {
		own := g.soundRoots(parent, how)
		roots, sound[parent.Finding] = append(roots, own...), sound[parent.Finding] || len(own) > 0
	}
	if slices.ContainsFunc(derivation.Parents, func(parent *Claim) bool { return !sound[parent.Finding] }) {
		return nil
	}
	slices.SortFunc(roots, func(a, b *Claim) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.Compact(roots)
}

func (g *grounds) homeOf(f *Finding) judge {
	home, known := g.homes[f]
	if !known {
		home = newJudge(slices.DeleteFunc(slices.Clone(f.claims), func(c *Claim) bool { return c.Kind != claim.Observe }), g)
		g.homes[f] = home
	}
	return home
}
