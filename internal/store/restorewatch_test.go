package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	streams "tallowreach.example/echomem/internal/query/watch"
)

func TestAWatchPassesOverOnlyTheFixedBugsOfARestore(t *testing.T) {
	for _, joined := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		s, q := w.open(disktest.New()), WatchQuery{Threshold: Threshold{MinCount: 1, Open: true, Joined: joined}}
		fixed, stays := w.observe(0, "fixed"), w.observe(0, "stays")
		ingest(t, s, fixed, stays)
		watch, err := s.Watch(q, "")
		must(t, err)
		eventsOf(t, watch)
		old, from := w.observe(0, "old"), s.Head()
		first := []*made{old, w.observe(0, "open"), w.link(0, "old", "other"), w.link(1, "old", "other"), w.link(2, "old", "other")}
		second, live := []*made{w.resolve(1, old), w.resolve(1, fixed)}, w.observe(0, "live")
		began := max(second[0].id.Clock(), first[2].id.Clock(), first[3].id.Clock(), first[4].id.Clock()) + 1
		fix := w.resolve(1, live)
		for fix.id.Clock() < began {
			fix = w.resolve(1, live)
		}
		ingest(t, s, slices.Concat(first, []*made{live}, second, []*made{fix})...)
		restored := []streams.Stretch{{From: from, To: s.Head(), Began: began}}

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
		if want := []string{"open true", "live true", "fixed false", "live false"}; !slices.Equal(told, want) {
			t.Errorf("joined: %t: it told %q, for %q", joined, told, want)
		}
	}
}
