package checker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Ann reports a run. Bob reports the same run, and concludes from it. The lab ends without Ann's report, so the conclusion counts.
// That is right only if her finding had gone whole, and Bob's report began it again.
func TestAConclusionMayRestOnAFindingThatStartedAgain(t *testing.T) {
	for name, goneWhole := range map[string]bool{"gone whole": true, "thinned": false} {
		h, list := events{}, &history.Event{Op: history.AllClaims, Node: "n", Code: 200, Final: true}
		publish := func(n int, agent string, sent history.Time, request httpapi.Request) {
			request.At, request.Verdict = history.Time(n).String(), "v"
			shown := httpapi.Claim{ID: id(n), Agent: agent, At: request.At, Status: httpapi.Stored}
			h[fmt.Sprint(n)] = &history.Event{Op: history.Publish, Node: "n", Agent: agent, Start: sent, End: sent, Code: 201, Request: &request, Claims: []httpapi.Claim{shown}}
			if agent != "ann" {
				list.Claims = append(list.Claims, shown)
			}
		}
		again, concluded := 2*late, int(2*late)
		if !goneWhole {
			again, concluded = 30, 3
		}
		publish(1, "ann", 10, httpapi.Request{Kind: httpapi.Observe, Subject: "s", Run: "job"})
		publish(2, "cy", 20, httpapi.Request{Kind: httpapi.Observe, Subject: "other"})
		publish(concluded, "bob", again, httpapi.Request{Kind: httpapi.Observe, Subject: "s", Run: "job"})
		publish(concluded+1, "bob", again+1, httpapi.Request{Kind: httpapi.Derive, Subject: "concluded", Parents: []string{id(concluded)}})
		h["list"] = list
		h["level"] = &history.Event{Op: history.Level, Start: 100, End: 100, Before: 10}
		h["level again"] = &history.Event{Op: history.Level, Start: 3 * late, End: 3 * late, Before: 3 * late}
		h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, KeepCount: 2, Step: time.Microsecond}}
		h["agreement"] = &history.Event{Op: history.Agreement, Start: 4 * late, End: 4 * late,
			Statuses: []httpapi.Status{{Node: "n", State: httpapi.Ready, Claims: 3, Horizon: history.Time(2).String()}}}
		complaints := strings.Join(check(t, h).Examples[checker.Keeps], "\n")
		if strings.Contains(complaints, "concluded v } ends with count 1, and would have 0") == goneWhole {
			t.Errorf("%s: got %q", name, complaints)
		}
	}
}

// Ann's report and Bob's conclusion from his own run both count. The lab ends with the report, but without the conclusion or its root.
func TestAConclusionThatCountsMayNotGoWithItsRoot(t *testing.T) {
	h, list := events{}, &history.Event{Op: history.AllClaims, Node: "n", Code: 200, Final: true}
	publish := func(n int, agent string, request httpapi.Request) httpapi.Claim {
		request.At, request.Verdict = history.Time(n).String(), "v"
		shown, sent := httpapi.Claim{ID: id(n), Agent: agent, At: request.At, Status: httpapi.Stored}, history.Time(10*n)
		h[fmt.Sprint(n)] = &history.Event{Op: history.Publish, Node: "n", Agent: agent, Start: sent, End: sent, Code: 201, Request: &request, Claims: []httpapi.Claim{shown}}
		return shown
	}
	report := publish(1, "ann", httpapi.Request{Kind: httpapi.Observe, Subject: "concluded"})
	publish(2, "bob", httpapi.Request{Kind: httpapi.Observe, Subject: "s"})
	publish(3, "bob", httpapi.Request{Kind: httpapi.Derive, Subject: "concluded", Parents: []string{id(2)}})
	list.Claims = []httpapi.Claim{report, publish(4, "cy", httpapi.Request{Kind: httpapi.Observe, Subject: "other"})}
	h["list"] = list
	h["level"] = &history.Event{Op: history.Level, Start: 100, End: 100, Before: 10}
	h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, KeepCount: 3, Step: time.Microsecond}}
	h["agreement"] = &history.Event{Op: history.Agreement, Start: 4 * late, End: 4 * late,
		Statuses: []httpapi.Status{{Node: "n", State: httpapi.Ready, Claims: 2, Horizon: history.Time(4).String()}}}
	complaints := strings.Join(check(t, h).Examples[checker.Keeps], "\n")
	if !strings.Contains(complaints, "concluded v } ends with count 1, and would have 2") {
		t.Errorf("got %q", complaints)
	}
}
