package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// fedFrom returns the ids that a feed shows from a position on, and where it then is.
func fedFrom(t *testing.T, s *Store, position string) (ids []claim.ID, end string) {
	t.Helper()
	feed, err := s.Feed(position)
	must(t, err)
	for !feed.Idle() {
		events, err := feed.Step()
		must(t, err)
		for _, e := range events {
			ids = append(ids, e.ID)
		}
	}
	return ids, feed.Position()
}

func TestTheIdsOfTheLastDropsOutlastTheirRoomAndARestart(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := w.open(fs), w.loners(30_000, 10)
	_, position := fedFrom(t, s, "")
	ingest(t, s, claims...)
	_, position = fedFrom(t, s, position)
	wantShown := func(what string, back *made, want []claim.ID) {
		t.Helper()
		ingest(t, s, back)
		var got []claim.ID
		got, position = fedFrom(t, s, position)
		w.equal(what, got, want)
	}
	must(t, errors.Join(drop(s, claims[:25_000]), s.Reclaim(t.Context())))
	wantShown("the last of a large drop", claims[24_999], nil)
	wantShown("the first, whose id has gone", claims[0], []claim.ID{claims[0].id})
	must(t, errors.Join(drop(s, append(claims[25_000:25_010:25_010], claims[24_999])), s.Reclaim(t.Context())))
	wantShown("one of the drop before", claims[24_998], nil)
	wantShown("one that comes back twice", claims[24_999], nil)
	s = w.open(fs.Kill())
	must(t, s.Reclaim(t.Context()))
	wantShown("after a crash", claims[25_000], nil)
	w.verify(s)
}
