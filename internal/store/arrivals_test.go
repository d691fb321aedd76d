package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

type inSync struct{}

func (inSync) Now() time.Time { return time.Now() }
func (inSync) InSync() bool   { return true }

// between returns a time that is later than all so far, and earlier than all to come.
func between() time.Time {
	time.Sleep(2 * time.Microsecond)
	defer time.Sleep(2 * time.Microsecond)
	return time.Now()
}

func TestAnArrivalOutlastsDropsAndRebuildsAndNoCrashMakesItWrong(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 5), disktest.New()
		s := w.open(fs)
		var held []*made
		came := map[*made]uint64{}
		acceptedAt := func(m *made) uint64 {
			r, err := s.Claim(m.id)
			must(t, err)
			return r.AcceptedAt
		}
		for range 6 {
			s.FollowLab(inSync{})
			for range 5 {
				fresh, before := w.loners(20, 300), between()
				ingest(t, s, fresh...)
				held = append(held, fresh...)
				for _, m := range fresh {
					if came[m] = acceptedAt(m); int64(came[m]) < before.UnixMicro() || int64(came[m]) > time.Now().UnixMicro() {
						t.Fatalf("a claim that came after %d is given %d", before.UnixMicro(), came[m])
					}
				}
			}
			newest := w.loners(1, 300)
			ingest(t, s, newest...)
			came[newest[0]] = acceptedAt(newest[0])
			kept, doomed := w.part(held, w.rng.IntN(len(held)), 3)
			held = append(kept, newest...)
			must(t, errors.Join(drop(s, doomed), s.Reclaim(t.Context()), s.Sync()))
			powerCut := w.rng.IntN(3) == 0
			if powerCut {
				ingest(t, s, w.loners(20, 300)...)
				s.Arrivals.Save()
				fs = fs.Crash(w.rng)
			} else if w.rng.IntN(2) == 0 {
				fs = fs.Kill()
			} else {
				must(t, errors.Join(s.Close(), removeIndex(s.options)))
			}
			s = w.open(fs)
			for _, m := range held {
				got := acceptedAt(m)
				if got != came[m] && (got != 0 || !powerCut) {
					t.Fatalf("a claim came at %d, and is now given %d (a power cut: %t)", came[m], got, powerCut)
				}
				came[m] = got
			}
		}
	})
}

func TestAWatchResumesAfterAKillThatFollowsAVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s, q := w.open(fs), WatchQuery{Threshold: Threshold{MinCount: 2}}
		ingest(t, s, w.grow(25)...)
		watch, err := s.Watch(q, "")
		must(t, err)
		eventsOf(t, watch)
		ingest(t, s, w.grow(25)...)
		must(t, s.Sync())
		ingest(t, s, w.grow(25)...)
		w.withdraw()
		s.SignersChanged()
		ingest(t, s, w.grow(25)...)
		resumed, err := w.open(fs.Kill()).Watch(q, watch.Position())
		must(t, err)
		eventsOf(t, resumed)
	})
}

func TestAnArrivalOutlastsAPowerCutASecondLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 4), disktest.New()
		s := w.open(fs)
		s.FollowLab(inSync{})
		for range 2 {
			m := w.loners(1, 300)[0]
			ingest(t, s, m)
			must(t, s.Sync())
			time.Sleep(1100 * time.Millisecond)
			r, err := w.open(fs.Crash(nil)).Claim(m.id)
			must(t, err)
			w.equal("its time is known", r.AcceptedAt != 0, true)
		}
	})
}
