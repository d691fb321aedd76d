package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// fixed has agent 7 report that x is exploitable, and resolve that.
func (w *world) fixed() *made { return w.resolve(7, w.report(7, "", 0)) }

func (w *world) reportWith(by int, method string) {
	w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "exploitable", Method: method})
}

// levelStories gives the count, and the open count, nodes and methods, below the counting level and at it.
// They are worked out from the manual. Agents 1 and 8 share a node.
var levelStories = map[string]struct {
	story     func(w *world)
	below, at string
}{
	"a job's logs are copied": {func(w *world) {
		w.infer(1, w.loadAs(1, "crashes", "log-1", "job"))
		for _, by := range []int{2, 3} {
			w.loadAs(1, "crashes", fmt.Sprint("log-", by), "job")
			w.infer(by, w.loadAs(by, "crashes", fmt.Sprint("log-", by), ""))
		}
	}, "3 3 0 0", "1 1 0 0"},
	"a copier concludes first": {func(w *world) {
		a, b := w.saw(1, "x", "a"), w.saw(2, "x", "b")
		w.infer(3, w.logs(3, "a", "b")...)
		w.infer(1, a)
		w.infer(2, b)
	}, "1 1 0 0", "2 2 0 0"},
	"a conclusion from a copy of an old log": {func(w *world) {
		w.saw(1, "x", "a")
		w.fixed()
		w.infer(2, w.logs(2, "a")...)
	}, "2 1 0 0", "1 0 0 0"},
	"a conclusion from an own old log, imported again": {func(w *world) {
		w.saw(1, "x", "a")
		w.fixed()
		w.infer(1, w.logs(1, "a")...)
	}, "2 1 0 0", "2 0 0 0"},
	"a step between is retracted": {func(w *world) {
		step := w.derive(1, "step", w.saw(1, "x", ""))
		w.infer(1, step)
		w.retract(1, step)
	}, "1 1 0 0", "0 0 0 0"},
	"another's step between is retracted": {func(w *world) {
		step := w.derive(2, "step", w.saw(1, "x", ""))
		w.infer(1, step)
		w.retract(2, step)
	}, "1 1 0 0", "0 0 0 0"},
	"a step has fallen with its crash": {func(w *world) {
		step := w.derive(1, "step", w.saw(1, "x", ""))
		w.retract(1, step.parents[0])
		w.infer(1, step, w.saw(1, "x", ""))
	}, "1 1 0 0", "0 0 0 0"},
	"a regression is copied with an older build": {func(w *world) {
		fix := w.fixed()
		w.built(1, "exploitable", "a", fix.At+1)
		w.built(2, "exploitable", "a", fix.At-1)
	}, "2 0 0 0", "2 1 1 0"},
	"a wrong build is retracted": {func(w *world) {
		fix := w.fixed()
		w.retract(1, w.built(1, "exploitable", "a", fix.At-1))
		w.built(1, "exploitable", "a", fix.At+1)
	}, "2 1 0 0", "2 1 1 0"},
	"an old run is retracted, and copied": {func(w *world) {
		old := w.report(1, "a", 0)
		w.fixed()
		w.report(2, "a", 0)
		w.retract(1, old)
	}, "2 1 0 0", "2 0 0 0"},
	"the fix itself crashes": {func(w *world) { w.built(1, "exploitable", "", w.fixed().At) }, "2 0 0 0", "2 1 1 0"},
	"one machine sees it again": {func(w *world) {
		w.reportWith(2, "codeql")
		w.fixed()
		w.reportWith(1, "asan")
		w.reportWith(8, "asan")
	}, "4 2 0 0", "4 2 1 1"},
	"an agent uses two tools in turn": {func(w *world) {
		w.fixed()
		w.reportWith(2, "fuzzer")
		for _, method := range []string{"fuzzer", "asan", "fuzzer"} {
			w.reportWith(1, method)
		}
	}, "3 2 0 0", "3 2 2 2"},
}

