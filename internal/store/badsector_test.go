package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func withBadSector(t *testing.T, fs *disktest.FS, path string, offset int64) disk.FS {
	spoilt, err := fs.WithBadSector(path, offset)
	must(t, err)
	return spoilt
}

// openNode opens a store as a node does, in a lab of one or beside a peer that has every claim.
func (w *world) openNode(fs disk.FS, hasPeers bool) (*Store, error) {
	o, l := w.asNode(fs), &lender{blocks: map[claim.ID]claim.Block{}}
	o.HasPeers, o.segmentSize = func() bool { return hasPeers }, 16<<10
	s, err := Open(o)
	if err == nil {
		for _, m := range w.claims {
			l.blocks[m.id] = m.block
		}
		s.BorrowFrom(l)
		w.t.Cleanup(func() { _ = s.Close() })
	}
	return s, err
}

func (w *world) mustOpenNode(fs disk.FS, hasPeers bool) *Store {
	w.t.Helper()
	s, err := w.openNode(fs, hasPeers)
	must(w.t, err)
	return s
}

func TestAStoreWithPeersGetsOverABadSectorOrBitInAnyOneFile(t *testing.T) {
	t.Parallel()
	w, sound := newWorld(t, 1, 4), disktest.New()
	claims, waiting, later := w.loners(160, 200), w.orphans(60), w.loners(300, 10)
	s := idle(w.mustOpenNode(sound, true))
	ingestSingly(t, s, slices.Concat(claims, waiting)...)
	must(t, drop(s, claims[:3]))
	trust(t, s)
	must(t, s.Close())
	kept := claims[3:]
	getsOver := func(t *testing.T, fs disk.FS) {
		w.t = t
		s := w.mustOpenNode(fs, true)
		if trusted(s) {
			w.equal("what a trusted store holds", []int{int(s.Stats().Claims), s.Waiting()}, []int{len(kept), len(waiting)})
		}
		ingest(t, s, slices.Concat(kept, waiting, later)...)
		must(t, s.TakeLeftOut(t.Context(), 0))
		setLost(t, s, false)
		eventually(t, func() bool {
			must(t, s.scrubPass(t.Context(), 0))
			return !s.Mending()
		})
		must(t, errors.Join(s.checkpoints.take(), s.Close()))
		w.keepsItsDrop(w.mustOpenNode(fs, true), slices.Concat(kept, later))
	}
	for _, path := range sound.Files("data") {
		size := sizeOfFile(t, sound, path)
		for _, offset := range []int64{0, size / 2, size - 1} {
			for _, rebuilt := range []bool{false, true} {
				if size == 0 || rebuilt && !strings.HasPrefix(path, "data/"+logDir) {
					continue
				}
				t.Run(fmt.Sprint(path, " at ", offset, " rebuilt ", rebuilt), func(t *testing.T) {
					fs := sound.Kill()
					if rebuilt {
						removeIndexOf(t, fs)
					}
					getsOver(t, withBadSector(t, fs.Kill(), path, offset))
					must(t, fs.FlipBit(path, 8*offset))
					getsOver(t, fs)
				})
			}
		}
	}
}

func TestAStoreWithNoPeersGivesUpNoSectorUnasked(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.mustOpenNode(fs, false)
	ingestSingly(t, s, slices.Concat(w.loners(160, 200), w.orphans(60))...)
	must(t, s.Close())
	removeIndexOf(t, fs)
	for _, path := range []string{fileOf(fs, logDir, 0), fileOf(fs, logDir, 1), fileOf(fs, pendingDir, 0)} {
		_, err := w.openNode(withBadSector(t, fs, path, sizeOfFile(t, fs, path)/2), false)
		if !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "dd if="+filepath.Base(path)) {
			t.Fatalf("with a bad sector in %s, opening gave %v", path, err)
		}
	}
	s = w.mustOpenNode(fs, false)
	w.equal("held, pending and lost, once the error has passed", []any{s.Stats().Claims, s.Waiting(), s.Lost()}, []any{uint64(160), 60, false})
}

