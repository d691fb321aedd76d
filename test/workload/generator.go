package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// maxWeight bounds the ancestors of a claim, so that the checker can afford a
// plain walk from each of millions.
const maxWeight = 1500

// known is an acknowledged claim, as the agents remember it.
type known struct {
	id          string
	subject     string
	verdict     string  // empty in a relay
	link        bool    // it is an observation with a same_as
	node, agent int     // who published it
	weight      int     // at least the number of claims at or beneath it
	soleOrigin  *memory // the grounds of the one agent that made all its roots, if one did
}

// cite adds a parent to c's request, unless that makes it too heavy.
func (c *known) cite(request *httpapi.Request, kind string, parent known) {
	if c.weight+parent.weight > maxWeight {
		return
	}
	if len(request.Parents) == 0 {
		c.soleOrigin = parent.soleOrigin
	} else if c.soleOrigin != parent.soleOrigin {
		c.soleOrigin = nil
	}
	request.Kind, request.Parents = kind, append(request.Parents, parent.id)
	c.weight, c.subject = c.weight+parent.weight, parent.subject
}

// memory is a ring of the latest claims.
type memory struct {
	claims []known
	added  int
}

func (m *memory) add(c known, size int) {
	if len(m.claims) < size {
		m.claims = append(m.claims, c)
	} else {
		m.claims[m.added%size] = c
	}
	m.added++
}

// pick favours the newest claims, which makes chains and echoes. m must not be empty.
func (m *memory) pick(rng *rand.Rand) known {
	back := rng.IntN(len(m.claims))
	if rng.IntN(2) == 0 {
		back %= 8
	}
	return m.claims[(m.added-1-back)%len(m.claims)]
}

// generator makes up requests. It is not safe for concurrent use.
type generator struct {
	*Config
	rng    *rand.Rand
	prefix string // of every subject, so that runs on one lab make separate findings
	onTime bool   // no more backdating
	// version6 says that the lab takes reports, keys, links and builds.
	version6 bool
	made     int
	lastAt   history.Time

	recent   memory     // from all nodes, pending claims too
	held     []memory   // by node: claims that it showed as accepted
	own      [][]memory // by node and agent: its own observations and derivations
	grounds  [][]memory // by node and agent: claims that have no roots but its own
	resolved [][]memory // by node and agent: its resolves
	stated   memory     // observations and derivations from all nodes
	old      []known    // an even sample of the whole run
}

func (g *generator) acknowledged(c known, kind, status string) {
	const sampled = 20_000
	switch kind {
	case httpapi.Retract: // nothing may cite it
		return
	case httpapi.Resolve: // nor this, but to retract it
		g.resolved[c.node][c.agent].add(c, 2)
		return
	case httpapi.Observe, httpapi.Derive:
		g.stated.add(c, 200)
		g.own[c.node][c.agent].add(c, 16)
	}
	if c.soleOrigin != nil {
		c.soleOrigin.add(c, 16)
	}
	g.recent.add(c, 2000)
	if status != httpapi.Pending {
		g.shown(c.node, c)
	}
	if len(g.old) < sampled {
		g.old = append(g.old, c)
	} else if i := g.rng.IntN(g.recent.added); i < sampled {
		g.old[i] = c
	}
}

func (g *generator) shown(node int, c known) { g.held[node].add(c, 64) }

// any picks a claim of any node and any age. Some claim must be known.
func (g *generator) any() known {
	if g.rng.IntN(3) == 0 {
		return g.old[g.rng.IntN(len(g.old))]
	}
	return g.recent.pick(g.rng)
}

// next makes a request for an agent of node. Its known has no id yet, and has
// weight 0 if the claim can never be accepted.
func (g *generator) next(node, agent int) (httpapi.Request, known) {
	g.made++
	g.lastAt = max(g.lastAt+1, history.Now())
	request := httpapi.Request{Kind: httpapi.Observe, At: g.lastAt.String()}
	// Backdating comes in bursts, between which digests of older ids can settle.
	// Whole days keep `at` unique.
	if !g.onTime && (g.SteadyBackdating || g.made%3000 < 300) && g.rng.IntN(10) == 0 {
		request.At = (g.lastAt - history.Time(1+g.rng.IntN(5000))*86_400e6).String()
	}
	c := known{node: node, agent: agent, weight: 1, soleOrigin: &g.grounds[node][agent]}
	switch {
	case g.Resolves && len(g.stated.claims) > 0 && g.rng.IntN(30) == 0:
		g.resolve(&request, &c)
	case g.links() && g.rng.IntN(50) == 0:
		g.link(&request, &c)
	case g.Withdrawals && g.rng.IntN(5) == 0:
		g.revisit(&request, &c)
	default:
		g.compose(&request, &c)
	}
	if g.Withdrawals {
		g.nameRun(&request)
		g.mention(&request)
		g.nameReportAndKey(&request)
		g.nameBuild(&request)
		request.Copy = g.Copies && request.Kind == httpapi.Observe && request.Run == "" && g.made%3 == 0
	}
	c.subject, c.verdict = cmp.Or(request.Subject, c.subject), request.Verdict
	return request, c
}

