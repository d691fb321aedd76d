package checker_test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

func (h events) pass(call, via string) {
	h[call].Covers = &httpapi.Coverage{Connected: 1, Roster: 2, SyncedAt: int64(h[call].Start), Via: via}
}

// missOwn has n0 give 404 at a time for the claim that it acknowledged to Ann.
func (h events) missOwn(at history.Time) {
	delete(h, "level")
	h["miss"] = &history.Event{Op: history.Read, Node: "n0", ID: id(1), Code: 404, Start: at, End: at}
}

func (h events) end(node string) {
	h["end"] = &history.Event{Op: history.Ended, Node: node, Start: late - 1, End: late - 1}
}

func TestDoctoredPassedCalls(t *testing.T) {
	const kept = checker.Promise("")
	audit, later := sound()["agreement"].Start, late.Add(2*time.Minute)
	for name, c := range map[string]struct {
		broken checker.Promise
		doctor func(events)
	}{
		"a passed publish and read":         {kept, func(h events) { h.pass("ann", "n1"); h.pass("read", "n1") }},
		"a passed write missed at home":     {checker.Survives, func(h events) { h.pass("ann", "n1"); h.missOwn(late) }},
		"a passed write missed by a peer":   {checker.Survives, func(h events) { h.pass("ann", "n1"); h.missOwn(late); h.pass("miss", "n2") }},
		"an own write missed by a peer":     {checker.Survives, func(h events) { h.missOwn(late); h.pass("miss", "n1") }},
		"missed after the guest restarted":  {kept, func(h events) { h.pass("ann", "n1"); h.missOwn(late); h.end("n0") }},
		"missed after a peer restarted":     {checker.Survives, func(h events) { h.pass("ann", "n1"); h.missOwn(late); h.end("n1") }},
		"missed much later, in a split":     {kept, func(h events) { h.pass("ann", "n1"); h.missOwn(later) }},
		"none passed, after a restart":      {checker.Survives, func(h events) { h.missOwn(late); h.end("n0") }},
		"none passed, much later":           {checker.Survives, func(h events) { h.missOwn(later) }},
		"a 202 lost with the stand-in":      {kept, func(h events) { h.pass("merge", "n0"); h.loseMerge(); h.wipe("n0", audit); delete(h, "pool") }},
		"a 202 lost with the guest":         {checker.Survives, func(h events) { h.pass("merge", "n0"); h.loseMerge(); h.wipe("n1", audit) }},
		"a passed count too high":           {checker.Counts, func(h events) { h.pass("subject", "n1"); h["subject"].Findings[0].Count = 3 }},
		"a call passed to the node itself":  {checker.Interface, func(h events) { h.pass("read", "n0") }},
		"a call passed once all were ready": {checker.Converges, func(h events) { h.pass("findings", "n1") }},
		"a passed answer short of its coverage": {checker.Covers, func(h events) {
			h.readLate()
			h.cover("early read", 2, late)
			h["early read"].Covers.Via = "n0"
		}},
	} {
		h := sound()
		c.doctor(h)
		report := check(t, h)
		if c.broken == kept && len(report.Violations) > 0 || c.broken != kept && report.Violations[c.broken] == 0 {
			t.Errorf("%s: want %q broken, and got %v", name, c.broken, report.Examples)
		}
	}
}
