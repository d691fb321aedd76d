package store

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query/next"
	"tallowreach.example/echomem/test/lengthy"
)

func (w *world) say(by int, subject, verdict string) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: verdict})
}

// offered gives the store all that has been said, and returns the subjects that one call is offered.
func (w *world) offered(s *Store, d *next.Dealer, r next.Request) (subjects []string) {
	ingest(w.t, s, w.claims...)
	r.Filter = next.Filter{Want: 2, GiveUp: 3}
	work, err := d.Deal(w.t.Context(), r)
	must(w.t, err)
	for _, f := range work.Findings {
		subjects = append(subjects, f.Subject)
	}
	return subjects
}

func TestWorkIsGivenUpAfterThreeFailures(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := w.open(disktest.New())
	d := next.New(s.Queries(), "here")
	expect := func(when string, want ...string) {
		t.Helper()
		w.equal(when, w.offered(s, d, next.Request{Agent: "idle", Limit: 9}), want)
	}
	bug := w.say(0, "bug", "reported")
	w.say(1, "bug", "not-reproduced")
	w.say(1, "bug", "cannot reproduce")
	w.say(2, "bug", "not-reproduced")
	expect("with three failures by two agents", "bug")
	third := w.say(3, "bug", "false-positive")
	expect("with three agents' failures")
	w.retract(3, third)
	expect("once one is retracted", "bug")
	w.say(4, "bug", "not-reproduced")
	expect("after another")
	w.resolve(5, bug)
	w.say(6, "bug", "reported")
	expect("when it is back after a resolve", "bug")
	for by := 1; by <= 3; by++ {
		w.say(by, "bug", "not-reproduced")
	}
	expect("after three failures since")
}

func TestFailuresUnderJoinedSubjectsAddUp(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := w.open(disktest.New())
	d, ask := next.New(s.Queries(), "here"), next.Request{Agent: "idle", Limit: 9}
	w.say(0, "a", "reported")
	for by, subject := range []string{"a", "b", "b"} {
		w.say(by+1, subject, "not-reproduced")
	}
	w.equal("apart", w.offered(s, d, ask), []string{"a"})
	for by := range 8 {
		w.link(by, "a", "b")
	}
	w.equal("joined", len(w.offered(s, d, ask)), 0)
}

func TestAGraveFindingComesBackBeforeLesserOnes(t *testing.T) {
	w := newWorld(t, 1, 3)
	s := w.open(disktest.New())
	d, now := next.New(s.Queries(), "here"), time.Unix(1e9, 0)
	ask := func(agent int) []string {
		return w.offered(s, d, next.Request{Agent: w.enrolments[agent].Origin, Limit: 1, Patience: time.Minute, Now: now})
	}
	crash := []string{"p double-free a.c f < main"}
	w.say(0, crash[0], "reported")
	w.say(0, "p lint unused a.c:1", "reported")
	w.equal("at first", ask(1), crash)
	w.say(1, crash[0], "not-reproduced")
	w.equal("after one failure", ask(2), crash)
	now = now.Add(2 * time.Minute)
	w.equal("after a verifier has left", w.offered(s, d, next.Request{Agent: "late", Limit: 1, Patience: time.Minute, Now: now}), crash)
}

func TestAnOldCrashComesFirstOnceAVastBacklogIsRated(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, 1, 2)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	crash := []string{"p SEGV a.c f < main"}
	w.say(0, crash[0], "reported")
	for i := range 70_000 {
		w.say(1, fmt.Sprint("p lint ", i), "reported")
	}
	d := next.New(s.Queries(), "here")
	w.equal("a first call makes do with the newest", len(w.offered(s, d, next.Request{Agent: "first", Limit: 1})), 1)
	w.claims = nil
	w.equal("the second", w.offered(s, d, next.Request{Agent: "second", Limit: 1}), crash)
	w.equal("a first call with no other work", w.offered(s, next.New(s.Queries(), "here"), next.Request{Agent: w.enrolments[1].Origin, Limit: 1}), crash)
}
