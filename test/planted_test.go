//go:build linux

package test

import (
	"flag"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/switches"
	"tallowreach.example/echomem/test/workload"
)

var planted = flag.Bool("planted", false, "plant bugs in the product, and see that the checker catches each")

// plantedVariable names the one bug that is switched on, so that one build serves for all.
const plantedVariable = "ECHOMEM_TEST_PLANTED"

// plantedBug is an edit to the product's source, a line of its package's testdata/planted.jsonl.
// In New, PLANTED is true while the bug is on. Breaks is the promise that the checker must blame.
// A bug that two rules would each prevent has a second line, with the same name.
type plantedBug struct {
	Name, Scenario string
	Breaks         checker.Promise
	lab.Edit
}

func plantedBugs(t *testing.T) (all []plantedBug) {
	switches.Each(t, "..", "planted", func(dir string, bug plantedBug) {
		bug.File = path.Join(dir, bug.File)
		all = append(all, bug)
	})
	if len(all) == 0 {
		t.Fatal("no package lists a planted bug")
	}
	return all
}

// scenarios each start a lab and a load, and inflict their faults.
var scenarios = map[string]func(*testing.T, lab.Plan) *recorded{
	"no-fault": func(t *testing.T, plan lab.Plan) *recorded {
		run := record(t, lab.Up(t, plan))
		run.play("dropped", rareCase.relayOfADroppedBody)
		time.Sleep(6 * time.Second)
		return run
	},
	// A finding falls about once in 600 claims, so the usual load can bring none.
	"many-falls": func(t *testing.T, plan lab.Plan) *recorded {
		run := recordAt(t, lab.Up(t, plan), 1000)
		run.play("old-run", rareCase.aRunAgainAfterItsResolve)
		run.play("joined", rareCase.aRetractionInOneOfTwoJoinedFindings)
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
		l, run := cutAllPower(t, plan)
		l.AwaitReady(l.All()...)
		return run
	},
	// Nodes that all notice a loss wait for the operator, and answer nothing that could be judged.
	"power-cut-and-go-on": func(t *testing.T, plan lab.Plan) *recorded {
		l, run := cutAllPower(t, plan)
		l.Await("listening", listening, l.All()...)
		l.Found(0, "--again")
		l.AwaitReady(l.All()...)
		return run
	},
	// The horizon waits for the node that is away, so the others have marked long before they drop.
	"expiry": func(t *testing.T, plan lab.Plan) *recorded {
		l := lab.Up(t, plan)
		run := recordAt(t, l, 1000)
		run.play("confirmed", rareCase.twoWitnesses)
		run.play("resolved", rareCase.resolved)
		played := history.Now()
		l.Retain(history.Policy{Claims: 1000, Step: time.Second, Grace: 4 * time.Second, KeepCount: 2}, 0)
		time.Sleep(9 * time.Second)
		run.awaitHorizonAfter(played)
		l.Split(0)
		time.Sleep(6 * time.Second)
		l.Heal()
		time.Sleep(2 * time.Second)
		return run
	},
	"total": func(t *testing.T, plan lab.Plan) *recorded {
		run := recordAt(t, lab.Up(t, plan), 500)
		run.retain(withATotal)
		time.Sleep(12 * time.Second)
		return run
	},
	// Few of the load's findings get young claims while their old ones pass the far horizon.
	"live-past-the-total": func(t *testing.T, plan lab.Plan) *recorded {
		run := recordAt(t, lab.Up(t, plan), 500)
		cases := []string{"first", "second", "third"}
		for _, name := range cases {
			run.play(name, rareCase.witnessesAndARetractedKey)
		}
		played := history.Now()
		run.retain(withATotal)
		var all sync.WaitGroup
		for _, name := range cases {
			all.Go(func() { run.play(name, func(c rareCase) { c.stayLiveUntilFar(played) }) })
		}
		all.Wait()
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
	binary := lab.EditedBinary(t, plantedEdits(t)...)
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
	for _, bug := range slices.CompactFunc(plantedBugs(t), func(a, b plantedBug) bool { return a.Name == b.Name }) {
		try(bug.Name, bug.Scenario, func(t *testing.T, run *recorded) {
			if run.report().Violations[bug.Breaks] == 0 {
				t.Errorf("the checker did not see %q broken", bug.Breaks)
			}
		})
	}
}

func TestEachPlantedBugMatchesTheSource(t *testing.T) {
	lab.CheckEdits(t, plantedEdits(t)...)
}

// plantedPastStart spares the first seconds, since a lab that has lost everything answers nothing that could be judged.
const plantedSource = `package %s
import ("os"; "strings"; "time")
var plantedBug = os.Getenv(%q)
func plantedInData(path string) bool { return strings.Contains(path, "/data/") }
var plantedStart = time.Now()
func plantedPastStart() bool { return time.Since(plantedStart) > 3*time.Second }
func plantedSecondAgo() uint64 { return uint64(time.Now().UnixMicro() - 1e6) }`

// plantedEdits returns the bugs' edits, and a file for each package that reads the variable.
func plantedEdits(t *testing.T) (edits []lab.Edit) {
	for _, bug := range plantedBugs(t) {
		dir := path.Dir(bug.File)
		bug.New = strings.ReplaceAll(bug.New, "PLANTED", fmt.Sprintf("(plantedBug == %q)", bug.Name))
		edits = append(edits, bug.Edit, lab.Edit{File: path.Join(dir, "planted.go"),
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

func cutAllPower(t *testing.T, plan lab.Plan) (*lab.Lab, *recorded) {
	l := upOnRealDisks(t, plan)
	run := recordAt(t, l, 1000)
	run.play("orphan", rareCase.orphan)
	time.Sleep(7 * time.Second)
	l.CutPower(l.All()...)
	l.Start(l.All()...)
	return l, run
}
