package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// halfDropped returns the disk of a stopped store whose dropped claims are still in its log.
func (w *world) halfDropped(t *testing.T) (fs *disktest.FS, kept []*made) {
	fs = disktest.New()
	s, claims := idle(open(t, w.asNode(fs))), w.loners(20, 50)
	ingest(t, s, claims...)
	must(t, errors.Join(drop(s, claims[:10]), s.Close()))
	return fs, claims[10:]
}

func (w *world) keepsItsDrop(s *Store, kept []*made) {
	w.t.Helper()
	settle(w.t, s)
	held, err := s.Held(idsOfMade(kept))
	w.equal("claims, whether one is missing, the note, and lost",
		[]any{s.Stats().Claims, slices.Contains(held, 0), err, string(s.Note()), s.Lost()}, []any{uint64(len(kept)), false, nil, "dropped", false})
}

func TestNoFailedOpenUndoesADrop(t *testing.T) {
	w := newWorld(t, 1, 4)
	sound, kept := w.halfDropped(t)
	for failing, reached := int32(1), true; reached; failing++ {
		fs := sound.Kill()
		var opens atomic.Int32
		fs.SetHook(func(op disktest.Op) error {
			if (op.Kind == disktest.Open || op.Kind == disktest.List) && opens.Add(1) == failing {
				return syscall.EMFILE
			}
			return nil
		})
		s, err := Open(w.asNode(fs))
		fs.SetHook(nil)
		if reached = opens.Load() >= failing; err == nil {
			_ = s.Close() // a worker may have had the error
		}
		s = open(t, w.asNode(fs))
		w.keepsItsDrop(s, kept)
		must(t, s.Close())
	}
}

func TestEitherListOfDroppedClaimsMendsTheOther(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.halfDropped(t)
	lists := []string{"data/log/dropped", "data/log/dropped-copy"}
	for _, harm := range []func(*disktest.FS, string) error{flipLastBit, (*disktest.FS).Remove} {
		for _, path := range lists {
			must(t, harm(fs, path))
			removeIndexOf(t, fs)
			s := open(t, w.asNode(fs))
			w.keepsItsDrop(s, kept)
			w.verify(s)
		}
	}
	must(t, errors.Join(flipLastBit(fs, lists[0]), flipLastBit(fs, lists[1])))
	removeIndexOf(t, fs)
	if _, err := Open(w.asNode(fs)); !errors.Is(err, blocklog.ErrDropsLost) || !strings.Contains(err.Error(), "remove that file and its copy") {
		t.Fatalf("with both damaged, opening gave %v", err)
	}
	must(t, errors.Join(fs.Remove(lists[0]), fs.Remove(lists[1])))
	held, err := open(t, w.asNode(fs)).Held(idsOfMade(kept))
	w.equal("whether that advice loses a claim", []any{slices.Contains(held, 0), err}, []any{false, nil})
}

func TestADropOnAFullDiskTakesWhatOnceWaitedInThePool(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, root, waiting := open(t, w.asNode(fs)), w.observe(0, "root"), w.orphans(2)
	relay := w.relay(1, root)
	ingestSingly(t, s, waiting[0], relay, waiting[1], root)
	settle(t, s)
	idle(s).DiskFilled(syscall.ENOSPC)
	must(t, drop(s, []*made{relay}))
	fs = fs.Crash(nil)
	s = open(t, w.asNode(fs))
	w.keepsItsDrop(s, []*made{root})
	must(t, s.compactPool(t.Context()))
	w.equal("pending claims, and the files of the pool", []int{s.Waiting(), len(fs.Files("data/" + pendingDir))}, []int{2, 1})
	w.verify(s)
}

func TestADropTakesEveryRecordOfAClaim(t *testing.T) {
	for _, between := range []string{"nothing", "a restart", "a rebuild"} {
		w := newWorld(t, 1, 4)
		fs, root := w.damagedRoot(w.asNode)
		s := open(t, w.asNode(fs))
		ingest(t, s, root)
		settle(t, s)
		setLost(t, s, false)
		if between != "nothing" {
			must(t, s.Close())
			if between == "a rebuild" {
				removeIndexOf(t, fs)
			}
			s = open(t, w.asNode(fs))
		}
		must(t, errors.Join(drop(s, w.claims[40:]), drop(s, w.claims[30:40]), s.Close()))
		removeIndexOf(t, fs)
		w.keepsItsDrop(open(t, w.asNode(fs)), w.claims[:30])
	}
}

