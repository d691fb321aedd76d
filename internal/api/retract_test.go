package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func retract(parent string) client.Request {
	return client.Request{Kind: client.Retract, Parents: []string{parent}}
}

func (n *testNode) count(finding string) int {
	return must(n.ann.Finding(n.t.Context(), finding)).Count
}

func TestARetractionShowsInEveryRead(t *testing.T) {
	n := newTestNode(t)
	mistake := n.publish(n.ann, observe("s", "bad"))
	kept := n.publish(n.bob, observe("s", "bad"))
	relayed := n.publish(n.cat, relay(mistake.ID))
	summary := n.publish(n.cat, derive("summary", "bad", relayed.ID, kept.ID))
	retraction := must(n.ann.Retract(t.Context(), mistake.ID, "a stale build"))

	wantFields(t, n.get("/v1/findings/"+mistake.Finding), 200, fmt.Sprintf(`{"count":1,"nodes":1,"first_at":%s,"last_at":%[1]s}`, toJSON(kept.At)))
	wantFields(t, n.get("/v1/claims/"+retraction.ID), 200, `{"kind":"retract","body":"a stale build","retracted":null}`)
	wantFields(t, n.get("/v1/claims/"+relayed.ID), 200, `{"retracted":true,"count":1}`)
	for _, part := range []string{"roots", "explain", "lineage"} {
		wantFields(t, n.get("/v1/claims/"+summary.ID+"/"+part), 200, `{"count":2,"standing":1}`)
	}
	wantFields(t, n.get("/v1/findings/"+mistake.Finding+"/explain"), 200, fmt.Sprintf(
		`{"count":1,"uncounted":[{"origin":"ann","id":%q,"reason":"retracted","by":%q,"body":"a stale build"}]}`, mistake.ID, retraction.ID))
}

func TestOnlyOnesOwnStatementCanBeRetractedAndARetractionCannotBeCited(t *testing.T) {
	n := newTestNode(t)
	own, others := n.publish(n.ann, observe("s", "v")), n.publish(n.bob, observe("s", "v"))
	relayed, retraction := n.publish(n.ann, relay(own.ID)), n.publish(n.ann, retract(own.ID))
	for _, r := range []client.Request{
		retract(others.ID), retract(relayed.ID), retract(retraction.ID), relay(retraction.ID), derive("s", "w", others.ID, retraction.ID),
		{Kind: client.Retract}, {Kind: client.Retract, Parents: []string{own.ID, others.ID}},
	} {
		wantProblem(t, n.post("/v1/claims", toJSON(r)), 422, "parents")
	}
	wantFields(t, n.post("/v1/claims", toJSON(retract(absentID(1)))), 202, `{"status":"pending","copies":2}`)
}

func TestADefaultTimeFollowsTheOriginsOwnClaims(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, observe("s", "v"))
	ahead := observe("s", "v")
	ahead.At = time.Now().Add(5 * time.Minute)
	n.publish(n.ann, ahead)
	n.publish(n.ann, retract(first.ID))
	equal(t, "after a retraction of the earlier one", n.count(first.Finding), 0)
	dated := observe("s", "v")
	dated.At = time.Now()
	equal(t, "an explicit time before it is retracted", n.publish(n.ann, dated).Retracted, true)
	n.publish(n.ann, observe(" s\u200b", "V"))
	equal(t, "observed again", n.count(first.Finding), 1)

	must(n.ann.PublishBatch(t.Context(), []client.Request{retract(first.ID), observe("s", "v")}))
	equal(t, "retracted, then observed, in one batch", n.count(first.Finding), 1)
	must(n.ann.PublishBatch(t.Context(), []client.Request{retract(first.ID), observe("s", "v"), retract(first.ID)}))
	equal(t, "and the other way round", n.count(first.Finding), 0)
}

func TestALateRetryChangesNothing(t *testing.T) {
	n := newTestNode(t)
	observation := observe("s", "v")
	observation.DefaultAt = time.Now()
	first := n.publish(n.ann, observation)
	retraction := retract(first.ID)
	retraction.DefaultAt = time.Now()
	retracted := n.publish(n.ann, retraction)
	equal(t, "the observation's id", n.publish(n.ann, observation).ID, first.ID)
	equal(t, "the count", n.count(first.Finding), 0)
	n.publish(n.ann, observe("s", "v"))
	equal(t, "the retraction's id", n.publish(n.ann, retraction).ID, retracted.ID)
	equal(t, "the count", n.count(first.Finding), 1)
}

