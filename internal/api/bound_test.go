package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

func TestReachRefusesWhatRestsOnAClaimFromBeforeTheHorizon(t *testing.T) {
	n, horizon := newTestNode(t), lastWeek.Add(time.Hour)
	old, young := n.publish(n.ann, dated(observe("old", "v"), lastWeek)), n.publish(n.ann, dated(observe("young", "v"), horizon))
	made := []client.Request{dated(relay(old.ID), time.Now()), dated(derive("summary", "v", young.ID, old.ID), time.Now())}
	echo, summary := n.publish(n.bob, made[0]), n.publish(n.bob, made[1])
	must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: 1, Step: time.Hour, Bound: identity.Bound{Reach: true}})))
	n.publish(n.cat, relay(echo.ID)) // there is no horizon yet
	n.collectTo(horizon)

	for _, r := range []client.Request{relay(old.ID), relay(echo.ID), relay(summary.ID), derive("next", "v", young.ID, summary.ID)} {
		_, err := n.cat.Publish(t.Context(), r)
		equal(t, "the refusal", client.TypeOf(err), client.ProblemOutOfReach)
		equal(t, "it names the parent, and about", strings.Contains(err.Error(), r.Parents[len(r.Parents)-1]) && strings.Contains(err.Error(), "about"), true)
		wantProblem(t, n.post("/v1/claims", toJSON(r)), http.StatusGone, "parents")
	}
	equal(t, "retries", n.publish(n.bob, made[0]).ID+n.publish(n.bob, made[1]).ID, echo.ID+summary.ID)
	next := derive("next", "v", young.ID)
	next.About = []string{summary.ID}
	n.publish(n.cat, relay(n.publish(n.cat, next).ID))
	n.publish(n.cat, client.Request{Kind: client.Resolve, Parents: []string{old.ID}})
	n.publish(n.ann, client.Request{Kind: client.Retract, Parents: []string{old.ID}})
	results := must(n.ann.PublishBatch(t.Context(), []client.Request{relay(echo.ID), relay(young.ID)}))
	equal(t, "a batch", fmt.Sprint(results[0].Error.Status, results[1].Error == nil), "410 true")
}

// Each of ten days has a finding of two.
func TestADryRunSaysWhetherTheStoreLevelsOff(t *testing.T) {
	n, today := newTestNode(t), time.Now().Truncate(time.Hour)
	for day := range 10 {
		for _, agent := range []*client.Client{n.ann, n.bob} {
			n.publish(agent, dated(observe(fmt.Sprint(day), "v"), today.Add(-time.Duration(10-day)*24*time.Hour)))
		}
	}
	for range 2 { // the present policy's values do not leak into the answer
		for bound, want := range map[client.Bound]string{
			{}: "20 2 false [total reach]", {Reach: true}: "20 2 false [total]", {Total: 8}: "8 0 false [reach]", {Total: 8, Reach: true}: "8 0 true []",
		} {
			e := must(n.ann.PreviewRetain(t.Context(), client.Retention{Claims: 4, Step: time.Hour, KeepCount: 2, Bound: bound}))
			equal(t, fmt.Sprint(bound), fmt.Sprint(e.Kept, e.OldClaimsPerDay, e.LevelsOff, e.Needs), want)
		}
		must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: 4, Step: time.Hour, Bound: identity.Bound{Total: 12, Witnesses: 3, Reach: true}})))
	}
	wantFields(t, n.get("/v1/preview/retain?keep_count=2"), http.StatusOK, `{"kept":12,"levels_off":true}`)
	equal(t, "a total that is too small", n.get("/v1/preview/retain?total=7").status, http.StatusUnprocessableEntity)
	wantProblem(t, n.get("/v1/preview/retain?witnesses=5000000000"), http.StatusUnprocessableEntity, "witnesses")
}
