package traffic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
)

const (
	// An agent can have seen a claim from another node after seenElsewhere,
	// and one from its own node after seenHere.
	seenElsewhere = time.Second
	seenHere      = 25 * time.Millisecond
	overdue       = seenElsewhere * 9 / 10
)

// Options describe the traffic.
type Options struct {
	Seed     uint64
	Shape    string        // one of Shapes
	Text     string        // one of Texts; empty means Words
	Rate     float64       // claims a second, on average over Duration
	Burst    float64       // the rate in a burst, as a multiple of Rate; 1 is steady
	Ramp     time.Duration // the rate first rises from a tenth to the whole over this time
	Duration time.Duration // of the traffic after the ramp
	Batch    int           // claims in a request
	NodeOf   []int         // for each agent, its node
	// Retractions is the share of claims that retract one of their agent's own.
	Retractions float64
	// Runs is the share of observations that name a run. Half of those that repeat a finding then copy a run.
	Runs float64
	// Episode, unless it is 0, makes each so many claims cite none before them. Otherwise some chain of
	// citations reaches from the latest claims back to the first, and a lab can let little of them go.
	Episode int
	Tag     string // in every subject, to keep the findings of two runs apart
}

// Generator plans requests in order of time. It is not safe for concurrent use.
type Generator struct {
	opts     Options
	shape    func(*Generator) *Claim
	rng      *rand.Rand
	text     *writer
	arrivals *arrivals

	byActivity []int   // agents, busiest first
	agentsOn   [][]int // by node
	alone      []origins

	history    []*Claim
	spread     int        // history[:spread] can have been seen everywhere
	madeBy     [][]*Claim // each agent's observations and derivations
	findings   []*Finding
	statements map[Statement]*Finding
	motifs     motifs

	sent, now time.Duration // when the last request was due, and the one being planned
	agent     int           // of the request being planned, or noAgent
}

const noAgent = -1

// New returns a generator whose first request is due at about time 0.
func New(opts Options) (*Generator, error) {
	shape, ok := shapes[opts.Shape]
	if !ok {
		return nil, fmt.Errorf("unknown shape %q: use one of %v", opts.Shape, Shapes())
	}
	if opts.Text != "" && !slices.Contains(Texts(), opts.Text) {
		return nil, fmt.Errorf("unknown text %q: use one of %v", opts.Text, Texts())
	}
	rng := rand.New(rand.NewPCG(opts.Seed, 0))
	g := &Generator{
		opts:       opts,
		shape:      shape,
		rng:        rng,
		text:       newWriter(rng, &opts),
		byActivity: rng.Perm(len(opts.NodeOf)),
		agentsOn:   make([][]int, slices.Max(opts.NodeOf)+1),
		statements: map[Statement]*Finding{},
		arrivals:   newArrivals(&opts),
		madeBy:     make([][]*Claim, len(opts.NodeOf)),
	}
	for agent, node := range opts.NodeOf {
		g.agentsOn[node] = append(g.agentsOn[node], agent)
		g.alone = append(g.alone, only(agent))
	}
	return g, nil
}

// Next plans the next request. Arrivals are Poisson, with bursts.
func (g *Generator) Next() Request {
	g.sent = g.now
	gap := g.rng.ExpFloat64() * float64(g.opts.Batch) / g.arrivals.rate(g.now)
	// Each claim gets a microsecond of its own, or two equal relays would be one.
	g.now += max(time.Duration(gap*float64(time.Second)), time.Duration(g.opts.Batch)*time.Microsecond)
	return g.request(g.opts.Batch, g.shape)
}

// Past yields batches of mixed traffic, claims in all, as the lab would have
// made them before time 0. Call it before Next.
func (g *Generator) Past(claims int, yield func(Request) bool) {
	const batch, gap = 500, 50 * time.Millisecond
	g.now = -seenElsewhere - time.Duration(claims/batch+1)*gap
	g.sent = g.now // these are sent closed-loop, so none is overdue
	for ; claims > 0 && yield(g.request(min(batch, claims), (*Generator).mixed)); claims -= batch {
		g.now += gap
	}
	g.now = 0
}

// SampleFindings returns the n findings with the most claims and n others.
func (g *Generator) SampleFindings(n int) []*Finding {
	all := slices.Clone(g.findings)
	if len(all) <= 2*n {
		return all
	}
	slices.SortStableFunc(all, func(a, b *Finding) int { return cmp.Compare(len(b.claims), len(a.claims)) })
	rest := all[n:]
	g.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return all[:2*n]
}

func (g *Generator) request(size int, shape func(*Generator) *Claim) Request {
	for g.spread < len(g.history) && g.history[g.spread].Due <= g.now-seenElsewhere {
		g.spread++
	}
	g.agent = noAgent
	claims := make([]*Claim, size)
	for i := range claims {
		if g.opts.Retractions > 0 && g.rng.Float64() < g.opts.Retractions {
			claims[i] = g.retract()
		} else {
			claims[i] = shape(g)
		}
		claims[i].Content.Backdated += time.Duration(i) * time.Microsecond
	}
	return Request{Due: g.now, Agent: g.agent, Claims: claims}
}

// author returns the request's agent, drawing one if it has none yet.
func (g *Generator) author() int {
	if g.agent == noAgent {
		g.agent = g.byActivity[int(math.Pow(g.rng.Float64(), 1.3)*float64(len(g.byActivity)))]
	}
	return g.agent
}

