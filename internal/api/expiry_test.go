package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/retention"
)

var lastWeek = time.Now().Add(-7 * 24 * time.Hour).Truncate(time.Hour).UTC()

func dated(r client.Request, at time.Time) client.Request {
	r.At = at
	return r
}

func (n *testNode) collectTo(horizon time.Time) {
	policy := identity.Policy{Retention: identity.Retention{Claims: 1, Step: time.Hour, KeepCount: 2}, Issued: 1}
	equal(n.t, "the collection", n.server.Collector.Collect(n.t.Context(), policy, retention.Cut{Policy: 1, Horizon: uint64(horizon.UnixMicro())}), nil)
}

func TestWhatIsBeforeTheHorizonIsGone(t *testing.T) {
	n, horizon := newTestNode(t), lastWeek.Add(time.Hour)
	gone, cited := n.publish(n.ann, dated(observe("gone", "v"), lastWeek)), n.publish(n.ann, dated(observe("cited", "v"), lastWeek))
	holder := n.publish(n.bob, relay(cited.ID))

	preview := must(n.ann.PreviewRetain(t.Context(), client.Retention{Claims: 1, AtLeast: 24 * time.Hour, Step: time.Hour}))
	equal(t, "the preview", fmt.Sprint(preview.Claims, preview.Kept, preview.KeptOld, preview.Holders),
		fmt.Sprint(1, 2, 1, []client.Holder{{ID: holder.ID, Agent: "bob", Subject: "cited", Holds: 1}}))
	wantProblem(t, n.get("/v1/preview/retain?claims=1&step=soon"), http.StatusUnprocessableEntity, "step")
	equal(t, "the horizon at first", strings.Contains(n.get("/v1/status").text, `"horizon":null`), true)

	n.collectTo(horizon)
	wantFields(t, n.get("/v1/status"), http.StatusOK, fmt.Sprintf(`{"claims":2,"horizon":%q}`, horizon.Format(time.RFC3339)))
	for _, part := range []string{"", "/block", "/roots", "/explain", "/lineage"} {
		wantProblem(t, n.get("/v1/claims/"+gone.ID+part), http.StatusGone, "id")
		equal(t, "a kept claim's "+part, n.get("/v1/claims/"+cited.ID+part).status, http.StatusOK)
	}
	wantProblem(t, n.get("/v1/claims/"+holder.ID[:17]+gone.ID[17:]), http.StatusNotFound, "id")
	wantProblem(t, n.post("/v1/claims", toJSON(relay(gone.ID))), http.StatusGone, "parents")
	wantProblem(t, n.post("/v1/claims", toJSON(dated(observe("gone", "v"), lastWeek))), http.StatusGone, "at")
	wantProblem(t, n.post("/v1/claims", toJSON(dated(observe("cited", "v"), lastWeek))), http.StatusGone, "at") // a retry of a kept claim
	n.publish(n.cat, relay(cited.ID))
	n.publish(n.cat, dated(observe("at the horizon", "v"), horizon))
	results := must(n.ann.PublishBatch(t.Context(), []client.Request{relay(gone.ID), observe("new", "v")}))
	equal(t, "a batch", fmt.Sprint(results[0].Error.Status, results[1].Error == nil), "410 true")
}

// Each of ten days has two under-replicated claims, and a finding of two that stays.
func TestADryRunSaysWhatIsNewlyDroppedAndHowFastTheRestGrows(t *testing.T) {
	n, today := newTestNode(t), time.Now().Truncate(time.Hour)
	for day := range 10 {
		at := today.Add(-time.Duration(10-day) * 24 * time.Hour)
		for _, subject := range []string{"lone", "other", "confirmed"} {
			n.publish(n.ann, dated(observe(fmt.Sprint(subject, day), "v"), at))
		}
		n.publish(n.bob, dated(observe(fmt.Sprint("confirmed", day), "v"), at))
	}
	policy := client.Retention{Claims: 4, Step: time.Hour, KeepCount: 2}
	e := must(n.ann.PreviewRetain(t.Context(), policy))
	equal(t, "with no policy", fmt.Sprint(e.Claims, e.KeptNow, e.NewlyDropped, e.OldClaimsPerDay, e.OldBytesPerDay > 200), "18 40 18 2 true")
	must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: 8, Step: time.Hour, KeepCount: 2})))
	e = must(n.ann.PreviewRetain(t.Context(), policy))
	equal(t, "beside a looser one", fmt.Sprint(e.Claims, e.KeptNow, e.NewlyDropped), "18 24 2")
	policy.KeepCount = 0
	e = must(n.ann.PreviewRetain(t.Context(), policy))
	equal(t, "when nothing old stays", fmt.Sprint(e.NewlyDropped, e.OldClaimsPerDay, e.DiskFullAt), "20 0 <nil>")
}

