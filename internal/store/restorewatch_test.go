package store

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	streams "tallowreach.example/echomem/internal/query/watch"
)

func TestAWatchPassesOverOnlyTheFixedBugsOfARestore(t *testing.T) {
	synctest.Test(t, passOverARestore)
}

func passOverARestore(t *testing.T) {
	for _, joined := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		s, q := w.open(disktest.New()), WatchQuery{Threshold: Threshold{MinCount: 1, Open: true, Joined: joined}}
		fixed, stays := w.observe(0, "fixed"), w.observe(0, "stays")
		ingest(t, s, fixed, stays)
		watch, err := s.Watch(q, "")
		must(t, err)
		eventsOf(t, watch)
		// brief returns a bug's witness and its resolve, both later than a clock.
		brief := func(subject string, after uint64) []*made {
			seen := w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "exploitable", At: after + 1})
			return []*made{seen, w.make(w.enrolments[1], claim.Claim{Kind: claim.Resolve, At: after + 2}, seen)}
		}
		old, from := w.observe(0, "old"), s.Head()
		first := []*made{old, w.observe(0, "open"), w.link(0, "old", "other"), w.link(1, "old", "other"), w.link(2, "old", "other")}
		second := []*made{w.resolve(1, old), w.resolve(1, fixed)}
		earliest, latest := old.id.Clock(), old.id.Clock()
		for _, m := range slices.Concat(first, second) {
			earliest, latest = min(earliest, m.id.Clock()), max(latest, m.id.Clock())
		}
		live := brief("live", latest)
		ingest(t, s, slices.Concat(first, live[:1], second, live[1:], brief("healed", earliest-10))...)
		restored := []streams.Stretch{{From: from, To: s.Head(), Earliest: earliest, Latest: latest}}

		var told []string
		for last := watch.Position(); ; { // each event's id must resume
			watch, err = s.Watch(q, last)
			must(t, err)
			watch.SetRestored(restored)
			events := eventsOf(t, watch)
			if len(events) == 0 {
				break
			}
			told, last = append(told, fmt.Sprint(events[0].Finding.Subject, " ", !events[0].Fell)), events[0].EventID
		}
		if want := []string{"open true", "live true", "fixed false", "live false", "healed true", "healed false"}; !slices.Equal(told, want) {
			t.Errorf("joined: %t: it told %q, for %q", joined, told, want)
		}
	}
}

func TestAWatchTellsOfABugFromANodeThatHealedDuringARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		s := w.open(disktest.New())
		watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 1, Open: true}}, "")
		must(t, err)
		seen := w.observe(0, "healed")
		ingest(t, s, seen, w.resolve(0, seen))
		cutOff := map[string]uint64{seen.by.Node: seen.id.Clock() - 1}
		watch.SetRestored([]streams.Stretch{{To: s.Head(), Latest: math.MaxUint64, LatestOf: &cutOff}})
		w.equal("its rise and fall", len(eventsOf(t, watch)), 2)
	})
}
