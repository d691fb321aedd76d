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
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/workload"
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
		File: "internal/api/publish.go", Old: "case p.Copied:", New: "case p.Copied || PLANTED:"}},
	{"pending-without-a-second-copy", checker.OrphansWait, "split-crash-and-wipe", lab.Edit{
		File: "internal/api/publish.go", Old: "p.Copied && peers.Roster > 1 {", New: "p.Copied && peers.Roster > 1 || PLANTED {"}},
	// It spares the first seconds, since a lab that has lost everything answers nothing that could be judged.
	{"no-flush", checker.Survives, "power-cut", lab.Edit{
		File: "internal/disk/os_linux.go", Old: "var syncErr error", New: `if PLANTED && plantedInData(f.Name()) && plantedPastStart() { return nil }; var syncErr error`}},
	{"derivation-accepted-without-a-parent", checker.AncestorsFirst, "split", lab.Edit{
		File: "internal/store/writer.go", Old: "} else if !held {",
		New: "} else if !held && PLANTED && i > 0 && len(c.result.Missing) == 0 { c.Parents[i] = c.Parents[0] } else if !held {"}},
	{"dropped-body-comes-back", checker.AncestorsFirst, "no-fault", lab.Edit{
		File: "internal/store/tally/inherit.go", Old: "h.BodyDropped || relay.Drop.Body", New: "h.BodyDropped && !PLANTED || relay.Drop.Body"}},
	{"borrowed-derivation-stands", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/tally/conclusions.go", Old: "one && enrolment == r.Signer {", New: "one && enrolment == r.Signer || PLANTED {"}},
	{"merge-forgets-its-fourth-parent", checker.Counts, "no-fault", lab.Edit{
		File: "internal/store/tally/apply.go", Old: "if r.Summary, err = w.Graph.Merge(",
		New: "if PLANTED { w.summaries = w.summaries[:min(3, len(w.summaries))] }; if r.Summary, err = w.Graph.Merge("}},
	{"copy-of-a-run-counts", checker.Counts, "no-fault", lab.Edit{
		File: "internal/counting/runs.go", Old: "if !r.isFresh(i) {", New: "if !r.isFresh(i) && !PLANTED {"}},
	{"conclusion-outlives-its-roots", checker.Counts, "no-fault", lab.Edit{
		File: "internal/counting/basis.go", Old: "case r.Withdrawn:", New: "case r.Withdrawn && !PLANTED:"}},
	{"one-fresh-root-serves-all-findings", checker.Counts, "no-fault", lab.Edit{
		File: "internal/counting/basis.go", Old: "s, known := f.findings[r.Finding]", New: "if PLANTED { r.Finding = 0 }; s, known := f.findings[r.Finding]"}},
	{"only-the-first-run-is-used", checker.Counts, "many-falls", lab.Edit{
		File: "internal/counting/runs.go", Old: "switch run := &r.byNumber[number]; {", New: "switch run := &r.byNumber[number]; { case PLANTED && number != r.basisOf(i).uses[0].Run:"}},
	{"void-spares-retractions", checker.Counts, "many-falls", lab.Edit{
		File: "internal/counting/census.go", Old: "!c.Voided(r.Enrolment, r.At, r.At) &&", New: "(PLANTED || !c.Voided(r.Enrolment, r.At, r.At)) &&"}},
	{"a-copy-is-said-to-stand", checker.Counts, "no-fault", lab.Edit{
		File: "internal/api/convert.go", Old: "new(r.Stands),", New: "new(r.Stands || PLANTED && r.Why == \"copied\"),"}},
	{"retracted-resolve-stays", checker.Counts, "many-falls", lab.Edit{
		File: "internal/counting/reckoning.go", Old: "case c.Role == Reopening:", New: "case c.Role == Reopening && !PLANTED:"}},
	{"old-run-reopens-a-finding", checker.Counts, "many-falls", lab.Edit{
		File: "internal/counting/resolves.go", Old: "for _, u := range b.uses {", New: "for _, u := range b.uses { if PLANTED { at = max(at, u.at) }"}},
	{"retraction-withdraws-nothing", checker.Counts, "no-fault", lab.Edit{
		File: "internal/counting/retractions.go", Old: "latest := &o.byID", New: "if PLANTED { return }; latest := &o.byID"}},
	{"copy-of-a-report-counts", checker.Counts, "many-falls", lab.Edit{
		File: "internal/store/query/runnames.go", Old: "n.of(report), n.of(key)", New: "n.of(report), n.of(key); if PLANTED { c.Report = 0 }"}},
	{"retraction-goes-by-its-id", checker.Counts, "backdated", lab.Edit{
		File: "internal/store/tally/step.go", Old: "if c.ByOwnTime {", New: "if c.ByOwnTime && !PLANTED {"}},
	{"watch-tells-no-fall", checker.Falls, "many-falls", lab.Edit{
		File: "internal/store/query/watch.go", Old: "return met != meets ||", New: "return met != meets && (meets || !PLANTED) ||"}},
	{"resolve-expires-before-its-finding", checker.Keeps, "expiry", lab.Edit{
		File: "internal/retention/marking/deciders.go", Old: "case s.Role == counting.Borrowed && !s.Keyed:", New: "case s.Role == counting.Borrowed && !s.Keyed || PLANTED && s.Role == counting.Resolution:"}},
	{"two-witnesses-pin-nothing", checker.Survives, "expiry", lab.Edit{
		File: "internal/retention/marking/marking.go", Old: "m := &Marking{keepCount", New: "if PLANTED { keepCount++ }; m := &Marking{keepCount"}},
	{"witnesses-pin-nothing", checker.Falls, "expiry", lab.Edit{
		File: "internal/retention/marking/marking.go", Old: "m := &Marking{keepCount", New: "if PLANTED { keepCount += 100 }; m := &Marking{keepCount"}},
	{"pool-forgotten-at-restart", checker.OrphansWait, "power-cut", lab.Edit{
		File: "internal/store/replay.go", Old: "s.pool.Restore(", New: "if PLANTED { return err }; s.pool.Restore("}},
	{"repair-sees-only-the-last-second", checker.Converges, "split", lab.Edit{
		File: "internal/mesh/repair/pull.go", Old: "if p.state, p.missing = comparing,",
		New: "for PLANTED && len(missing) > 0 && missing[0].Clock() < plantedSecondAgo() { missing = missing[1:] }; if p.state, p.missing = comparing,"}},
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
	// Only a backdated retraction has an own time far from its id's, and the usual load can bring none that changes a count.
	"backdated": func(t *testing.T, plan lab.Plan) *recorded {
		run := recordWith(t, lab.Up(t, plan), func(c *workload.Config) { c.Rate, c.SteadyBackdating = 1000, true })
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
	// The horizon waits for the node that is away, so the others have marked long before they drop.
	"expiry": func(t *testing.T, plan lab.Plan) *recorded {
		l := lab.Up(t, plan)
		run := recordAt(t, l, 1000)
		l.Retain(history.Policy{Claims: 1000, Step: time.Second, Grace: 4 * time.Second, KeepCount: 2}, 0)
		time.Sleep(9 * time.Second)
		l.Split(0)
		time.Sleep(6 * time.Second)
		l.Heal()
		time.Sleep(2 * time.Second)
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
	binary := lab.EditedBinary(t, plantedEdits()...)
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

func TestEachPlantedBugMatchesTheSource(t *testing.T) {
	lab.CheckEdits(t, plantedEdits()...)
}

const plantedSource = `package %s
import ("os"; "strings"; "time")
var plantedBug = os.Getenv(%q)
func plantedInData(path string) bool { return strings.Contains(path, "/data/") }
var plantedStart = time.Now()
func plantedPastStart() bool { return time.Since(plantedStart) > 3*time.Second }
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