// A list that is paged through across a collection shows every kept claim and finding once.
func TestPageCursorsCrossAHorizon(t *testing.T) {
	n, cursors, seen := newTestNode(t), map[string]string{}, map[string]int{}
	for i := range 60 {
		n.publish(n.ann, dated(observe(fmt.Sprint("bug ", i), "v"), lastWeek.Add(time.Duration(i)*2*time.Minute)))
	}
	turn := func(list string) (more bool) {
		page := n.get(list + "limit=7" + cursors[list])
		equal(t, list, page.status, http.StatusOK)
		for i := 30; i < 60; i++ {
			seen[fmt.Sprint(list, i)] += strings.Count(page.text, fmt.Sprintf(`"subject":"bug %d"`, i))
		}
		next, _ := page.json["next"].(string)
		cursors[list] = "&after=" + next
		return next != ""
	}
	lists := []string{
		"/v1/claims?", "/v1/claims?agent=ann&", "/v1/findings?", "/v1/findings?prefix=bug&", "/v1/findings?q=bug&",
		"/v1/findings?sort=count&", "/v1/findings?min_count=1&",
	}
	for _, list := range lists {
		turn(list)
	}
	n.collectTo(lastWeek.Add(time.Hour))
	for _, list := range lists {
		for turn(list) {
		}
	}
	for item, times := range seen {
		equal(t, item, times, 1)
	}
}

// Every route that reads is asked about a withheld claim, its relay and its finding.
func TestNoRouteShowsWithheldText(t *testing.T) {
	n, secret := newTestNode(t), "hunter2"
	leak := client.Request{Kind: client.Observe, Subject: "leak", Body: secret, Evidence: []client.Evidence{{URI: "s3://" + secret}}}
	first := n.publish(n.ann, leak)
	echo := n.publish(n.bob, relay(first.ID))
	leak.Evidence = nil
	second, conclusion := n.publish(n.cat, leak), n.publish(n.cat, derive("leak", "bad", echo.ID))
	must(n.server.Registry.Add(n.lab.Withhold(must(claim.ParseID(first.ID)))))
	answered := 0
	for path, methods := range n.get("/openapi.json").json["paths"].(map[string]any) {
		if methods.(map[string]any)["get"] == nil || path == "/v1/feed" || path == "/v1/watch" || strings.HasPrefix(path, "/debug") {
			continue
		}
		for _, id := range []string{first.ID, echo.ID, second.ID, conclusion.ID, first.Finding} {
			reply := n.get(strings.ReplaceAll(path, "{id}", id))
			if reply.status == http.StatusOK {
				answered++
			}
			text := reply.text
			for _, word := range strings.Split(text, `"`) {
				decoded, _ := base64.StdEncoding.DecodeString(word)
				text += string(decoded)
			}
			equal(t, path+" shows it for "+id, strings.Contains(text, secret), false)
		}
	}
	equal(t, "enough was asked", answered > 60, true)
}

// The claims that it has yet to reach are all there, but it cannot be told what the drop changed.
func TestAWatchThatACollectionOvertakesIsToldSo(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, dated(observe("s", "v"), lastWeek))
	n.publish(n.bob, dated(relay(first.ID), lastWeek.Add(time.Second)))
	watch := must(n.ann.Watch(soon(t), client.Threshold{MinCount: 1}, ""))
	must(watch.Next())
	watch.Close()
	n.publish(n.ann, observe("s", "v"))
	n.collectTo(lastWeek.Add(time.Hour))
	_, err := n.ann.Watch(soon(t), client.Threshold{MinCount: 1}, watch.LastEventID())
	equal(t, "the status", client.StatusCode(err), http.StatusGone)
}

func TestAVersionAndTheStatusSayThatAPolicyWasLoosened(t *testing.T) {
	n := newTestNode(t)
	finding := n.publish(n.ann, observe("s", "v")).Finding
	for _, claims := range []uint64{10, 100} {
		must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: claims, Step: time.Hour})))
		equal(t, "in the version", !must(n.ann.Finding(t.Context(), finding)).Version.Loosened.IsZero(), claims == 100)
		equal(t, "in the status", must(n.ann.Status(t.Context())).Loosened != nil, claims == 100)
	}
	signed := n.server.Registry.View().Policy().Issued
	equal(t, "the version's time of signing", uint64(must(n.ann.Finding(t.Context(), finding)).Version.LoosenedAt.UnixMicro()), signed)
	equal(t, "the status's", uint64(must(n.ann.Status(t.Context())).LoosenedAt.UnixMicro()), signed)
}