func TestABadSectorAmongDroppedClaimsHoldsUpNoReclaim(t *testing.T) {
	for _, hasPeers := range []bool{true, false} {
		w, fs := newWorld(t, 1, 4), disktest.New()
		claims := w.loners(300, 200)
		s := w.mustOpenNode(fs, hasPeers)
		ingestSingly(t, s, claims...)
		must(t, s.Close())
		s = w.mustOpenNode(withBadSector(t, fs, fileOf(fs, logDir, 0), 5000), hasPeers)
		must(t, errors.Join(drop(s, claims[1:]), s.Reclaim(t.Context()), s.Writable()))
		eventually(t, func() bool { return s.Stats().LogBytes < 2000 })
		w.holdsExactly(s, claims[:1])
	}
}

func TestAReclaimThrowsAwayNoClaimThatCouldBeSalvaged(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, kept := w.packedLoners(t, false)
	s := idle(w.mustOpenNode(fs, false))
	must(t, drop(s, kept[:500]))
	spoil(t, fs, logDir, kept[700])
	must(t, errors.Join(s.Reclaim(t.Context()), s.Close()))
	removeIndexOf(t, fs)
	s = w.mustOpenNode(fs, false)
	settle(t, s)
	w.equal("held", s.Stats().Claims, uint64(len(kept)-500))
}

func TestWhatNoPeerHadComesBackWhenTheDisksErrorHasPassed(t *testing.T) {
	for _, dir := range []string{logDir, pendingDir} {
		for _, restarts := range []bool{true, false} {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s, claims := w.mustOpenNode(fs, true), w.loners(160, 200)
			ingestSingly(t, s, slices.Concat(claims, w.orphans(60))...)
			must(t, s.Close())
			removeIndexOf(t, fs)
			path := fileOf(fs, dir, 0)
			content, err := disk.ReadFile(fs, path)
			must(t, err)
			spoilt := withBadSector(t, fs, path, 5000)
			s = w.mustOpenNode(spoilt, true)
			setLost(t, s, false)
			must(t, s.TakeLeftOut(t.Context(), 0))
			eventually(t, func() bool { return !s.Mending() })
			held := 159
			if dir == pendingDir { // a drop of other claims comes meanwhile
				must(t, drop(s, claims[:1]))
				held--
			}

			if restarts {
				must(t, s.Close())
				s = w.mustOpenNode(fs, true)
			} else {
				endError(t, spoilt, path, content)
			}
			must(t, drop(s, claims[159:]))
			if s.LeftOut() > 0 {
				must(t, s.TakeLeftOut(t.Context(), 0))
			}
			w.equal(fmt.Sprint("held and pending, for ", dir, " with a restart ", restarts), []int{int(s.Stats().Claims), s.Waiting()}, []int{held, 60})
		}
	}
}

func TestABadSectorThatARebuildHasPassedIsGivenUpOnceTheHorizonHasPassedIt(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, claims := w.mustOpenNode(fs, true), w.loners(300, 200)
	ingestSingly(t, s, claims...)
	must(t, s.Close())
	removeIndexOf(t, fs)
	s = w.mustOpenNode(withBadSector(t, fs, fileOf(fs, logDir, 0), 5000), true)
	ingest(t, s, claims...)
	setLost(t, s, false)
	s.SetLapsed(func(uint64) bool { return true })
	for _, doomed := range [][]*made{nil, claims[2:], claims[1:2]} {
		must(t, drop(s, doomed))
		if s.LeftOut() > 0 {
			must(t, s.TakeLeftOut(t.Context(), 0))
		}
	}
	eventually(t, func() bool { return s.Stats().LogBytes < 2000 })
	w.holdsExactly(s, claims[:1])
}
