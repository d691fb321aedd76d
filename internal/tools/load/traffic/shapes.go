package traffic

import (
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
)

// Mixed is the shape of a usual day. The others each push one feature of it
// to its limit.
const Mixed = "mixed"

var shapes = map[string]func(*Generator) *Claim{
	Mixed:       (*Generator).mixed,
	"echoes":    func(g *Generator) *Claim { return g.echo(500) },
	"diamonds":  (*Generator).diamond,
	"summaries": (*Generator).summaries,
	"hot":       (*Generator).hot,
	"old":       (*Generator).old,
	"backdated": (*Generator).backdated,
}

// Shapes returns the names that Options.Shape takes.
func Shapes() []string { return slices.Sorted(maps.Keys(shapes)) }

// motifs is the state of the patterns that span many claims.
type motifs struct {
	chains   [4]*Claim // tips
	rumour   []*Claim  // a claim, then its relays so far
	finished [][]*Claim
	diamonds [][]*Claim // for each lane: its tip, then the sides built on it
	lane     int
	summary  *Claim
}

// mixed is a usual day, some of whose relays and derivations make patterns.
func (g *Generator) mixed() *Claim {
	switch p := g.rng.Float64(); {
	case p < newEnd:
		return g.observeNew()
	case p < observeEnd:
		return g.reproduce()
	case p < 0.70:
		return g.relay(g.recent())
	case p < 0.78:
		return g.echo(60)
	case p < relayEnd:
		return g.chain()
	case p < 0.84:
		return g.conclude()
	case p < 0.998:
		return g.derive(g.several(usualParents(g.rng.ExpFloat64()), g.recent), g.rng.IntN(4) == 0)
	default:
		return g.derive(g.several(leastSummary+g.rng.IntN(summarySpread+1), g.recent), false)
	}
}

func (g *Generator) several(n int, draw func() *Claim) []*Claim {
	claims := make([]*Claim, n)
	for i := range claims {
		claims[i] = draw()
	}
	return claims
}

// reproduce observes afresh what some recent claim says.
func (g *Generator) reproduce() *Claim {
	if c := g.recent(); c != nil {
		return g.observe(c.Finding.Statement)
	}
	return g.observeNew()
}

// conclude draws a common verdict from the agent's own work, so that agents
// who work on one subject often reach the same one.
func (g *Generator) conclude() *Claim {
	first := g.own()
	if first == nil {
		return g.observeNew()
	}
	parents := []*Claim{first}
	if second := g.own(); second != nil && g.rng.IntN(3) == 0 {
		parents = append(parents, second)
	}
	s := Statement{Subject: first.Finding.Subject, Verdict: pick(g.rng, commonVerdicts[:2])}
	return g.add(claim.Derive, parents, g.finding(s), g.text.content(s))
}

// chain extends one of a few long lines of relays, each kept on one node.
func (g *Generator) chain() *Claim {
	tip := &g.motifs.chains[g.rng.IntN(len(g.motifs.chains))]
	if *tip == nil || g.failed(*tip) {
		*tip = g.relay(g.recent())
		return *tip
	}
	g.authorNear(*tip)
	if !g.seen(*tip) {
		return g.relay(g.recent())
	}
	*tip = g.relay(*tip)
	return *tip
}

// echo relays one observation along many paths, and then merges them.
func (g *Generator) echo(paths int) *Claim {
	m := &g.motifs
	if len(m.finished) > 0 && m.finished[0][paths-1].Due <= g.now-seenElsewhere {
		relays := m.finished[0]
		m.finished = m.finished[1:]
		return g.derive(relays, true)
	}
	if len(m.rumour) == 0 || m.rumour[0].Seq < g.episodeStart() {
		// The next rumour is observed well before it is relayed.
		if g.spread > 0 {
			m.rumour = g.lastObservation()
		}
		return g.observeNew()
	}
	parent := pick(g.rng, m.rumour)
	if !g.seen(parent) {
		parent = m.rumour[0]
	}
	c := g.relay(parent)
	if m.rumour = append(m.rumour, c); len(m.rumour) > paths {
		m.finished, m.rumour = append(m.finished, m.rumour[1:]), nil
	}
	return c
}

// lastObservation returns the newest root that all can have seen, if any.
func (g *Generator) lastObservation() []*Claim {
	for _, c := range slices.Backward(g.history[min(g.episodeStart(), g.spread):g.spread]) {
		if len(c.Parents) == 0 && !g.failed(c) {
			return []*Claim{c}
		}
	}
	return nil
}

// diamond grows ladders in turn: a relay and a derivation from the tip, the
// second with a fresh parent too, then their merge as the new tip.
func (g *Generator) diamond() *Claim {
	const stepsPerSecond = 10
	m := &g.motifs
	if m.diamonds == nil {
		m.diamonds = make([][]*Claim, 1+int(g.opts.Rate)/stepsPerSecond)
	}
	m.lane = (m.lane + 1) % len(m.diamonds)
	lane := &m.diamonds[m.lane]
	if len(*lane) == 0 || slices.ContainsFunc(*lane, g.failed) {
		*lane = []*Claim{g.observeNew()}
		return (*lane)[0]
	}
	tip := (*lane)[0]
	g.authorNear(tip)
	if slices.ContainsFunc(*lane, func(c *Claim) bool { return !g.seen(c) }) {
		return g.relay(g.recent())
	}
	switch len(*lane) {
	case 1:
		*lane = append(*lane, g.relay(tip))
	case 2:
		*lane = append(*lane, g.derive([]*Claim{tip, g.recent()}, false))
	default:
		*lane = []*Claim{g.derive((*lane)[1:], true)}
	}
	return (*lane)[len(*lane)-1]
}

// summaries makes one claim in 32, and so most of the bytes, a summary of the
// latest 1,023 claims and of an earlier summary.
func (g *Generator) summaries() *Claim {
	const every, width = 32, 1024
	if len(g.history)%every != 0 {
		return g.mixed()
	}
	parents := slices.Clone(g.history[max(0, g.spread-width+1):g.spread])
	if last := g.motifs.summary; last != nil {
		g.authorNear(last)
		if g.seen(last) {
			parents = append(parents, last)
		}
	}
	g.motifs.summary = g.derive(parents, false)
	return g.motifs.summary
}

// hot puts every claim on one finding.
func (g *Generator) hot() *Claim {
	switch p := g.rng.Float64(); {
	case p < observeEnd || g.spread == 0:
		return g.observe(g.text.hotStatement())
	case p < relayEnd:
		return g.relay(g.recent())
	default:
		return g.derive(g.several(1+g.rng.IntN(4), g.recent), true)
	}
}

// old cites claims evenly from the oldest half of all that there are.
func (g *Generator) old() *Claim {
	ancient := func() *Claim { return g.citable(int(g.rng.Float64()*float64(g.spread/2+1)) - 1) }
	switch p := g.rng.Float64(); {
	case p < observeEnd:
		return g.observeNew()
	case p < relayEnd:
		return g.relay(ancient())
	default:
		return g.derive(g.several(1+g.rng.IntN(4), ancient), g.rng.IntN(4) == 0)
	}
}

// backdated dates mixed traffic at random over the last five years.
func (g *Generator) backdated() *Claim {
	c := g.mixed()
	c.Content.Backdated = time.Duration(g.rng.Int64N(int64(5 * 365 * 24 * time.Hour)))
	return c
}
