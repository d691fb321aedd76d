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

// Ann observes three times and retracts. The lab ends without the second, whose key is "k".
func TestOnlyAnEarlierClaimOfItsEnrolmentStandsInForASpentKey(t *testing.T) {
	for name, c := range map[string]struct {
		firstKey  string
		rekeyedAt history.Time
		excused   bool
	}{
		"the same key":           {"k", 0, true},
		"another key":            {"other", 0, false},
		"enrolled anew between":  {"k", 15, false},
		"enrolled anew after it": {"k", 25, true},
	} {
		h, list := events{}, &history.Event{Op: history.AllClaims, Node: "n", Code: 200, Final: true}
		for i, key := range []string{c.firstKey, "k", "", ""} {
			n := history.Time(i + 1)
			request := &httpapi.Request{Kind: httpapi.Observe, Subject: "s", Verdict: "v", Key: key, At: n.String()}
			if n == 4 {
				request = &httpapi.Request{Kind: httpapi.Retract, Parents: []string{id(3)}, At: n.String()}
			}
			shown := httpapi.Claim{ID: id(i + 1), Agent: "ann", At: request.At, Status: httpapi.Stored}
			h[fmt.Sprint(i)] = &history.Event{Op: history.Publish, Node: "n", Agent: "ann", Start: 10 * n, End: 10 * n, Code: 201, Request: request, Claims: []httpapi.Claim{shown}}
			if n != 2 {
				list.Claims = append(list.Claims, shown)
			}
		}
		h["list"] = list
		h["rekeyed"] = &history.Event{Op: history.Rekeyed, Node: "n", Start: c.rekeyedAt, End: c.rekeyedAt}
		h["level"] = &history.Event{Op: history.Level, Start: 100, End: 100, Before: 5}
		h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, Total: 2, Step: time.Microsecond}}
		h["agreement"] = &history.Event{Op: history.Agreement, Start: 2 * late, End: 2 * late,
			Statuses: []httpapi.Status{{Node: "n", State: httpapi.Ready, Claims: 3, Horizon: history.Time(3).String(), FarHorizon: history.Time(3).String()}}}
		complaints := strings.Join(check(t, h).Examples[checker.Keeps], "\n")
		if strings.Contains(complaints, "keeps out a repeat") == c.excused {
			t.Errorf("%s: want it excused: %v; got %q", name, c.excused, complaints)
		}
	}
}
