package api

import "testing"

func TestAnEmptyFilterIsRefused(t *testing.T) {
	n := newTestNode(t)
	for query, field := range map[string]string{
		"findings?subject=": "subject", "findings?min_count=": "min_count", "findings?prefix=+": "prefix", "findings?q": "q",
		"claims?finding=": "finding", "claims?agent=": "agent", "claims?since=": "since",
	} {
		wantProblem(t, n.get("/v1/"+query), 422, field)
	}
	wantFields(t, n.get("/v1/findings?after="), 200, `{"findings": []}`)
}

func TestAgentsSaysHowLittleItHasSeenSinceARestart(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("x", "bad"))
	wantFields(t, n.get("/v1/agents"), 200, `{"recent_seconds": 300}`)
	if seconds := must(n.restartOn(n.disk.Kill()).ann.Agents(t.Context(), 10)).RecentSeconds; seconds >= 300 {
		t.Fatalf("it claims to cover %d s", seconds)
	}
}
