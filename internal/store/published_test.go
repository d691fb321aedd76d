package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// slowFold holds up the second read, which is the one that may fold.
type slowFold struct {
	query.Source
	reads atomic.Int32
	ended chan struct{}
}

func (s *slowFold) Read(fn func(tally.Pinned) error) error {
	if s.reads.Add(1) == 2 {
		<-s.ended
	}
	return s.Source.Read(fn)
}

func TestAPublishDoesNotOutwaitAFold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		w.largeAfter = 2
		var last *made
		for by := range 4 {
			last = w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", Run: "job"})
		}
		s := w.open(disktest.New())
		_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{})
		must(t, err)
		source := &slowFold{Source: s, ended: make(chan struct{})}
		queries := query.New(source)
		for _, want := range []query.Reason{"", query.Copied} {
			got, err := queries.Published(last.id, query.Accepted{})
			if err != nil || got.Count != 1 || got.Stands || got.Why != want {
				t.Errorf("it gave %+v, %v; want the reason %q", got, err, want)
			}
		}
		close(source.ended)
		synctest.Wait()
	})
}
