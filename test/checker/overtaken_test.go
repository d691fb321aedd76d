package checker_test

import (
	"testing"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

func TestA410WithNoHorizonNeedsARefillAndALaterClaim(t *testing.T) {
	for name, doctor := range map[string]func(events){
		"":                         func(events) {},
		"a 201 before the wipe":    func(h events) { h.acknowledgeRetry(25, 201, "stored") },
		"a 202 after the wipe":     func(h events) { h.acknowledgeRetry(35, 202, "local") },
		"a refused retraction":     func(h events) { h["retraction"].Code = 422 },
		"no wipe":                  func(h events) { delete(h, "wipe") },
		"another node's wipe":      func(h events) { h.wipe("n1", 30) },
		"a refill that had ended":  func(h events) { h.wipe("n0", 10) },
		"a wipe after the refusal": func(h events) { h.wipe("n0", 150) },
		"another field":            func(h events) { h["retry"].Note = `410 {"field":"parents"}` },
		"a time of its own":        func(h events) { h["retry"].Defaulted = false },
		"no retraction":            func(h events) { delete(h, "retraction") },
		"an earlier retraction":    func(h events) { h["retraction"].Request.At = history.Time(15).String() },
		"one that is yet to come":  func(h events) { h["retraction"].Start, h["retraction"].End = 140, 141 },
		"a relay in its place":     func(h events) { h["retraction"].Request.Kind = "relay" },
		"another agent's request":  func(h events) { h["retry"].Agent = "eve" },
		"another finding":          func(h events) { h["retry"].Request.Subject = "u" },
	} {
		h := sound()
		h.wipe("n0", 30)
		h["retraction"] = &history.Event{Op: history.Publish, Node: "n0", Agent: "ann", Start: 120, End: 121,
			Request: &httpapi.Request{Kind: "retract", Parents: []string{id(1)}, At: history.Time(40).String()}}
		h["retry"] = &history.Event{Op: history.Publish, Node: "n0", Agent: "ann", Start: 130, End: 131, Code: 410, Note: `410 {"field":"default_at"}`,
			Defaulted: true, Request: &httpapi.Request{Kind: "observe", Subject: "s", Verdict: "v", At: history.Time(20).String()}}
		h["refilled"] = &history.Event{Op: history.Read, Node: "n0", ID: id(3), Code: 200, Start: 11, End: 12, Claims: h["read"].Claims}
		doctor(h)
		if report := check(t, h); (report.Violations[checker.Keeps] == 0) != (name == "") {
			t.Errorf("%q: %v", name, report.Examples)
		}
	}
}

// acknowledgeRetry adds an earlier attempt of that request.
func (h events) acknowledgeRetry(at history.Time, code int, status string) {
	e, shown := *h["retry"], h["ann"].Claims[0]
	shown.ID, shown.At, shown.Status = id(20), e.Request.At, status
	e.Start, e.End, e.Code, e.Note, e.Claims = at, at+1, code, "", []httpapi.Claim{shown}
	h["attempt"] = &e
}
