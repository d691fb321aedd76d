package workload

import (
	"slices"
	"strconv"
	"time"

	"tallowreach.example/echomem/test/httpapi"
)

// linkedTogether bounds a group, so that the checker can try each choice of its members. Three can form a circle.
const linkedTogether = 3

func (g *generator) links() bool { return g.version6 && g.Withdrawals }

// link says that two busy subjects are one bug, or takes back one of the agent's links.
func (g *generator) link(request *httpapi.Request, c *known) {
	own := g.own[c.node][c.agent].claims
	if i := slices.IndexFunc(own, func(earlier known) bool { return earlier.link }); i >= 0 && g.rng.IntN(2) == 0 {
		request.Kind, request.Parents = httpapi.Retract, []string{own[i].id}
		c.subject, c.weight = own[i].subject, own[i].weight+1
		return
	}
	one := g.hotNumber()
	other := one - one%linkedTogether + (one+1+g.rng.IntN(linkedTogether-1))%linkedTogether
	request.Subject, request.SameAs, c.link = g.hot(one), g.hot(other), true
}

func (g *generator) hot(number int) string { return g.prefix + "hot/" + strconv.Itoa(number) }

// nameBuild says of some observations that they tested code from a little earlier, which may be from before a resolve.
func (g *generator) nameBuild(request *httpapi.Request) {
	if g.version6 && request.Kind == httpapi.Observe && g.rng.IntN(8) == 0 {
		at, _ := time.Parse(time.RFC3339Nano, request.At) // it was made here
		request.BuiltAt = at.Add(-time.Duration(g.rng.IntN(20_000)) * time.Millisecond).Format(time.RFC3339Nano)
	}
}
