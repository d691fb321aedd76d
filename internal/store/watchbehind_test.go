package store

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/watch"
)

func TestAWatchThatIsBehindPaysLittleForVoidsOfOtherFindings(t *testing.T) {
	work := func(voids uint64) float64 {
		w := newWorld(t, 1, 4)
		s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
		for i := range 200 {
			w.observe(1, fmt.Sprint(i))
			w.retract(2, w.observe(2, fmt.Sprint(i)))
		}
		ingest(t, s, w.claims...)
		q := WatchQuery{Threshold: Threshold{MinCount: 1}}
		start, err := s.Watch(q, "")
		must(t, err)
		start.Close()
		for i := range voids {
			w.void("agent-003", 2*i+1, 2*i+2)
			s.SignersChanged()
		}
		return testing.AllocsPerRun(1, func() {
			watch, err := s.Watch(q, start.Position())
			must(t, err)
			defer watch.Close()
			for told := 0; told < 200; {
				events, err := watch.Next(t.Context())
				must(t, err)
				told += len(events)
			}
		})
	}
	if one, many := work(1), work(40); many > 4*one {
		t.Errorf("it allocates %v times behind one void, and %v behind forty", one, many)
	}
}

func TestAVoidTouchesOnlyTheConclusionsThatRestOnItsFindings(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	const voided = 40
	start := w.observe(2, "first").At
	for i := range uint64(200) {
		root := w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("crash ", i), Verdict: "v", At: start + i})
		w.derive(1, fmt.Sprint("bug ", i), root)
	}
	ingest(t, s, w.claims...)
	w.void("agent-001", start, start+voided-1)
	s.SignersChanged()
	touched := 0
	must(t, s.Queries().Read(t.Context(), func(v *query.View) error {
		before, _ := v.RecordsMark(v.SignerTable.Applied() - 1)
		after, _ := v.RecordsMark(v.SignerTable.Applied())
		list, err := v.TouchedBetween(before, after, v.Head.Claims)
		must(t, err)
		return list(v.Head.Claims, func(uint64) bool { touched++; return true })
	}))
	w.equal("the findings", touched, 2*voided)
}

func TestAWatchListsWhatARetractionMayChangeOnlyOnce(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	root := w.observe(1, "crash")
	const conclusions = 16 * query.ReadStep
	for i := range conclusions {
		w.derive(1, fmt.Sprint("bug ", i), root)
	}
	ingest(t, s, w.claims...)
	watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 2}, FromNow: true}, "")
	must(t, err)
	defer watch.Close()
	ingest(t, s, w.retract(1, root))
	var least uint64 = math.MaxUint64
	for range 8 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := watch.Step()
		must(t, err)
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	if watch.Idle() || least >= 8*conclusions {
		t.Errorf("each step allocates at least %d bytes; the scan has ended: %t", least, watch.Idle())
	}
}

func TestAStepOfAWatchLeavesTimeForAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, disk := newWorld(t, 1, 4), disktest.New()
		s, q := open(t, Options{FS: disk, Dir: "data", Signers: w}), WatchQuery{Threshold: Threshold{MinCount: 1}, Prefix: "none"}
		following, err := s.Watch(q, "")
		must(t, err)
		for i := range 200 {
			w.observe(1, fmt.Sprint(i))
		}
		ingest(t, s, w.claims...)
		scanning, err := s.Watch(q, "")
		must(t, err)
		synctest.Wait()
		disk.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Read {
				time.Sleep(time.Second)
			}
			return nil
		})
		defer disk.SetHook(nil)
		for _, watch := range []*watch.Watch{following, scanning} {
			began := time.Now()
			if _, err := watch.Step(); err != nil || time.Since(began) > 5*time.Second || watch.Idle() {
				t.Errorf("a step took %v, and was the last: %t: %v", time.Since(began), watch.Idle(), err)
			}
		}
	})
}
