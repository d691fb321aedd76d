package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

func TestNextEndsAtAPagesBytes(t *testing.T) {
	n, body := newTestNode(t), strings.Repeat("a ", 32_000)
	for i := range 100 {
		n.publish(n.bob, client.Request{Kind: client.Observe, Subject: fmt.Sprint(i), Body: body})
	}
	equal(t, "findings", len(n.get("/v1/next?limit=1000").json["findings"].([]any)), query.MostPageBytes/len(body)+1)
}

// workOf returns the subjects that an agent is given.
func (n *pagedNode) workOf(agent int, q client.NextQuery) string {
	var subjects []string
	for _, f := range must(n.agents[agent].Next(n.t.Context(), q)).Findings {
		subjects = append(subjects, f.Subject)
	}
	return strings.Join(subjects, ", ")
}

func TestNextRatesAFindingByItsFirstStandingClaim(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.raiseLevel()
		say := func(agent int, subject, level string, isCopy bool) client.Claim {
			return n.say(agent, client.Request{Kind: client.Observe, Subject: subject, Verdict: "reported", Body: "Severity: " + level, Copy: isCopy})
		}
		first := say(0, "retracted", "note", false)
		say(1, "retracted", "critical", false)
		say(0, "copied", "note", true)
		say(1, "copied", "high", false)
		say(1, "plain", "medium", false)
		all := client.NextQuery{Want: 9, Limit: 9, Patience: time.Millisecond}
		equal(t, "the work", n.workOf(2, all), "copied, plain, retracted")
		n.say(0, retract(first.ID))
		equal(t, "the work after the retraction", n.workOf(2, all), "retracted, copied, plain")
	})
}

func TestNextDealsAJoinedBugAsOne(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("other", 0)
		n.see("a", 0)
		n.see("b", 0)
		n.see("c", 1)
		n.join("a", "b")
		n.join("a", "c")
		three := client.NextQuery{Want: 3, Limit: 9}
		equal(t, "the work of one witness", n.workOf(0, three), "")
		equal(t, "the work of the other", n.workOf(1, three), "other")
		bug := strings.Replace(n.workOf(2, three), "other", "", 1)
		equal(t, "the members in one answer", len(strings.Trim(bug, ", ")), 1)
		equal(t, "the work of the next to ask", n.workOf(3, three), "")
	})
}
