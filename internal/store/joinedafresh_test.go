package store

import (
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// A group's oldest finding changes with a drop, or when an older claim comes. A replay must not pass either in silence.
func TestAJoinedWatchThatStartsAfreshEndsWithTheGroupsPresentLeader(t *testing.T) {
	for _, change := range []string{"its oldest claim is dropped", "an older claim comes"} {
		t.Run(change, func(t *testing.T) {
			w := newWorld(t, 1, 4).withLinks()
			s, q := w.open(disktest.New()), WatchQuery{Threshold: Threshold{MinCount: 2, Joined: true}}
			older, oldest := w.observe(3, "b"), w.observe(0, "a")
			ingestSingly(t, s, oldest, w.link(1, "a", "b"), w.observe(0, "b"), w.observe(2, "a"))
			standing, place := w.standingAfter(s, q, "")
			w.equal("what stands at first", standing, map[claim.FindingID]bool{findingOf(oldest): true})
			doomed := w.loners(3, 10)
			ingest(t, s, doomed...)
			if change == "an older claim comes" {
				ingest(t, s, older)
			} else {
				doomed = append(doomed, oldest)
			}
			must(t, drop(s, doomed))
			ingest(t, s, w.loners(1, 10)...)
			standing, _ = w.standingAfter(s, q, "~"+place)
			w.equal("what stands", standing, map[claim.FindingID]bool{findingOf(older): true})
		})
	}
}
