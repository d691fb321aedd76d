package store

import (
	"errors"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// hideOld leaves a store as a release did that dropped claims within a grace: they are in its log still, and it has an undo file.
func (w *world) hideOld(s *Store, undo string) {
	s.stop() // or they would be reclaimed
	s.workers.Wait()
	before := s.Stats().Claims
	must(w.t, disk.WriteAtomic(s.options.FS, "data/"+undoFile, []byte(undo)))
	must(w.t, errors.Join(DropOnly(w.t.Context(), s, sweepTo(w.now(), 3)), s.Sync()))
	w.equal("some went", s.Stats().Claims < before, true)
}

// The file has had several forms. With a short one, a longer grace once gained nothing.
func TestHiddenClaimsComeBackThroughAPowerCut(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 12), disktest.New()
		s := w.open(fs)
		for range 12 {
			ingest(t, s, w.episode(25)...)
		}
		w.hideOld(s, pick(w.rng, "", "1ns", "1ns 0 1 0 0", "59m58s 0 1 0 3600000000000 3600000000000"))
		fs = fs.Crash(nil)
		cut := cutPowerAt(fs, 1+w.rng.IntN(pick(w.rng, 20, 60, 150)), seed)
		w.check(w.open(fs), w.claims)
		s = w.open(cut.happened())
		w.check(s, w.claims)
		w.equal("the horizon", HorizonOf(s), uint64(0))
		w.verify(s)
	})
}

func TestHiddenClaimsNeedRoomForOneFileAndAreNeverDeletedForIt(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	options := func() Options { return Options{FS: fs, Dir: "data", Signers: w, segmentSize: 256 << 10} }
	s, claims := open(t, options()), w.loners(3000, 8000)
	ingest(t, s, claims...)
	must(t, s.resumeWrites())
	w.hideOld(s, "1h")
	used := fs.Used()
	fs.SetCapacity(used - reserveBytes)
	for range 2 {
		fs = fs.Kill()
		if _, err := Open(options()); err == nil || !strings.Contains(err.Error(), "give the disk room") {
			t.Fatalf("with no room, opening gave %v", err)
		}
	}
	fs.SetCapacity(used + s.Stats().LogBytes/3)
	w.holdsExactly(open(t, options()), claims)
}

func TestADropAfterHiddenClaimsHaveComeBackIsFinal(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := w.open(fs), w.loners(50, 100)
	ingest(t, s, claims...)
	w.hideOld(s, "1h")
	fs = fs.Crash(nil)
	must(t, drop(w.open(fs), claims[:40]))
	w.holdsExactly(w.open(fs.Crash(nil)), claims[40:])
}