// compose makes the request an observation, or a relay or derivation of anybody's claims.
func (g *generator) compose(request *httpapi.Request, c *known) {
	switch roll := g.rng.IntN(1000); {
	case roll < 400 || len(g.old) == 0:
	case roll < 402:
		request.Kind, request.Parents = httpapi.Relay, []string{g.inventedID()}
		c.weight = 0
		return
	case roll < 780:
		g.cite(request, c, httpapi.Relay, 1)
	case roll < 995:
		g.cite(request, c, httpapi.Derive, 1+g.rng.IntN(4))
	default:
		g.cite(request, c, httpapi.Derive, 20+g.rng.IntN(200))
	}
	if request.Kind == httpapi.Relay {
		g.doubt(request)
	} else {
		g.state(request)
	}
}

// cite gives the request up to n parents, repeats included. If none fits, it stays an observation.
func (g *generator) cite(request *httpapi.Request, c *known, kind string, n int) {
	hearsay := g.rng.Float64() < g.Hearsay || len(g.held[c.node].claims) == 0
	for range n {
		parent := g.any()
		if !hearsay {
			parent = g.held[c.node].pick(g.rng)
		}
		c.cite(request, kind, parent)
	}
}

// state fills in a statement. Half the subjects are new; the rest come from a
// slowly moving hot set, so that findings gather many origins and rival verdicts.
func (g *generator) state(request *httpapi.Request) {
	request.Subject = g.prefix + "case/" + strconv.Itoa(g.made)
	if g.rng.IntN(2) == 0 {
		request.Subject = g.hotSubject()
	}
	request.Verdict = []string{"exploitable", "exploitable", "exploitable", "benign", ""}[g.rng.IntN(5)]
	request.Body = g.text(g.bodyLength())
	if request.Verdict == "" {
		request.Body = "crash in parser, variant " + strconv.Itoa(g.rng.IntN(2))
	}
	for range g.rng.IntN(4) {
		item := httpapi.Evidence{URI: "file:///crashes/" + g.hash()[:12]}
		if g.rng.IntN(2) == 0 {
			item.SHA256 = g.hash()
		}
		request.Evidence = append(request.Evidence, item)
	}
	if g.rng.IntN(3) > 0 {
		request.Confidence = g.confidence()
	}
}

func (g *generator) hotSubject() string { return g.hot(g.hotNumber()) }

func (g *generator) hotNumber() int { return g.made/200 + int(g.rng.ExpFloat64()*6) }

func (g *generator) inventedID() string { return fmt.Sprintf("%016x-%s", int64(g.lastAt), g.hash()) }

// bodyLength has a mean of about 500 bytes. One in 2,500 of the long-tailed is the longest, 32 KiB.
func (g *generator) bodyLength() int {
	if g.Bursts {
		return int(min(180*math.Exp(g.rng.ExpFloat64()/1.5), 32<<10))
	}
	return 40 + int(g.rng.ExpFloat64()*500)
}

// doubt makes some relays change the confidence or drop a part.
func (g *generator) doubt(request *httpapi.Request) {
	parts := []string{"confidence", "body", "evidence", "evidence:0", "evidence:1", "evidence:5"}
	switch roll := g.rng.IntN(4 * len(parts)); {
	case roll < len(parts):
		request.Drop = []string{parts[roll]}
	case roll < 2*len(parts):
		request.Confidence = g.confidence()
	}
}

func (g *generator) confidence() *float64 { return new(float64(g.rng.IntN(10_001)) / 10_000) }

func (g *generator) hash() string {
	return fmt.Sprintf("%016x%016x%016x%016x", g.rng.Uint64(), g.rng.Uint64(), g.rng.Uint64(), g.rng.Uint64())
}

func (g *generator) text(n int) string {
	const letters = "abcdefghijklmnopqrstuvwxyz  \n\"<&"
	text := make([]byte, n)
	for i := range text {
		text[i] = letters[g.rng.IntN(len(letters))]
	}
	return string(text)
}
