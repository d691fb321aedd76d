package checker_test

import (
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// The merge got a 201 on n1 and has expired with the relay, its parent. n0 was paused, and ends with the merge in its pool.
func TestOnlyAnAbsentHoldersCopyMayOutlastItsClaim(t *testing.T) {
	for name, c := range map[string]struct {
		excused bool
		doctor  func(events)
	}{
		"as it is":                   {true, func(events) {}},
		"no fault near":              {false, func(h events) { h["pause"].Start = late.Add(time.Minute) }},
		"all nodes had the parent":   {false, func(h events) { h["level"].Before = 4 }},
		"on its own node":            {false, func(h events) { h["copy"].Node = "n1" }},
		"on its own node's new disk": {true, func(h events) { h["copy"].Node = "n1"; h.wipe("n1", late) }},
	} {
		h := sound()
		h.expireRelay(4)
		h["merge"].Code, h["merge"].Claims[0].Status, h["level"].Before = 201, httpapi.Stored, 3
		h["pause"] = &history.Event{Op: history.Fault, Start: h["merge"].End}
		h["copy"] = &history.Event{Op: history.AllPending, Node: "n0", Code: 200, Final: true, Claims: []httpapi.Claim{pendingMerge(h)}}
		c.doctor(h)
		complaints := strings.Join(check(t, h).Examples[checker.Keeps], "\n")
		if strings.Contains(complaints, "is pending again") == c.excused {
			t.Errorf("%s: want it excused: %v; got %q", name, c.excused, complaints)
		}
	}
}
