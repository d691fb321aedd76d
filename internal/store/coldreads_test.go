package store

import (
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/next"
	"tallowreach.example/echomem/internal/query/watch"
)

// neverCached has readers believe that they wait for the disk all the time, and that ingest needs it now and then.
type neverCached struct {
	*Store
	waits, looks atomic.Int64
}

func (s *neverCached) DiskWaits() int64 { return s.waits.Add(100) }

func (s *neverCached) DiskWait() (bool, time.Duration) {
	return true, time.Duration(query.Bit(s.looks.Add(1)%16 == 0))
}

func TestReadsThatGoSideBySideGiveTheSameAnswers(t *testing.T) {
	for _, seed := range []uint64{1, seedsOfLargeFindings + 3} {
		w := newWorld(t, seed, 40).withLinks()
		s := w.open(disktest.New())
		q := query.New(&neverCached{Store: s})
		s.OnDrop(reads{q, watch.New(q), next.New(q, "node")})
		w.grow(100)
		for by := range 40 { // enough witnesses and conclusions in one finding to be shared out
			w.infer(by, w.saw(by, "x", w.enrolments[by/2].Origin))
		}
		w.withdraw()
		s.SignersChanged()
		ingest(t, s, w.claims...)
		w.check(s, w.claims)
	}
}
