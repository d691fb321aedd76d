//go:build linux

package test

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/workload"
)

var (
	seed   = flag.Uint64("seed", 1, "seed of the faults and the workload")
	rounds = flag.Int("rounds", 1, "times that a fault test inflicts each of its faults")
	long   = flag.Bool("long", false, "run at the lab's own sizes: 1,333 claims a second, a 10-minute split, 800,000 orphans")
	alone  = flag.Bool("alone", false, "nothing else runs, so the rolling upgrades and the benchmark use the real disk and get no priority")
)

func TestMain(m *testing.M) { lab.Main(m) }

// sized picks the default or the -long value.
func sized[T any](short, full T) T {
	if *long {
		return full
	}
	return short
}

// parallelUnlessLong lets a test run beside others, unless it is to have 100 nodes.
func parallelUnlessLong(t *testing.T) {
	if !*long {
		t.Parallel()
	}
}

// recorded is a lab under load, with its history being written.
type recorded struct {
	*workload.Run
	t    testing.TB
	lab  *lab.Lab
	path string
}

func record(t *testing.T, l *lab.Lab) *recorded {
	t.Helper()
	return recordWith(t, l, func(*workload.Config) {})
}

// recordAt starts a load of rate claims a second.
func recordAt(t *testing.T, l *lab.Lab, rate float64) *recorded {
	t.Helper()
	return recordWith(t, l, func(c *workload.Config) { c.Rate = rate })
}

// recordWith starts the usual load, as changed by adjust.
func recordWith(t testing.TB, l *lab.Lab, adjust func(*workload.Config)) *recorded {
	t.Helper()
	l.Reserve()
	path := filepath.Join(l.Dir, "history.jsonl.gz")
	recorder, err := history.Create(path)
	must(t, err)
	l.Recorder = recorder
	config := workload.Config{
		Nodes: l.Nodes, Seed: *seed, Rate: sized(200.0, 1333), Reads: sized(150.0, 300), Hearsay: 0.1, Feeds: 3, Watches: 3, Timeout: 4 * time.Second,
		Withdrawals: true, Resolves: true, Void: l.TryVoid,
	}
	adjust(&config)
	run := workload.Start(config, recorder)
	t.Cleanup(func() { run.Stop() })
	return &recorded{run, t, l, path}
}

// withdrawTwoAgents revokes one agent, and voids the last ten seconds of another's work and the next two.
func (r *recorded) withdrawTwoAgents() {
	r.t.Helper()
	r.lab.AwaitReady(0)
	r.lab.Revoke(r.lab.Nodes[1].Agents[1].Name, 0)
	r.lab.Void(r.lab.Nodes[2].Agents[1].Name, history.Now().Add(-10*time.Second), history.Now().Add(2*time.Second), 0)
}

// report ends the load, audits the lab and checks the history.
func (r *recorded) report() *checker.Report {
	r.t.Helper()
	report := r.reportOn()
	r.t.Logf("seed %d\n%v", *seed, report)
	return report
}

// reportOn is report with the delays of some periods, and no log.
func (r *recorded) reportOn(periods ...checker.Period) *checker.Report {
	r.t.Helper()
	ended := history.Now()
	r.Stop()
	r.Audit(workload.Audit{Since: ended, Patience: lab.Patience, Whole: sized(min(len(r.lab.Nodes), 16), 2)})
	must(r.t, r.lab.Recorder.Close())
	r.lab.Recorder = nil
	report, err := checker.Check(history.File(r.path), checker.Options{AgreeWithin: lab.Patience, Periods: periods, Ephemeral: r.lab.Ephemeral})
	must(r.t, err)
	return report
}

// check wants every promise kept, and every disk sound. The history must have
// the given outcomes, or the faults did not bite and the run shows nothing.
func (r *recorded) check(outcomes ...string) *checker.Report {
	r.t.Helper()
	report := r.report()
	if len(report.Violations) > 0 {
		r.t.Errorf("broken promises: %v", report.Violations)
	}
	for _, outcome := range append(outcomes, "publish stored", "read 200", "subject 200", "all-claims 200", "retract acknowledged", "derivation stands true") {
		if report.Calls[outcome] == 0 {
			r.t.Errorf("the history has no %q", outcome)
		}
	}
	r.lab.Stop(r.lab.All()...)
	r.lab.Verify(sized(r.lab.All(), r.lab.All()[:2])...)
	return report
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > lab.Patience {
			t.Fatalf("still waiting for %s after %v", what, lab.Patience)
		}
	}
}
