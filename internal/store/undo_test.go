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
			lookFor(s, crowdedFor)
		},
		"a further policy finds it full": func(s *Store, fs *disktest.FS) {
			fs.SetCapacity(fs.Used() - reserveBytes/2)
			s.DiskFilled(syscall.ENOSPC)
			s.InsistOnDrop(2, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 5), disktest.New()
			s := open(t, Options{FS: fs, Dir: "data", Signers: w})
			ingest(t, s, w.loners(500, 8000)...)
			must(t, s.resumeWrites())
			before := s.Stats().LogBytes
			s.NotePolicy(1, time.Hour)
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

// lookFor reports whether the disk, if it stays as it is for a time, ends the wait.
func lookFor(s *Store, d time.Duration) bool {
	s.undo.mu.Lock()
	defer s.undo.mu.Unlock()
	if s.needsRoom(); !s.undo.crowdedAt.IsZero() {
		s.undo.crowdedAt = time.Now().Add(-d)
	}
	return s.needsRoom()
}

// tightStore has some free bytes beside its reserve, and has yet to commit an index that needs more.
func (w *world) tightStore(fs *disktest.FS, free int64) (*Store, []*made) {
	s, claims := open(w.t, Options{FS: fs, Dir: "data", Signers: w}), w.loners(3000, 500)
	ingest(w.t, s, claims...)
	must(w.t, errors.Join(s.Sync(), s.resumeWrites()))
	fs.SetCapacity(fs.Used() + free)
	return s, claims
}

func TestADiskThatTheDropFillsEndsNoWait(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := w.tightStore(fs, 8<<10)
	s.NotePolicy(1, time.Hour)
	must(t, s.AllowUndo(time.Hour))
	must(t, DropOnly(t.Context(), s, sweepTo(w.now(), 3)))
	_ = s.Settle()
	for range 2 { // the second time after a restart
		s.SetDropStands(true)
		s.InsistOnDrop(1, time.Hour) // a node that starts hears of its policy anew
		w.equal("the disk, the end of the wait, and a reclaim", []any{s.Unwritable(), lookFor(s, time.Hour), s.mayReclaim()}, []any{ErrFull, false, errUndoable})
		s.InsistOnDrop(2, 24*time.Hour)
		w.equal("a longer grace ends the wait", lookFor(s, time.Hour), false)
		fs = fs.Kill()
		s = open(t, Options{FS: fs, Dir: "data", Signers: w})
	}
	fs.SetCapacity(1 << 40)
	must(t, errors.Join(s.resumeWrites(), s.Undo(t.Context())))
	w.holdsExactly(s, claims)
}

func TestADiskThatOthersFillEndsTheWaitOnlyIfItStaysFull(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, _ := w.tightStore(fs, 64<<20)
	s.NotePolicy(1, time.Hour)
	fill := func() {
		fs.SetCapacity(fs.Used())
		s.DiskFilled(syscall.ENOSPC)
	}
	fill()
	must(t, s.AllowUndo(time.Hour))
	w.dropOld(s)
	w.equal("after a moment", lookFor(s, time.Second), false)
	fs.SetCapacity(fs.Used() + 64<<20)
	must(t, s.resumeWrites())
	w.equal("with room again", lookFor(s, time.Hour), false)
	fill()
	s = open(t, Options{FS: fs.Kill(), Dir: "data", Signers: w})
	w.equal("full for long, and restarted", lookFor(s, crowdedFor), true)
}

func TestAFullDiskIsStillFullAfterARestart(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, _ := w.tightStore(fs, 1<<30)
	must(t, s.checkpoints.take())
	fs.SetCapacity(fs.Used() + 256<<10)
	s.DiskFilled(syscall.ENOSPC)
	w.equal("the disk", open(t, Options{FS: fs.Kill(), Dir: "data", Signers: w}).Unwritable(), ErrFull)
}

func TestALongerGraceLengthensOnlyAWaitThatIsUnderWay(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := w.open(fs)
	s.NotePolicy(1, time.Hour)
	s.SetGrace(24 * time.Hour)
	w.equal("with no drop, a reclaim", s.mayReclaim(), error(nil))
	s.NotePolicy(1, 24*time.Hour) // the cut's policy is not the latest, by which the wait is timed
	s.SetGrace(time.Hour)
	must(t, s.AllowUndo(time.Hour))
	for _, c := range []struct {
		after, grace time.Duration
		want         error
	}{
		{30 * time.Minute, time.Minute, errUndoable},
		{23 * time.Hour, 24 * time.Hour, errUndoable},
		{25 * time.Hour, 24 * time.Hour, nil},
		{2 * time.Hour, time.Hour, nil},
	} {
		fs = fs.Kill()
		s = w.open(fs)
		s.undo.mu.Lock()
		s.undo.until = s.undo.until.Add(-c.after)
		s.undo.mu.Unlock()
		s.SetGrace(c.grace)
		s.SetDropStands(true)
		if got := s.mayReclaim(); !errors.Is(got, c.want) {
			t.Errorf("%v after a restart, under a grace of %v, a reclaim gave %v", c.after, c.grace, got)
		}
	}
}

func TestClaimsThatFillRoomGivenSinceTheDropEndTheWait(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, _ := w.tightStore(fs, 1<<20)
	s.NotePolicy(1, time.Hour)
	must(t, s.AllowUndo(time.Hour))
	fs.SetCapacity(1 << 40)
	w.dropOld(s)
	ingest(t, s, w.loners(800, 8000)...)
	must(t, errors.Join(s.Sync(), s.checkpoints.take()))
	fs.SetCapacity(fs.Used())
	s.DiskFilled(syscall.ENOSPC)
	s = open(t, Options{FS: fs.Kill(), Dir: "data", Signers: w})
	w.equal("after a moment, and after long", []bool{lookFor(s, time.Second), lookFor(s, 30*time.Second)}, []bool{false, true})
}
