package workload

import (
	"slices"
	"strconv"

	"tallowreach.example/echomem/test/httpapi"
)

// revisit makes the request one by which an agent goes back to its own work. It retracts
// a claim, concludes something, or observes again, which undoes a retraction. Or it reproduces what another saw.
func (g *generator) revisit(request *httpapi.Request, c *known) {
	own := &g.own[c.node][c.agent]
	if len(own.claims) == 0 {
		g.state(request)
		return
	}
	earlier := own.pick(g.rng)
	switch roll := g.rng.IntN(30); {
	case roll == 0: // most likely a relay or another's claim, which may not be retracted
		earlier = g.any()
		fallthrough
	case roll < 8:
		request.Kind, request.Parents = httpapi.Retract, []string{earlier.id}
		if g.rng.IntN(2) == 0 {
			request.Body = "not so: " + g.text(30)
		}
		c.subject, c.weight = earlier.subject, earlier.weight+1
	case roll < 23:
		g.conclude(request, c)
	default:
		if roll >= 26 { // a second witness, who may come just as the first expires
			earlier = g.recent.claims[g.rng.IntN(len(g.recent.claims))]
		}
		g.state(request)
		request.Subject = earlier.subject
		if earlier.verdict != "" {
			request.Verdict = earlier.verdict
		}
	}
}

// conclude derives from claims whose roots are all the agent's own: observations, earlier conclusions, and anybody's relays
// of those. It often cites all that it has on one subject, and mostly reaches what other agents do, so that their runs meet.
func (g *generator) conclude(request *httpapi.Request, c *known) {
	grounds := &g.grounds[c.node][c.agent]
	for n := 1 + g.rng.IntN(3); n > 0 && len(grounds.claims) > 0; n-- {
		parents := []known{grounds.pick(g.rng)}
		subject := parents[0].subject
		if g.rng.IntN(2) == 0 {
			parents = slices.DeleteFunc(slices.Clone(grounds.claims), func(other known) bool { return other.subject != subject })
		}
		for _, parent := range parents {
			c.cite(request, httpapi.Derive, parent)
		}
	}
	g.state(request)
	if g.rng.IntN(3) > 0 {
		request.Subject = g.hotSubject()
	}
}

// resolve says that some finding is dealt with, or takes back one of the agent's resolves.
func (g *generator) resolve(request *httpapi.Request, c *known) {
	kind, parent, earlier := httpapi.Resolve, g.stated.pick(g.rng), &g.resolved[c.node][c.agent]
	switch roll := g.rng.IntN(20); {
	case roll == 0: // often a relay, which may not be its parent
		parent = g.any()
	case roll < 6 && len(earlier.claims) > 0:
		kind, parent = httpapi.Retract, earlier.pick(g.rng)
	}
	request.Kind, request.Parents = kind, []string{parent.id}
	if g.rng.IntN(2) == 0 {
		request.Body = "see " + g.text(30)
	}
	c.subject, c.weight = parent.subject, parent.weight+1
}

// nameRun gives some observations one of a few runs, so that copies meet in the busy findings.
func (g *generator) nameRun(request *httpapi.Request) {
	if request.Kind == httpapi.Observe && g.rng.IntN(5) < 2 {
		request.Run = "job-" + strconv.Itoa(g.rng.IntN(4))
	}
}

// nameReportAndKey makes some runs' claims those of imports: of a job's file under the job's name, or of a copy of that file.
// It gives those, and some other statements, keys. Each file is of one job only, which the checker relies on.
func (g *generator) nameReportAndKey(request *httpapi.Request) {
	if !g.version6 || request.Subject == "" {
		return
	}
	file := request.Run + "/file-" + strconv.Itoa(g.made%2)
	switch roll := g.made / 2 % 8; {
	case request.Run == "" && roll < 2:
		request.Key = "line-" + strconv.Itoa(g.made%2)
	case request.Run == "":
	case roll < 2:
		request.Report, request.Key = file, request.Run
	case roll < 4:
		request.Run, request.Key = file, file
	case roll == 4 && g.made%2 == 0: // a log with two names, and below a copy that has either
		request.Run, request.Report, request.Key = "hash", "log", "log"
	case roll == 4:
		request.Run = []string{"hash", "log"}[g.made/16%2]
		request.Key = request.Run
	}
}

// mention gives some statements ids that they are about, now and then one that nobody has.
func (g *generator) mention(request *httpapi.Request) {
	if request.Subject == "" || len(g.old) == 0 || g.rng.IntN(10) > 0 {
		return
	}
	for range 1 + g.rng.IntN(3)*g.rng.IntN(8) {
		request.About = append(request.About, g.any().id)
	}
	if g.rng.IntN(4) == 0 {
		request.About = append(request.About, g.inventedID())
	}
}
