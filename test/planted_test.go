//go:build linux

package test

import (
	"flag"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/lab"
)

var planted = flag.Bool("planted", false, "build the product with one bug at a time, and see that the checker catches each")

// plantedBugs are edits to the product's source. One that no longer applies fails its test, and needs rewriting.
var plantedBugs = []struct {
	name   string
	breaks checker.Promise
	edit   lab.Edit
}{
	{"stored-without-a-second-copy", checker.Survives, lab.Edit{
		File: "internal/api/publish.go", Old: "if confirmed[i] {", New: "if confirmed[i] || true {"}},
	{"derivation-accepted-without-a-parent", checker.AncestorsFirst, lab.Edit{
		File: "internal/store/admit.go", Old: "} else if !held {", New: "} else if !held && c.claim.Kind != claim.Derive {"}},
	{"dropped-body-comes-back", checker.AncestorsFirst, lab.Edit{
		File: "internal/store/inherit.go", Old: "h.bodyDropped || relay.Drop.Body", New: "relay.Drop.Body"}},
	{"summary-raises-a-finding", checker.Counts, lab.Edit{
		File: "internal/store/tally.go", Old: "standing{cited: r.Origins}", New: "standing{count: r.Origins, cited: r.Origins}"}},
	{"merge-forgets-its-fourth-parent", checker.Counts, lab.Edit{
		File: "internal/store/apply.go", Old: "Merge(summaries)", New: "Merge(summaries[:min(3, len(summaries))])"}},
	{"pool-forgotten-at-restart", checker.OrphansWait, lab.Edit{
		File: "internal/store/pending.go", Old: "if err == nil && c.Status != Duplicate {", New: "if err == nil && false {"}},
	{"repair-sees-only-the-last-second", checker.Converges, lab.Edit{
		File: "internal/mesh/protocol/pull.go", Old: "skip := m.skipFor(d)",
		New: "skip := m.skipFor(d); if m.readiness.ready { skip = reconcile.Window{To: uint64(m.now.UnixMicro() - 1e6)} }"}},
	{"ready-without-catching-up", checker.CatchesUp, lab.Edit{
		File: "internal/mesh/protocol/ready.go", Old: "case !m.roster.others:", New: "case true:"}},
}

// The same faults meet the product as it is, which must pass, and then each bug,
// which the checker must blame on the right promise.
func TestPlantedBugs(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	t.Run("none", func(t *testing.T) {
		t.Parallel()
		lab.Isolate(t, func() { splitCrashAndWipe(t, lab.Binary(t)).check() })
	})
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				if splitCrashAndWipe(t, lab.EditedBinary(t, bug.edit)).report().Violations[bug.breaks] == 0 {
					t.Errorf("the checker did not see %q broken", bug.breaks)
				}
			})
		})
	}
}

func splitCrashAndWipe(t *testing.T, binary string) *recorded {
	l := lab.Up(t, lab.Plan{Nodes: 4, Binary: binary})
	run := record(t, l)
	time.Sleep(5 * time.Second)
	l.Split(0)
	time.Sleep(5 * time.Second)
	l.Kill(0)
	l.Wipe(0)
	l.Start(0)
	time.Sleep(3 * time.Second)
	l.Split(0, 1)
	time.Sleep(8 * time.Second)
	l.Kill(2)
	l.Start(2)
	l.AwaitReady(2)
	l.Heal()
	time.Sleep(2 * time.Second)
	return run
}