// The store is stopped before each write of a drop in turn, and loses its index. On a full disk, the log takes the drop first.
func TestADropThatIsCutShortNeitherHidesALossNorIsTakenForOne(t *testing.T) {
	for _, logFirst := range []bool{false, true} {
		w, fs := newWorld(t, 1, 4), disktest.New()
		s, claims := idle(open(t, w.asNode(fs))), w.loners(200, 200)
		ingestSingly(t, s, claims...)
		must(t, drop(s, claims[199:]))
		ingest(t, s, w.loners(1, 10)...)
		trust(t, s)
		d, err := prepare(s, claims[60:190])
		must(t, errors.Join(err, d.Commit(t.Context(), []byte("dropped"))))
		stops := make(chan *disktest.FS, 1000)
		fs.SetHook(func(op disktest.Op) error {
			if op.Mutates() {
				stops <- fs.Kill()
			}
			return nil
		})
		if logFirst {
			must(t, s.checkpoints.logDrop())
		} else {
			must(t, s.Settle())
		}
		fs.SetHook(nil)
		stops <- fs.Crash(nil)
		for i := range len(stops) {
			whole := <-stops
			removeIndexOf(t, whole)
			short := whole.Kill()
			must(t, short.Remove(fileOf(short, logDir, 0)))
			for fs, lost := range map[*disktest.FS]bool{whole: false, short: true} {
				s := open(t, w.asNode(fs))
				w.equal(fmt.Sprint("lost, at stop ", i, " with the log first ", logFirst), s.Lost(), lost)
				must(t, s.Close())
			}
		}
	}
}

func TestASearchForWhatWasLeftOutBringsBackNothingThatIsBeingDropped(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, claims := idle(w.open(disktest.New())), w.loners(20, 50)
	ingest(t, s, claims...)
	d, err := prepare(s, claims[:10])
	must(t, errors.Join(err, d.Commit(t.Context(), []byte("dropped"))))
	_ = s.TakeLeftOut(t.Context(), 0) // it is tried again
	must(t, errors.Join(s.Settle(), s.TakeLeftOut(t.Context(), 0)))
	w.keepsItsDrop(s, claims[10:])
}

// An earlier release leaves the list with no copy, or with one of an earlier drop.
func TestAListOfDroppedClaimsIsMadeAgainFromTheIndex(t *testing.T) {
	const list, itsCopy = "data/log/dropped", "data/log/dropped-copy"
	for _, stale := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		fs, kept := w.halfDropped(t)
		earlier, err := disk.ReadFile(fs, itsCopy)
		s := idle(open(t, w.asNode(fs)))
		must(t, errors.Join(err, drop(s, kept[:2]), s.Close(), flipLastBit(fs, list), fs.Remove(itsCopy)))
		if stale {
			must(t, disk.WriteAtomic(fs, itsCopy, earlier))
		}
		bare := fs.Kill()
		removeIndexOf(t, bare)
		_, err = Open(w.asNode(bare))
		w.equal("refused with no index", errors.Is(err, blocklog.ErrDropsLost), true)

		must(t, open(t, w.asNode(fs)).Close())
		removeIndexOf(t, fs)
		s = open(t, w.asNode(fs))
		w.equal("lost", s.Lost(), false)
		w.holdsExactly(s, kept[2:])
	}
}

func TestADroppedClaimIsNotSalvagedAgain(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.packedLoners(t, false)
	spoil(t, fs, logDir, kept[700])
	s := open(t, w.asNode(fs))
	settle(t, s)
	setLost(t, idle(s), false)
	must(t, errors.Join(drop(s, kept[700:701]), s.TakeLeftOut(t.Context(), 0)))
	w.keepsItsDrop(s, slices.Delete(kept, 700, 701))
}
