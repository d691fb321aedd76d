package api

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

func resolve(parent string) client.Request {
	return client.Request{Kind: client.Resolve, Parents: []string{parent}}
}

func TestAResolveClosesAFindingUntilItIsSeenAgain(t *testing.T) {
	n := newTestNode(t)
	bug := n.publish(n.ann, observe("s", "bad"))
	n.publish(n.bob, observe("s", "bad"))
	finding := "/v1/findings/" + bug.Finding
	listed := func(q client.FindingQuery) int { return len(must(n.ann.Findings(t.Context(), q)).Findings) }
	wantFields(t, n.get(finding), 200, `{"count":2,"open_count":2,"resolved_at":null,"resolved_by":null}`)

	fix := must(n.cat.Resolve(t.Context(), bug.Finding, "fixed in 9f2c1e"))
	wantFields(t, n.get("/v1/claims/"+fix.ID), 200, fmt.Sprintf(
		`{"kind":"resolve","parents":[%q],"finding":%q,"subject":"s","body":"fixed in 9f2c1e","stands":null}`, bug.ID, bug.Finding))
	wantFields(t, n.get(finding), 200, fmt.Sprintf(`{"count":2,"open_count":0,"resolved_at":%s,"resolved_by":"cat"}`, toJSON(fix.At)))
	equal(t, "listed", listed(client.FindingQuery{MinCount: 2}), 1)
	equal(t, "listed as open", listed(client.FindingQuery{Open: true}), 0)

	n.publish(n.ann, observe("s", "bad"))
	wantFields(t, n.get(finding), 200, `{"count":2,"open_count":1}`)
	equal(t, "open once more", listed(client.FindingQuery{Open: true}), 1)
	equal(t, "open at 2", listed(client.FindingQuery{Open: true, MinCount: 2}), 0)

	n.publish(n.cat, observe("s", "bad"))
	n.publish(n.cat, retract(fix.ID))
	wantFields(t, n.get(finding), 200, `{"count":3,"open_count":3,"resolved_by":null}`)
	wantFields(t, n.get("/v1/claims/"+fix.ID), 200, `{"retracted":true,"withdrawn_by":"retraction"}`)
}

func TestARetryOfAResolveGivesTheSameClaimWhateverHasComeSince(t *testing.T) {
	n := newTestNode(t)
	bug := n.publish(n.ann, observe("s", "bad"))
	request := client.Request{Kind: client.Resolve, Finding: bug.Finding, DefaultAt: time.Now()}
	first := n.publish(n.cat, request)
	older := observe("s", "bad")
	older.At = time.Now().Add(-time.Hour)
	n.publish(n.bob, older)
	n.publish(n.ann, retract(bug.ID))
	equal(t, "the id", n.publish(n.cat, request).ID, first.ID)
}

func TestWhatAResolveMayNameAndWhatMayNameIt(t *testing.T) {
	n := newTestNode(t)
	bug := n.publish(n.bob, observe("s", "bad"))
	fix, others := n.publish(n.ann, resolve(bug.ID)), n.publish(n.bob, resolve(bug.ID))
	relayed, retraction := n.publish(n.ann, relay(bug.ID)), n.publish(n.bob, retract(bug.ID))
	for _, r := range []client.Request{
		{Kind: client.Resolve}, resolve(relayed.ID), resolve(retraction.ID), resolve(fix.ID),
		relay(fix.ID), derive("s", "w", bug.ID, fix.ID), retract(others.ID),
	} {
		wantProblem(t, n.post("/v1/claims", toJSON(r)), 422, "parents")
	}
	wantProblem(t, n.post("/v1/claims", toJSON(client.Request{Kind: client.Resolve, Parents: []string{bug.ID}, Finding: bug.Finding})), 422, "finding")
	wantProblem(t, n.post("/v1/claims", toJSON(client.Request{Kind: client.Resolve, Finding: absentID(1)[17:]})), 404, "finding")
	wantProblem(t, n.post("/v1/claims", toJSON(client.Request{Kind: client.Resolve, Finding: bug.Finding, Body: n.keys["bob"].Token})), 422, "body")
	wantFields(t, n.post("/v1/claims", toJSON(resolve(absentID(1)))), 202, `{"status":"pending"}`)
}

func TestAnOpenWatchFallsAtAResolveWhateverItsThreshold(t *testing.T) {
	n := newTestNode(t)
	for _, threshold := range []client.Threshold{{MinCount: 1}, {MinNodes: 1}} {
		threshold.Open, threshold.FromNow = true, true
		watch := must(n.ann.Watch(t.Context(), threshold, ""))
		seen := observe(fmt.Sprint(threshold), "bad")
		bug := n.publish(n.ann, seen)
		equal(t, "the rise", must(watch.Next()).OpenCount, 1)
		n.publish(n.bob, resolve(bug.ID))
		fall := must(watch.Next())
		equal(t, "the fall", fmt.Sprint(fall.Fell, fall.Count, fall.OpenCount, " ", fall.ResolvedBy), "true 1 0 bob")
		n.publish(n.ann, seen)
		equal(t, "the regression is a fall", must(watch.Next()).Fell, false)
		watch.Close()
	}
}
