package workload

import (
	"strconv"

	"tallowreach.example/echomem/test/httpapi"
)

// revisit makes the request one by which an agent goes back to a claim of its own. It retracts
// the claim, concludes something from it, or observes it again, which undoes a retraction.
func (g *generator) revisit(request *httpapi.Request, c *known) {
	own := &g.own[c.node][c.agent]
	if len(own.claims) == 0 {
		g.state(request)
		return
	}
	earlier := own.pick(g.rng)
	switch roll := g.rng.IntN(20); {
	case roll == 0: // most likely a relay or another's claim, which may not be retracted
		earlier = g.any()
		fallthrough
	case roll < 8:
		request.Kind, request.Parents = httpapi.Retract, []string{earlier.id}
		if g.rng.IntN(2) == 0 {
			request.Body = "not so: " + g.text(30)
		}
		c.subject, c.weight = earlier.subject, earlier.weight+1
	case roll < 16:
		for range 1 + g.rng.IntN(3) {
			if parent := own.pick(g.rng); c.weight+parent.weight <= maxWeight {
				request.Kind, request.Parents = httpapi.Derive, append(request.Parents, parent.id)
				c.weight += parent.weight
			}
		}
		g.state(request)
	default:
		g.state(request)
		if request.Subject = earlier.subject; earlier.verdict != "" {
			request.Verdict = earlier.verdict
		}
	}
}

// nameRun gives some observations one of a few runs, so that copies meet in the busy findings.
func (g *generator) nameRun(request *httpapi.Request) {
	if request.Kind == httpapi.Observe && g.rng.IntN(5) < 2 {
		request.Run = "job-" + strconv.Itoa(g.rng.IntN(3))
	}
}