func TestAFindingIsJoinedByItsIDInItsOwnSpelling(t *testing.T) {
	n := newTestNode(t)
	const old = "cve\u20112031-0042"
	for _, verdict := range []string{"bad", ""} {
		c := claim.Claim{Kind: claim.Observe, Lab: n.server.Registry.Lab(), Enrolment: n.keys["bob"].Enrolment(), At: 1, Subject: old, Verdict: verdict, Body: "text"}
		block, id, err := claim.SealAsSpelt(c, n.keys["bob"].Key)
		equal(t, "sealing", err, nil)
		n.post("/v1/blocks", toJSON(blockOf(id, &block)))
		joined := n.publish(n.ann, client.Request{Kind: client.Observe, Finding: c.Finding().String()})
		equal(t, "the subject", joined.Subject, old)
		equal(t, "the count", n.count(c.Finding().String()), 2)
		reply := n.post("/v1/claims", toJSON(client.Request{Kind: client.Observe, Finding: joined.Finding, Body: "my own words"}))
		equal(t, "with a body of its own", reply.status, map[string]int{"bad": 201, "": 422}[verdict])
	}
	unknown := `"finding":"` + strings.Repeat("0", 64) + `"`
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe",`+unknown+`}`), 404, "finding")
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe","verdict":"v",`+unknown+`}`), 422, "finding")
	n.mesh.catchingUp.Store(true)
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe",`+unknown+`}`), 503, "")
}

func TestPreviewsChangeNothing(t *testing.T) {
	n := newTestNode(t)
	early, late := n.publish(n.bob, observe("early", "v")), n.publish(n.bob, observe("late", "v"))
	n.publish(n.cat, observe("early", "v"))
	voided := must(n.ann.PreviewVoid(t.Context(), "bob", early.At, late.At))
	if voided.Claims != 1 || voided.Total != 1 || voided.Findings[0].ID != early.Finding || voided.Findings[0].CountAfter != 1 {
		t.Errorf("a void that ends at the second claim: %+v", voided)
	}
	equal(t, "findings that fall with bob", must(n.ann.PreviewRevokeAgent(t.Context(), "bob")).Total, 2)
	equal(t, "claims that go with the node", must(n.ann.PreviewRevokeNode(t.Context(), "n0")).Claims, 3)
	equal(t, "the count", n.count(early.Finding), 2)
	wantProblem(t, n.get("/v1/preview/revoke?agent=nobody"), 404, "agent")
	wantProblem(t, n.get("/v1/preview/revoke"), 422, "agent")

	n.mesh.catchingUp.Store(true)
	agents := must(n.ann.Agents(t.Context(), 0)).Agents
	if len(agents) != 3 || agents[0].Name != "bob" || agents[0].Claims != 2 || agents[0].Node != "n0" || agents[2].Name != "ann" {
		t.Errorf("the agents: %+v", agents)
	}
}

func TestWithheldTextAppearsThroughNoRoute(t *testing.T) {
	for _, verdict := range []string{"bad", ""} {
		n := newTestNode(t)
		request := observe("s", verdict, client.Evidence{URI: "s3://hunter2"})
		request.Body = "hunter2"
		leak := n.publish(n.bob, request)
		relayed := n.publish(n.cat, relay(leak.ID))
		claims := []client.Claim{leak, relayed, n.publish(n.cat, derive("s", "fine", relayed.ID)), n.publish(n.cat, client.Request{Kind: client.Observe, Finding: leak.Finding})}
		must(n.ann.AddRecords(t.Context(), n.lab.Withhold(must(claim.ParseID(leak.ID)))))

		var replies []rawReply
		for call := range documentedCalls(n) {
			path, isRead := strings.CutPrefix(call, "GET ")
			if !isRead || path == "/v1/feed" {
				continue
			}
			for _, c := range claims {
				replies = append(replies, n.get(strings.NewReplacer("claims/{id}", "claims/"+c.ID, "{id}", c.Finding).Replace(path)))
			}
		}
		replies = append(replies, n.get("/v1/preview/revoke?agent=bob"), n.post("/v1/claims", toJSON(relay(leak.ID))),
			n.post("/v1/claims", toJSON(client.Request{Kind: client.Observe, Finding: leak.Finding})))
		for _, reply := range replies {
			// In base64, the word takes one of three forms.
			for _, form := range []string{"hunter2", "aHVudGVy", "bnRlcj", "dW50ZXIy"} {
				if strings.Contains(reply.text, form) {
					t.Errorf("verdict %q: %.600s", verdict, reply.text)
				}
			}
		}
		watch := must(n.ann.Watch(t.Context(), client.Threshold{MinCount: 2}, ""))
		equal(t, "an event's body", must(watch.Next()).Body, "")
		watch.Close()

		wantFields(t, n.get("/v1/claims/"+relayed.ID), 200, `{"withheld":true,"count":1}`)
		equal(t, "the relay's own block", n.get("/v1/claims/"+relayed.ID+"/block").status, 200)
		for _, path := range []string{"/v1/blocks", "/v1/claims/" + leak.ID + "/block"} {
			wantProblem(t, n.get(path), http.StatusForbidden, operatorHeader)
			equal(t, path+" for the operator", n.get(path, operatorHeader, "operator").status, 200)
		}
	}
}
