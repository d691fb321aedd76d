package checker_test

import (
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

func TestAResolvesLaterIDIsFromWhenItWasSigned(t *testing.T) {
	sent := history.Time(0).Add(time.Hour)
	for name, c := range map[string]struct {
		off, skew     time.Duration
		policy, sound bool
	}{
		"the present":    {0, 0, true, true},
		"no horizon":     {0, 0, false, false},
		"a later clock":  {time.Minute, 0, true, false},
		"an earlier one": {-time.Minute, 0, true, false},
		"a fast node":    {time.Minute, time.Minute, true, true},
		"a slow node":    {-time.Minute, -time.Minute, true, true},
		"beyond a skew":  {2 * time.Minute, time.Minute, true, false},
	} {
		h := sound()
		resolve := &httpapi.Request{Kind: httpapi.Resolve, Parents: []string{id(1)}, At: history.Time(7).String()}
		shown := httpapi.Claim{ID: id(int(sent.Add(c.off))), Status: httpapi.Stored, Kind: resolve.Kind, Parents: resolve.Parents, Agent: "cy", At: resolve.At}
		h["resolve"] = &history.Event{Op: history.Publish, Node: "n0", Agent: "cy", Start: sent, End: sent + 5, Code: 201, Request: resolve, Claims: []httpapi.Claim{shown}}
		h["skew"] = &history.Event{Op: history.Skewed, Node: "n0", Skew: c.skew}
		if c.policy {
			h["policy"] = &history.Event{Op: history.Retained, Policy: &history.Policy{Claims: 1, Step: time.Microsecond}}
		}
		h["young"] = &history.Event{Op: history.Publish, Node: "n0", Agent: "eve", Start: 50, End: 60,
			Request: &httpapi.Request{Kind: httpapi.Observe, Subject: "u", Verdict: "v", At: history.Time(50).String()}}
		if complaints := strings.Join(check(t, h).Examples[checker.Survives], "\n"); strings.Contains(complaints, "for a resolve") == c.sound {
			t.Errorf("%s: got %q", name, complaints)
		}
	}
}
