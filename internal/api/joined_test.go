package api

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestABadLinkIsRefusedByItsField(t *testing.T) {
	n := newTestNode(t)
	link := n.publish(n.ann, client.Same("a", "b", ""))
	for _, fields := range []string{
		`"kind":"observe","subject":"a","same_as":""`,
		`"kind":"observe","subject":"a","same_as":" \u200b"`,
		`"kind":"observe","subject":"CVE-1","same_as":" cve-1"`,
		`"kind":"observe","subject":"a","same_as":"` + strings.Repeat("b", 1025) + `"`,
		`"kind":"observe","finding":"` + link.Finding + `","same_as":"c"`,
		`"kind":"derive","subject":"a","same_as":"b","parents":["` + link.ID + `"]`,
		`"kind":"relay","same_as":"b","parents":["` + link.ID + `"]`,
	} {
		wantProblem(t, n.post("/v1/claims", "{"+fields+"}"), 422, "same_as")
	}
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe","same_as":"b"}`), 422, "subject")
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe","subject":"a","same_as":"b","verdict":"bad"}`), 422, "verdict")
	wantProblem(t, n.post("/v1/claims", `{"kind":"derive","finding":"`+link.Finding+`","parents":["`+link.ID+`"]}`), 422, "finding")
	wantProblem(t, n.get("/v1/findings?joined=maybe"), 422, "joined")
	wantProblem(t, n.get("/v1/watch?min_count=2&regroups=true"), 422, "regroups")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":1}`)
}

func TestALinkIsOneFindingHoweverItIsStated(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, client.Same("b", " a", "one stack"))
	n.publish(n.bob, client.Request{Kind: client.Observe, Finding: first.Finding, Body: "one fix"})
	must(n.ann.Retract(t.Context(), first.ID, ""))
	n.publish(n.ann, client.Same("a", "b", ""))
	wantFields(t, n.get("/v1/claims/"+n.publish(n.cat, relay(first.ID)).ID), 200, `{"subject":"b","same_as":"a","body":"one stack","retracted":true}`)
	wantFields(t, n.get("/v1/findings/"+first.Finding), 200, `{"subject":"a","same_as":"b","body":"","count":2,"holds":null}`)
	wantFields(t, n.get("/v1/findings"), 200, `{"findings":[]}`)
}
