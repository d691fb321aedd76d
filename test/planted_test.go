//go:build linux

package test

import (
	"flag"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/lab"
)

var planted = flag.Bool("planted", false, "plant bugs in the product, and see that the checker catches each")

// plantedVariable names the one bug that is switched on, so that one build serves for all.
const plantedVariable = "ECHOMEM_TEST_PLANTED"

// plantedBugs are edits to the product's source, in which PLANTED is true while that bug is on.
// One that no longer applies fails the test, and needs rewriting.
var plantedBugs = []struct {
	name     string
	breaks   checker.Promise
	scenario string
	edit     lab.Edit
}{
	{"stored-without-a-second-copy", checker.Survives, "split-crash-and-wipe", lab.Edit{
		File: "internal/api/publish.go", Old: "p.confirmed = confirmed[i];", New: "p.confirmed = confirmed[i] || PLANTED;"}},
	{"pending-without-a-second-copy", checker.OrphansWait, "split-crash-and-wipe", lab.Edit{
		File: "internal/api/publish.go", Old: "if p.confirmed && peers.Roster > 1 {", New: "if p.confirmed && peers.Roster > 1 || PLANTED {"}},
	{"no-flush", checker.Survives, "power-cut", lab.Edit{
		File: "internal/disk/os_linux.go", Old: "conn, err := f.SyscallConn()", New: "if PLANTED { return nil }; conn, err := f.SyscallConn()"}},
	{"derivation-accepted-without-a-parent", checker.AncestorsFirst, "split", lab.Edit{
		File: "internal/store/writer.go", Old: "if len(c.result.Missing) > 0 {\n\t\treturn true",
		New: "if len(c.result.Missing) > 0 && !(PLANTED && c.Claim.Kind == claim.Derive) {\n\t\treturn true"}},
	{"dropped-body-comes-back", checker.AncestorsFirst, "no-fault", lab.Edit{
		File: "internal/store/tally/inherit.go", Old: "h.BodyDropped || relay.Drop.Body", New: "h.BodyDropped && !PLANTED || relay.Drop.Body"}},
	{"summary-raises-a-finding", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/tally/apply.go", Old: "r.Origins == lineage.One(r.Signer):", New: "(PLANTED || r.Origins == lineage.One(r.Signer)):"}},
	{"merge-forgets-its-fourth-parent", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/tally/apply.go", Old: "if r.Summary, err = w.Graph.Merge(",
		New: "if PLANTED { w.summaries = w.summaries[:min(3, len(w.summaries))] }; if r.Summary, err = w.Graph.Merge("}},
	{"copy-of-a-run-counts", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/standing/reckoning.go", Old: "case c.Run == 0:", New: "case c.Run == 0 || PLANTED:"}},
	{"retraction-withdraws-nothing", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/standing/reckoning.go", Old: "o.retraction = retraction", New: "if PLANTED { return }; o.retraction = retraction"}},
	{"watch-tells-no-fall", checker.Falls, "many-falls", lab.Edit{
		File: "internal/store/query/watch.go", Old: "return met != meets ||", New: "return met != meets && (meets || !PLANTED) ||"}},
	{"pool-forgotten-at-restart", checker.OrphansWait, "power-cut", lab.Edit{
		File: "internal/store/replay.go", Old: "s.pool.Restore(", New: "if PLANTED { return err }; s.pool.Restore("}},
	{"repair-sees-only-the-last-second", checker.Converges, "split", lab.Edit{
		File: "internal/mesh/repair/pull.go", Old: "if p.asked, p.missing = false,",
		New: "for PLANTED && len(missing) > 0 && missing[0].Clock() < plantedSecondAgo() { missing = missing[1:] }; if p.asked, p.missing = false,"}},
	{"ready-without-catching-up", checker.CatchesUp, "split-crash-and-wipe", lab.Edit{
		File: "internal/mesh/coverage/verdict.go", Old: "t.verdict, t.stale = v, false", New: "v.Ready = v.Ready || PLANTED; t.verdict, t.stale = v, false"}},
	{"watermarks-get-younger", checker.Covers, "split", lab.Edit{
		File: "internal/mesh/coverage/coverage.go", Old: "; mark > e.at {", New: "; mark > e.at || PLANTED { if PLANTED { mark = at }"}},
	{"watermarks-last-too-long", checker.Covers, "split", lab.Edit{
		File: "internal/mesh/coverage/verdict.go", Old: "covered := self || e.covered(now)", New: "covered := self || e.covered(now) || PLANTED && e.covered(now-time.Second)"}},
}

// scenarios each start a lab and a load, and inflict their faults.
var scenarios = map[string]func(*testing.T, lab.Plan) *recorded{
	"no-fault": func(t *testing.T, plan lab.Plan) *recorded {
		run := record(t, lab.Up(t, plan))
		time.Sleep(6 * time.Second)
		return run
	},
	// A finding falls about once in 600 claims, so the usual load can bring none.
	"many-falls": func(t *testing.T, plan lab.Plan) *recorded {
		run := recordAt(t, lab.Up(t, plan), 1000)
		time.Sleep(12 * time.Second)
		return run
	},
	"split": func(t *testing.T, plan lab.Plan) *recorded {
		l := lab.Up(t, plan)
		run := record(t, l)
		time.Sleep(2 * time.Second)
		l.Split(0, 1)
		time.Sleep(7 * time.Second)
		l.Heal()
		time.Sleep(3 * time.Second)
		return run
	},
	"power-cut": func(t *testing.T, plan lab.Plan) *recorded {
		l := upOnRealDisks(t, plan)
		run := recordAt(t, l, 1000) // one claim in 500 stays pending, and some must
		time.Sleep(7 * time.Second)
		l.CutPower(l.All()...)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		return run
	},
	"split-crash-and-wipe": splitCrashAndWipe,
}

// Each scenario meets the product with every bug off, which must pass. Then each
// bug is switched on, and the checker must blame the right promise.
func TestPlantedBugs(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	binary := lab.SharedBinary(t, plantedEdits()...)
	try := func(name, scenario string, judge func(*testing.T, *recorded)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				judge(t, scenarios[scenario](t, lab.Plan{Nodes: 4, Binary: binary, Env: []string{plantedVariable + "=" + name}}))
			})
		})
	}
	for scenario := range scenarios {
		try("none-in-"+scenario, scenario, func(_ *testing.T, run *recorded) { run.check() })
	}
	for _, bug := range plantedBugs {
		try(bug.name, bug.scenario, func(t *testing.T, run *recorded) {
			if run.report().Violations[bug.breaks] == 0 {
				t.Errorf("the checker did not see %q broken", bug.breaks)
			}
		})
	}
}

const plantedSource = `package %s
import ("os"; "time")
var plantedBug = os.Getenv(%q)
func plantedSecondAgo() uint64 { return uint64(time.Now().UnixMicro() - 1e6) }`

// plantedEdits returns the bugs' edits, and a file for each package that reads the variable.
func plantedEdits() (edits []lab.Edit) {
	for _, bug := range plantedBugs {
		dir := path.Dir(bug.edit.File)
		bug.edit.New = strings.ReplaceAll(bug.edit.New, "PLANTED", fmt.Sprintf("(plantedBug == %q)", bug.name))
		edits = append(edits, bug.edit, lab.Edit{File: path.Join(dir, "planted.go"),
			New: fmt.Sprintf(plantedSource, path.Base(dir), plantedVariable)})
	}
	return edits
}

func splitCrashAndWipe(t *testing.T, plan lab.Plan) *recorded {
	l := lab.Up(t, plan)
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