func TestTheFormerRulesAndThePresentOnesDiffer(t *testing.T) {
	for name, c := range levelStories {
		for former, want := range map[bool]string{true: c.below, false: c.at} {
			t.Run(fmt.Sprint(name, ", former ", former), func(t *testing.T) {
				w := newWorld(t, 1, 9)
				w.former = former
				c.story(w)
				s := w.open(disktest.New())
				ingest(t, s, w.claims...)
				w.check(s, w.claims)
				f, _, err := s.Finding(exploitableX)
				must(t, err)
				w.equal("numbers", fmt.Sprint(f.Count, f.OpenCount, f.OpenNodes, f.OpenMethods), want)
			})
		}
	}
}

func TestAnOpenThresholdGoesByTheOpenNodesAndMethods(t *testing.T) {
	w := newWorld(t, 1, 9)
	levelStories["one machine sees it again"].story(w)
	s := w.open(disktest.New())
	for listed := range 2 {
		ingest(t, s, w.claims...)
		for _, q := range []FindingQuery{{Open: true, MinNodes: 2}, {Open: true, MinMethods: 2}} {
			found, _, err := s.Findings(t.Context(), q)
			must(t, err)
			w.equal("listed", len(found), listed)
		}
		w.reportWith(2, "codeql")
	}
}

// A pager orders a finding's states by their versions, and none of these claims is in the finding.
func TestAVersionRisesAsARootBecomesACopyAndCeasesToBeOne(t *testing.T) {
	w := newWorld(t, 1, 3)
	original := w.saw(1, "x", "a")
	conclusion := w.infer(2, w.saw(2, "x", "a"))
	s, steps := w.open(disktest.New()), 0
	for i, claims := range [][]*made{{conclusion.parents[0], conclusion}, {original}, {w.retract(1, original)}} {
		ingest(t, s, claims...)
		f, version, err := s.FindingNumbers(exploitableX)
		must(t, err)
		w.equal("count, and whether the version rose", []any{f.Count, version.Steps > steps}, []any{1 - i%2, true})
		steps = version.Steps
	}
}

// All the logs of one import have one date, so each comes out of order.
func TestLogsThatShareNoRunHaveNoConclusionJudgedAgain(t *testing.T) {
	const each = 300
	w := newWorld(t, 1, 3)
	s := openPlain(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	for _, crash := range w.logs(1, numbered("run-", each)...) {
		w.infer(1, crash)
	}
	read := func() {
		f, _, err := s.Finding(exploitableX)
		must(t, err)
		w.equal("count", f.Count, 1)
	}
	ingest(t, s, w.claims...)
	read()
	date := w.now()
	for _, run := range numbered("log-", each) {
		w.make(w.enrolments[2], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: run, At: date})
	}
	ingest(t, s, w.claims...)
	must(t, s.checkpoints.take()) // or a flush in the background would be counted too
	if allocated := allocatedBy(read); allocated > each*each*128 {
		t.Fatalf("it allocated %d bytes", allocated)
	}
}

// The retraction changes the crash's finding after each of the conclusions, so the watch needs that as it was. The late runs change nothing.
func TestAWatchThatIsBehindReadsTheRootsFindingOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const conclusions = 500
		w := newWorld(t, 1, 2)
		s := openPlain(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
		watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 1}, Verdict: "summary"}, "")
		must(t, err)
		defer watch.Close()
		for _, run := range numbered("run-", conclusions) {
			w.derive(1, run, w.saw(1, "x", run))
		}
		w.retract(0, w.saw(0, "x", ""))
		for _, run := range numbered("late-", conclusions) {
			w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: run, At: 1})
		}
		ingest(t, s, w.claims...)
		told := 0
		allocated := allocatedBy(func() {
			for events := soon(t, watch.Next); len(events) > 0; events = soon(t, watch.Next) {
				told += len(events)
			}
		})
		if told != conclusions || allocated > conclusions*100_000 {
			t.Fatalf("it told of %d, and allocated %d bytes", told, allocated)
		}
	})
}
