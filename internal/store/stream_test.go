package store

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// soon returns a stream's next events, or none if it would wait. Time is synctest's.
func soon[E any](t *testing.T, next func(context.Context) ([]E, error)) []E {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	events, err := next(ctx)
	if !errors.Is(err, context.DeadlineExceeded) {
		must(t, err)
	}
	return events
}

func TestTheFeedResumesWithoutAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 8)
		fs := disktest.New()
		s := w.open(fs)
		ingest(t, s, w.grow(10)...)
		feed, err := s.Feed("")
		must(t, err)
		last := feed.Position()
		var accepted, fed []claim.ID
		for _, n := range []int{1, 300, 5000} {
			s.OnAccept(func(a Acceptance) { accepted = append(accepted, a.IDs...) })
			for range n {
				ingest(t, s, w.relay(1, pick(w.rng, w.claims[:10]...)))
			}
			if n == 300 {
				must(t, s.Close())
				s = w.open(fs)
			}
			for {
				feed, err = s.Feed(last)
				must(t, err)
				events := soon(t, feed.Next)
				if len(events) == 0 {
					break
				}
				for _, e := range events[:1+w.rng.IntN(len(events))] {
					w.equal("count", e.Count, expected(w.byID[e.ID]).Count)
					fed, last = append(fed, e.ID), e.EventID
				}
			}
		}
		w.equal("the feed", fed, accepted)
	})
}

func TestPositionsFromAnotherHistoryAreRefused(t *testing.T) {
	w := newWorld(t, 1, 8)
	claims := w.grow(20)
	before, after := w.open(disktest.New()), w.open(disktest.New())
	ingest(t, before, claims...)
	feed, _ := before.Feed("")
	watch, _ := before.Watch(Threshold{}, "")
	_, cursor, _ := before.Claims(t.Context(), ClaimQuery{Limit: 1})
	for range 2 { // empty, then refilled with the same claims
		_, feedErr := after.Feed(feed.Position())
		_, watchErr := after.Watch(Threshold{}, watch.Position())
		_, _, listErr := after.Claims(t.Context(), ClaimQuery{After: cursor})
		w.equal("errors", []error{feedErr, watchErr, listErr}, []error{ErrGone, ErrGone, ErrBadCursor})
		ingest(t, after, claims...)
	}
}

// The reader drops its connection at random events while claims and revocations keep coming.
func TestWatchTellsEachRiseAndFallOnce(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, 8)
			s := w.open(disktest.New())
			threshold := pick(w.rng, Threshold{}, Threshold{MinCount: 1, MinCited: 0}, Threshold{MinCount: 2, MinCited: 0}, Threshold{MinCount: 0, MinCited: 3}, Threshold{MinCount: 5, MinCited: 6})
			standing, last := map[claim.FindingID]bool{}, ""
			readSome := func() bool {
				watch, err := s.Watch(threshold, last)
				must(t, err)
				events := soon(t, watch.Next)
				if len(events) == 0 {
					last = watch.Position()
					return false
				}
				for _, e := range events[:1+w.rng.IntN(len(events))] {
					w.equal("the event is news", standing[e.Finding.ID], e.Fell)
					w.equal("its numbers agree with it", (e.Finding.Count >= threshold.MinCount && e.Finding.Cited >= threshold.MinCited), !e.Fell)
					standing[e.Finding.ID], last = !e.Fell, e.EventID
				}
				return true
			}
			ingest(t, s, w.grow(400)...)
			for round := range 15 {
				if readSome(); round%3 == 0 {
					w.revoke(pick(w.rng, w.enrolments...))
					s.SignersChanged()
				}
				ingest(t, s, w.grow(20)...)
			}
			for readSome() {
			}
			for id, f := range findingsOf(w.claims) {
				w.equal("what the reader was told", standing[id], (f.Count >= threshold.MinCount && f.Cited >= threshold.MinCited))
			}
		})
	})
}

// Whatever a client sends as a cursor or an event id, the store stays in service.
func FuzzPositions(f *testing.F) {
	w := newWorld(f, 1, 8)
	s := w.open(disktest.New())
	ingest(f, s, w.grow(100)...)
	ingest(f, s, w.relay(0, w.observe(0, "absent")))
	f.Add([]byte{})
	f.Add([]byte{0, 0, 0, 50})
	f.Add(slices.Repeat([]byte{0xff}, 13))
	f.Add([]byte{2, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 7})
	f.Fuzz(func(t *testing.T, rest []byte) {
		for _, token := range []string{string(rest), base64.RawURLEncoding.EncodeToString(append(s.Mark().Append(nil), rest...))} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			for _, q := range []FindingQuery{{}, {Prefix: "a"}, {MinCount: 2}} {
				q.After = token
				_, _, _ = s.Findings(t.Context(), q)
			}
			for _, q := range []ClaimQuery{{}, {Pending: true}, {Agent: "agent-000"}, {Finding: new(w.claims[0].Finding())}} {
				q.After = token
				_, _, _ = s.Claims(t.Context(), q)
			}
			if watch, err := s.Watch(Threshold{}, token); err == nil {
				_, _ = watch.Next(ctx)
			}
			cancel()
			must(t, s.Err())
		}
	})
}

// The caller holds a batch for as long as its reader takes.
func TestAWatchGivesLargeFindingsAFewAtATime(t *testing.T) {
	w := newWorld(t, 1, 1)
	s := w.open(disktest.New())
	following, err := s.Watch(Threshold{MinCount: 1}, "")
	must(t, err)
	const findings = 20
	for i := range findings {
		ingest(t, s, w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Body: strings.Repeat("b", claim.MaxBody)}))
	}
	standing, err := s.Watch(Threshold{MinCount: 1}, "")
	must(t, err)
	for _, watch := range []*Watch{following, standing} {
		for seen := map[string]bool{}; len(seen) < findings; {
			events, err := watch.Next(t.Context())
			must(t, err)
			w.equal("a batch is small", len(events) <= 2, true)
			for _, e := range events {
				w.equal("reported before", seen[e.Finding.Subject], false)
				seen[e.Finding.Subject] = true
			}
		}
	}
}
