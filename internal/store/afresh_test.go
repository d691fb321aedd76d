package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// standingAfter returns what a watch leaves standing, and wants each event to be news.
func (w *world) standingAfter(s *Store, q WatchQuery, lastEventID string) (standing map[claim.FindingID]bool, position string) {
	watch, err := s.Watch(q, lastEventID)
	must(w.t, err)
	defer watch.Close()
	standing = map[claim.FindingID]bool{}
	for idle := false; !idle; idle = watch.Idle() {
		events, err := watch.Step()
		must(w.t, err)
		for _, e := range events {
			w.equal("it had stood", standing[e.Finding.ID], e.Fell)
			if standing[e.Finding.ID] = true; e.Fell {
				delete(standing, e.Finding.ID)
			}
		}
	}
	return standing, watch.Position()
}

func TestAWatchThatStartsAfreshAtAnyOldPlaceEndsWithWhatStands(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 5).withLinks()
		s, q := w.open(disktest.New()), WatchQuery{Threshold: Threshold{MinCount: 2, Open: seed%2 == 0, Joined: seed%3 == 0}}
		var places []string
		var expiring []*made
		for range 8 {
			ingest(t, s, w.grow(25)...)
			known := len(w.claims)
			lone := w.loners(100, 10)                                        // the index forgets places only where most claims have gone
			w.claims, expiring = w.claims[:known], append(expiring, lone...) // so that nothing cites them
			ingest(t, s, lone[:10]...)
			_, place := w.standingAfter(s, q, "")
			places = append(places, place)
			ingest(t, s, lone[10:20]...)
			w.withdraw()
			s.SignersChanged()
			ingest(t, s, lone[20:]...)
			must(t, s.checkpoints.take()) // the index forgets places up to one of these
		}
		must(t, errors.Join(drop(s, expiring), s.Reclaim(t.Context())))
		want, _ := w.standingAfter(s, q, "")
		for _, place := range places {
			got, _ := w.standingAfter(s, q, "~"+place)
			w.equal("what stands", got, want)
		}
	})
}
