package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestACursorOfThePoolIsRefusedAfterARestart(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s := w.open(fs)
	absent := w.observe(0, "x")
	ingest(t, s, w.relay(1, absent), w.relay(2, absent))
	_, next, err := s.Claims(t.Context(), ClaimQuery{Pending: true, Limit: 1})
	must(t, err)
	must(t, s.Close())
	_, _, err = w.open(fs).Claims(t.Context(), ClaimQuery{Pending: true, After: next})
	w.equal("the error", err, ErrBadCursor)
}

func TestPagesByCountListEachFindingOnceWhileCountsChange(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 8)
		s := w.open(disktest.New())
		ingest(t, s, w.grow(200)...)
		atFirst, listed := w.oracle(w.claims).findings, map[claim.FindingID]int{}
		for q, more := (FindingQuery{ByCount: true, Limit: 7}), true; more; more = q.After != "" {
			page, next, err := s.Findings(t.Context(), q)
			must(t, err)
			for _, f := range page {
				listed[f.ID]++
			}
			q.After = next
			if w.rng.IntN(3) == 0 {
				w.withdraw()
				s.SignersChanged()
			}
			ingest(t, s, w.grow(20)...)
		}
		for id := range atFirst {
			w.equal("the times that a finding is listed", listed[id], 1)
		}
	})
}

func TestAnOpenFeedThatExpiryOvertakesIsGone(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.observe(0, "stays"))
	feed, err := s.Feed("")
	must(t, err)
	doomed := w.observe(0, "goes")
	ingest(t, s, doomed, w.observe(0, "later"))
	must(t, drop(s, []*made{doomed}))
	_, err = feed.Step()
	w.equal("the error", err, ErrGone)
}

func TestAWatchThatWasToldOfADropWhichACrashUndidIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		fs := disktest.New()
		s := w.open(fs)
		doomed := w.observe(0, "goes")
		ingest(t, s, w.observe(0, "stays"), doomed, w.observe(0, "later"))
		must(t, s.Close())
		before := fs.Kill()
		s = w.open(before.Kill())
		q := WatchQuery{Threshold: Threshold{MinCount: 1}, FromNow: true}
		watch, err := s.Watch(q, "")
		must(t, err)
		defer watch.Close()
		must(t, drop(s, []*made{doomed}))
		fall := soon(t, watch.Next)[0]
		_, err = w.open(before.Kill()).Watch(q, fall.EventID)
		w.equal("the error", err, ErrGone)
	})
}

// eventsOf reads a watch until it would wait.
func eventsOf(t *testing.T, watch *Watch) (all []*WatchEvent) {
	for events := soon(t, watch.Next); len(events) > 0; events = soon(t, watch.Next) {
		all = append(all, events...)
	}
	return all
}

func TestAnOvertakenEventHasTheNumbersOfItsOwnMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		s := w.open(disktest.New())
		watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 2}}, "")
		must(t, err)
		ada, bo := w.report(1, "", 0, claim.Evidence{URI: "a"}), w.report(2, "", 0, claim.Evidence{URI: "b"})
		for range 300 {
			w.report(1, "", 0)
		}
		w.retract(1, ada)
		w.retract(2, bo)
		ingest(t, s, w.claims...)
		rise := eventsOf(t, watch)[0]
		w.equal("the rise", []any{rise.Finding.Count, rise.Finding.FirstAt, rise.Finding.LastAt, rise.OwnEvidence}, []any{2, ada.At, bo.At, 2})
	})
}

func TestJustTheLastEventOfEachFindingIsCurrent(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, 3)
			s := w.open(disktest.New())
			watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 1 + int(seed%3), Open: seed%4 == 0}, Changes: seed%2 == 0}, "")
			must(t, err)
			ingest(t, s, w.grow(600)...)
			events, last := eventsOf(t, watch), map[claim.FindingID]int{}
			for i, e := range events {
				last[e.Finding.ID] = i
			}
			for i, e := range events {
				w.equal(fmt.Sprint("event ", i, " is outdated"), e.Outdated, i < last[e.Finding.ID])
			}
		})
	})
}

func TestAResumedWatchGivesTheEventsOfOneThatStayed(t *testing.T) {
	eachSeed(t, aResumedWatchGivesTheEventsOfOneThatStayed)
}

func aResumedWatchGivesTheEventsOfOneThatStayed(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, seed, 5)
		s := w.open(disktest.New())
		ingest(t, s, w.grow(int(seed%2)*20)...)
		q := WatchQuery{Threshold: pick(w.rng, Threshold{MinCount: 2}, Threshold{MinCount: 1}, Threshold{MinNodes: 2}, Threshold{MinCited: 3}), Changes: seed%3 == 0, FromNow: true}
		steady, err := s.Watch(q, "")
		must(t, err)
		start := steady.Position()
		var stayed []*WatchEvent
		for range 6 {
			ingest(t, s, w.grow(60)...)
			stayed = append(stayed, eventsOf(t, steady)...)
			w.withdraw()
			s.SignersChanged()
			stayed = append(stayed, eventsOf(t, steady)...)
		}
		away, err := s.Watch(q, start)
		must(t, err)
		resumed, last := eventsOf(t, away), map[claim.FindingID]bool{}
		w.equal("events", len(resumed), len(stayed))
		for i, e := range slices.Backward(resumed) {
			w.equal("an event", []any{e.EventID, e.Finding.ID, e.Fell}, []any{stayed[i].EventID, stayed[i].Finding.ID, stayed[i].Fell})
			w.equal("it is outdated", e.Outdated, last[e.Finding.ID])
			last[e.Finding.ID] = true
		}
	})
}

func TestAWatchIsGoneIfARestartLostTheOrderOfClaimsAndRecords(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s := w.open(fs)
	ingest(t, s, w.observe(1, "x"))
	q := WatchQuery{Threshold: Threshold{MinCount: 2}, FromNow: true}
	watch, err := s.Watch(q, "")
	must(t, err)
	ingest(t, s, w.observe(2, "x"))
	w.revoke(w.enrolments[1])
	must(t, s.Close())
	must(t, fs.Remove("data/"+arrivalsFile))
	if watch, err = w.open(fs).Watch(q, watch.Position()); err == nil {
		_, err = watch.Step()
	}
	w.equal("the error", err, ErrGone)
}

func TestACursorWhoseClaimHasExpiredIsTakenOnlyWhereItWasGiven(t *testing.T) {
	w := newWorld(t, 1, 4)
	var claims []*made
	for i := range 3000 {
		claims = append(claims, w.observe(0, fmt.Sprint("s", i)))
	}
	given, other := w.open(disktest.New()), w.open(disktest.New())
	ingest(t, given, claims[:3]...)
	_, next, err := given.Claims(t.Context(), ClaimQuery{Limit: 1})
	must(t, err)
	for s, want := range map[*Store]error{given: nil, other: ErrBadCursor} {
		for batch := range slices.Chunk(claims, 100) {
			ingest(t, s, batch...)
			must(t, s.checkpoints.take())
		}
		must(t, drop(s, claims[:2500]))
		must(t, s.Reclaim(t.Context()))
		_, _, err := s.Claims(t.Context(), ClaimQuery{After: next})
		w.equal("the error", err, want)
	}
}
