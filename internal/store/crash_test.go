package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// powerCut keeps what the disk would hold after a cut at a chosen write or flush.
type powerCut struct {
	mu    sync.Mutex
	image *disktest.FS
}

func cutPowerAt(fs *disktest.FS, operation int, seed uint64) *powerCut {
	cut := &powerCut{}
	fs.SetHook(func(op disktest.Op) error {
		cut.mu.Lock()
		defer cut.mu.Unlock()
		if op.Mutates() {
			operation--
			if operation == 0 {
				cut.image = fs.Crash(rand.New(rand.NewPCG(seed, 2)))
			}
		}
		return nil
	})
	return cut
}

func (c *powerCut) happened() *disktest.FS {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.image
}

// survivors requires that a store holds every acknowledged claim, and returns all that it holds.
func (w *world) survivors(s *Store, acknowledged map[*made]Status) (held []*made) {
	w.t.Helper()
	settle(w.t, s)
	for _, m := range w.claims {
		r, err := s.Claim(m.id)
		if status, promised := acknowledged[m]; !promised && errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil || r.Pending && promised && status != Pending {
			w.t.Fatalf("claim %v was acknowledged with status %d; now pending is %v and the error %v", m.id, status, r.Pending, err)
		}
		held = append(held, m)
	}
	return held
}

func note(acknowledged map[*made]Status, batch []*made, results []Result) {
	for i, m := range batch {
		if results[i].Status != Refused {
			acknowledged[m] = results[i].Status
		}
	}
}

// The power goes at a random operation, as often in recovery as in service.
func TestNoAcknowledgedClaimIsLostToPowerCuts(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 10)
		fs, acknowledged := disktest.New(), map[*made]Status{}
		order := w.deliveries(w.grow(300))
		for left := order; len(left) > 0; {
			cut := cutPowerAt(fs, 1+w.rng.IntN(pick(w.rng, 8, 120)), w.rng.Uint64())
			s := w.open(fs)
			held := w.survivors(s, acknowledged)
			if w.rng.IntN(4) == 0 {
				w.check(s, held)
			}
			var unsynced []*made
			var results []Result
			for sent := 0; sent < len(left) && cut.happened() == nil; {
				batch := left[sent:min(len(left), sent+pick(w.rng, 1, 3, 20))]
				unsynced, results = append(unsynced, batch...), append(results, ingest(t, s, batch...)...)
				if sent += len(batch); w.rng.IntN(2) == 0 && sent < len(left) {
					continue
				}
				must(t, s.Sync())
				if cut.happened() == nil {
					note(acknowledged, unsynced, results)
					left, sent, unsynced, results = left[sent:], 0, nil, nil
				}
			}
			must(t, s.Close())
			if image := cut.happened(); image != nil {
				fs = image
			}
		}
		s := w.open(fs)
		w.check(s, order)
		w.verify(s)
	})
}

// After a failed fsync, Linux still shows the lost pages and reports the next fsync a success.
func TestAFailedFlushIsNeverFollowedByAnAcknowledgement(t *testing.T) {
	for _, dir := range []string{logDir, pendingDir} {
		t.Run(dir, func(t *testing.T) {
			w := newWorld(t, 1, 4)
			fs := disktest.New()
			s := w.open(fs)
			root := w.observe(0, "root")
			first := w.relay(1, root)
			second := w.relay(2, first)
			if dir == logDir {
				ingest(t, s, root)
			}
			var failed atomic.Bool
			fs.SetHook(func(op disktest.Op) error {
				if op.Kind == disktest.Sync && strings.Contains(op.Path, "/"+dir+"/") && !failed.Swap(true) {
					return syscall.EIO
				}
				return nil
			})
			ingest(t, s, first)
			for range 2 {
				w.equal("Sync fails", errors.Is(s.Sync(), ErrFailed), true)
			}
			_, err := s.Ingest(blocksOf(second), IngestOptions{})
			w.equal("Ingest fails", errors.Is(err, ErrFailed), true)
			<-s.Failed()
			must(t, s.Close())

			s = w.open(fs)
			acknowledged := map[*made]Status{}
			note(acknowledged, []*made{first, second}, ingest(t, s, first, second))
			must(t, s.Sync())
			s = w.open(fs.Crash(nil))
			w.check(s, w.survivors(s, acknowledged))
		})
	}
}

func TestAnIndexFromAnotherLogIsRebuilt(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	a, b := w.observe(0, "aaaa"), w.observe(1, "bbbb")
	for dir, m := range map[string]*made{"data": a, "other": b} {
		o := w.options(fs)
		o.Dir = dir
		s := open(t, o)
		ingest(t, s, m)
		must(t, s.Close())
	}
	log, err := disk.ReadFile(fs, "other/log/00000001.log")
	must(t, err)
	must(t, disk.WriteAtomic(fs, "data/log/00000001.log", log))
	w.check(w.open(fs), []*made{b})
}
