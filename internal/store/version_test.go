package store

import (
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

func TestAReplayedEventHasTheVersionThatItsFindingHadThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		s := w.open(disktest.New())
		watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 2}, Verdict: "exploitable"}, "")
		must(t, err)
		defer watch.Close()
		var then []Version
		var signed []*made
		note := func(steps int, latest *made, records uint64) {
			_, _, version, err := s.VersionedFinding(exploitableX)
			must(t, err)
			byNode := map[string]query.Share{}
			for _, m := range signed {
				c, err := s.Claim(m.id)
				must(t, err)
				byNode[c.Node] = query.Share{Steps: byNode[c.Node].Steps + 1, Latest: m.id.Clock()}
			}
			w.equal("the version", version, Version{Steps: steps, Earliest: w.claims[0].id.Clock(), Latest: latest.id.Clock(), Records: records, ByNode: byNode})
			then = append(then, version)
		}
		seen, root := w.observe(0, "x"), w.saw(1, "y", "")
		conclusion := w.infer(1, root)
		ingest(t, s, seen, root, conclusion, w.relay(2, seen))
		signed = append(signed, seen, conclusion)
		note(2, conclusion, 0)
		ingest(t, s, w.retract(1, root)) // in another finding
		note(4, conclusion, 0)
		again := w.observe(2, "x")
		ingest(t, s, again)
		signed = append(signed, again)
		note(5, again, 0)
		retraction := w.retract(2, again)
		ingest(t, s, retraction)
		signed = append(signed, retraction)
		note(6, retraction, 0)
		w.voidOnly(retraction)
		s.SignersChanged()
		synctest.Wait()
		note(6, retraction, 1)
		var replayed []Version
		for _, e := range eventsOf(t, watch) {
			replayed = append(replayed, e.Version)
		}
		w.equal("the events' versions", replayed, then)
	})
}