// authorNear gives the request to an agent on c's node, unless it has one.
func (g *Generator) authorNear(c *Claim) {
	if g.agent == noAgent {
		g.agent = pick(g.rng, g.agentsOn[g.opts.NodeOf[c.Agent]])
	}
}

// failed reports whether c cannot be cited: it is a retraction or of an earlier episode, has not reached the lab at large, or is overdue.
// Citing an overdue claim would make the load wait for the lab that it tests.
func (g *Generator) failed(c *Claim) bool {
	if c.Kind == claim.Retract || c.Seq < g.episodeStart() {
		return true
	}
	if status := c.Status(); status != InFlight {
		return status != Stored
	}
	return c.Due <= g.sent-overdue
}

func (g *Generator) episodeStart() int {
	if g.opts.Episode == 0 {
		return 0
	}
	return len(g.history) / g.opts.Episode * g.opts.Episode
}

// seen reports whether the request's agent can have seen c by now.
func (g *Generator) seen(c *Claim) bool {
	wait := seenElsewhere
	if g.opts.NodeOf[c.Agent] == g.opts.NodeOf[g.author()] {
		wait = seenHere
	}
	return c.Due <= g.now-wait && !g.failed(c)
}

// recent draws a claim that any agent can have seen, or nil.
func (g *Generator) recent() *Claim {
	return g.citable(g.spread - 1 - citedAge(g.rng.Float64(), max(1, g.spread-g.episodeStart())))
}

// own draws one of the latest observations and derivations of the request's agent, or nil.
func (g *Generator) own() *Claim {
	const latest = 16
	if made := g.madeBy[g.author()]; len(made) > 0 {
		if c := pick(g.rng, made[max(0, len(made)-latest):]); g.seen(c) {
			return c
		}
	}
	return nil
}

// citable returns the claim at position i, or a stand-in just before it.
func (g *Generator) citable(i int) *Claim {
	const tries = 16
	for j := i; j >= 0 && j > i-tries; j-- {
		if c := g.history[j]; !g.failed(c) {
			return c
		}
	}
	return nil
}

func (g *Generator) observe(s Statement) *Claim {
	f := g.finding(s)
	c := g.add(claim.Observe, nil, f, g.text.content(s))
	if g.opts.Runs > 0 && g.rng.Float64() < g.opts.Runs {
		if c.run = pick(g.rng, f.claims).run; c.run == "" || g.rng.IntN(2) == 0 {
			c.run = fmt.Sprintf("job-%016x", g.rng.Uint64())
		}
	}
	return c
}

// retract withdraws one of the agent's claims, by preference from a busy finding. With none, the agent observes instead.
func (g *Generator) retract() *Claim {
	parent := g.own()
	if parent == nil {
		return g.observeNew()
	}
	if other := g.own(); other != nil && len(other.Finding.claims) > len(parent.Finding.claims) {
		parent = other
	}
	return g.add(claim.Retract, []*Claim{parent}, parent.Finding, &Content{Body: "It did not reproduce."})
}

func (g *Generator) observeNew() *Claim {
	return g.observe(g.text.statement(g.text.subject()))
}

// relay passes on parent. With nothing to cite, the agent observes instead.
func (g *Generator) relay(parent *Claim) *Claim {
	if parent == nil {
		return g.observeNew()
	}
	return g.add(claim.Relay, []*Claim{parent}, parent.Finding, g.text.relayContent())
}

// derive concludes something about its first parent's subject, or restates
// that parent's finding. With nothing to cite, the agent observes instead.
func (g *Generator) derive(parents []*Claim, restate bool) *Claim {
	parents = slices.DeleteFunc(parents, func(c *Claim) bool { return c == nil || g.failed(c) })
	if len(parents) == 0 {
		return g.observeNew()
	}
	s := parents[0].Finding.Statement
	if !restate {
		s = g.text.statement(s.Subject)
	}
	return g.add(claim.Derive, parents, g.finding(s), g.text.content(s))
}

func (g *Generator) finding(s Statement) *Finding {
	f := g.statements[s]
	if f == nil {
		f = &Finding{Statement: s}
		g.statements[s] = f
		g.findings = append(g.findings, f)
	}
	return f
}

func (g *Generator) add(kind claim.Kind, parents []*Claim, f *Finding, content *Content) *Claim {
	c := &Claim{
		Seq: len(g.history), Due: g.now, Agent: g.author(), Kind: kind,
		Parents: parents, Finding: f, Content: content, settled: make(chan struct{}),
	}
	if kind == claim.Observe {
		c.origins, c.roots = g.alone[c.Agent], []*Claim{c}
	}
	for _, parent := range parents {
		c.origins = c.origins.union(parent.origins)
	}
	if c.Count = c.origins.len(); c.Count == 1 && kind != claim.Observe {
		c.roots = rootsOf(parents)
	}
	if kind == claim.Retract {
		if f.retractions == nil {
			f.retractions = map[int][]*Claim{}
		}
		f.retractions[c.Agent] = append(f.retractions[c.Agent], c)
	}
	if kind == claim.Observe || kind == claim.Derive {
		g.madeBy[c.Agent] = append(g.madeBy[c.Agent], c)
	}
	f.claims = append(f.claims, c)
	g.history = append(g.history, c)
	return c
}

func rootsOf(parents []*Claim) (roots []*Claim) {
	if len(parents) == 1 {
		return parents[0].roots
	}
	for _, parent := range parents {
		roots = append(roots, parent.roots...)
	}
	slices.SortFunc(roots, func(a, b *Claim) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.Clip(slices.Compact(roots))
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
