package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAnUndoBringsEveryClaimBackThroughAPowerCut(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 12), disktest.New()
		s := w.open(fs)
		for range 12 {
			ingest(t, s, w.episode(25)...)
		}
		must(t, s.AllowUndo(time.Hour))
		w.dropOld(s)
		fs = fs.Crash(nil)
		s = w.open(fs)
		cut := cutPowerAt(fs, 1+w.rng.IntN(pick(w.rng, 5, 20, 60)), seed)
		must(t, s.Undo(t.Context()))
		w.check(s, w.claims)
		s = w.open(cut.happened())
		must(t, s.Undo(t.Context()))
		w.check(s, w.claims)
		w.verify(s)
	})
}

// dropOld drops all that a policy allows, and finds that the room is not taken back.
func (w *world) dropOld(s *Store) {
	before := s.Stats()
	must(w.t, DropOnly(w.t.Context(), s, sweepTo(w.now(), 3)))
	w.equal("some went", s.Stats().Claims < before.Claims, true)
	w.equal("a reclaim waits", errors.Is(compactHost{s}.ReclaimLog(w.t.Context()), errUndoable), true)
}

func TestAnUndoNeedsNoRoomForASecondCopy(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := open(t, Options{FS: fs, Dir: "data", Signers: w, segmentSize: 256 << 10}), w.loners(1500, 8000)
	ingest(t, s, claims...)
	must(t, s.AllowUndo(time.Hour))
	w.dropOld(s)
	fs.SetCapacity(fs.Used() + s.Stats().LogBytes/3)
	must(t, s.Undo(t.Context()))
	w.holdsExactly(w.open(fs.Crash(nil)), claims)
}

func TestTheRoomComesBackOnceNoUndoIsAllowed(t *testing.T) {
	for name, end := range map[string]func(*Store, *disktest.FS){
		"the time is up": func(s *Store, _ *disktest.FS) {
			s.undo.mu.Lock()
			defer s.undo.mu.Unlock()
			s.undo.until = time.Now()
		},
		"the disk is full": func(s *Store, fs *disktest.FS) {
			fs.SetCapacity(fs.Used() - reserveBytes/2) // so that the store cannot take its reserve again
			s.DiskFilled(syscall.ENOSPC)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 5), disktest.New()
			s := open(t, Options{FS: fs, Dir: "data", Signers: w})
			ingest(t, s, w.loners(500, 8000)...)
			must(t, s.resumeWrites())
			before := s.Stats().LogBytes
			must(t, s.AllowUndo(time.Hour))
			w.dropOld(s)
			end(s, fs)
			must(t, s.Reclaim(t.Context()))
			w.equal("the log has shrunk", s.Stats().LogBytes < before/10, true)
			w.equal("the next start waits", w.open(fs.Kill()).mayReclaim(), nil)
		})
	}
}

func TestAnUndoThatFillsTheDiskDeletesNothing(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	options := func() Options { return Options{FS: fs, Dir: "data", Signers: w, segmentSize: 256 << 10} }
	s, claims := open(t, options()), w.loners(1500, 8000)
	ingest(t, s, claims...)
	must(t, s.AllowUndo(time.Hour))
	w.dropOld(s)
	s.SetDropStands(false)
	fs.SetCapacity(fs.Used() - reserveBytes)
	for range 2 { // the second time after a restart
		w.equal("the undo fails", s.Undo(t.Context()) != nil, true)
		s.DiskFilled(syscall.ENOSPC)
		w.equal("a reclaim waits", errors.Is(s.mayReclaim(), errUndoable), true)
		fs = fs.Kill()
		s = open(t, options())
	}
	fs.SetCapacity(1 << 40)
	must(t, errors.Join(s.resumeWrites(), s.Undo(t.Context())))
	w.holdsExactly(s, claims)
}

func TestAReclaimStopsOnceItsClaimsAreWantedBack(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := open(t, Options{FS: fs, Dir: "data", Signers: w, segmentSize: 256 << 10}), w.loners(500, 8000)
	for some := range slices.Chunk(claims, 20) {
		ingest(t, s, some...)
	}
	must(t, s.AllowUndo(time.Hour))
	w.dropOld(s)
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Remove && strings.Contains(op.Path, logDir+"/0") {
			s.SetDropStands(false)
		}
		return nil
	})
	s.undo.mu.Lock()
	s.undo.until = time.Now()
	s.undo.mu.Unlock()
	for s.undo.stands.Load() { // the store's own worker may be asking just then
		w.equal("the reclaim stops", s.reclaimLog(t.Context()), errUndoable)
	}
	must(t, s.Undo(t.Context()))
	w.equal("all but one file's claims are back", s.Stats().Claims > 400, true)
}

func TestADropThatCanBeUndoneWritesNothingUntilThen(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := w.open(fs)
	ingest(t, s, w.loners(3000, 10)...)
	must(t, errors.Join(s.checkpoints.take(), s.AllowUndo(time.Hour)))
	w.dropOld(s)
	must(t, errors.Join(s.Settle(), s.checkpoints.take(), s.db.AwaitMerges(t.Context())))
	before := fs.Files("data/" + indexDir)
	w.equal("a reclaim waits", errors.Is(s.compactor.Reclaim(t.Context(), func() bool { return true }), errUndoable), true)
	w.equal("the index's files", fs.Files("data/"+indexDir), before)
}
