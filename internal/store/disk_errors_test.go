package store

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/pool"
)

// failing makes one kind of operation fail on the files whose path holds part.
func failing(fs *disktest.FS, kind disktest.OpKind, part string, cause error) {
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, part) {
			return cause
		}
		return nil
	})
}

func TestAParentFreesItsChildrenThoughTheRestOfItsBatchFindsNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 2), disktest.New()
		s := w.open(fs)
		root := w.observe(0, "s")
		child, stranger := w.relay(1, root), w.relay(1, w.observe(0, "never sent"))
		ingest(t, s, child)
		synctest.Wait() // for the pass over the pool that follows Open
		failing(fs, disktest.Write, pendingDir, syscall.ENOSPC)
		_, err := s.Ingest(blocksOf(root, stranger), IngestOptions{})
		w.equal("the batch is refused", errors.Is(err, ErrFull), true)
		synctest.Wait()
		held, err := s.Has(child.id)
		must(t, err)
		w.equal("the child is accepted", held, true)
	})
}

// A bad sector, or a flipped bit on a file system with checksums, reads as EIO. A run loses its parity with it.
// A small column's is in the manifest, and the manifest is in memory.
func TestAnUnreadableIndexIsMendedOrRebuilt(t *testing.T) {
	for _, name := range []string{".run", ".column", "manifest"} {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s, claims := w.open(fs), w.grow(200)
		ingest(t, s, claims...)
		must(t, s.Close())
		s = w.open(fs)
		failing(fs, disktest.Read, name, syscall.EIO)
		if name != ".run" {
			must(t, s.scrubPass(t.Context(), 0))
			w.check(s, claims)
			continue
		}
		w.equal("the scrubber on "+name, errors.Is(s.scrubPass(t.Context(), 0), ErrFailed), true)
		must(t, s.Close())
		w.equal("the index's files", len(fs.Files("data/"+indexDir)), 0)
		fs.SetHook(nil)
		w.check(w.open(fs), claims)
	}
}

// The error may pass, and the log may hold the only copy of a claim.
func TestAnUnreadableLogIsNeitherServedNorCut(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s, claims := w.open(fs), w.grow(200)
	ingest(t, s, claims...)
	must(t, s.Sync())
	failing(fs, disktest.Read, "data/"+logDir, syscall.EIO)
	_, err := s.Claim(claims[0].id)
	w.equal("a read", errors.Is(err, ErrFailed), true)
	must(t, s.Close())
	_, err = Open(w.options(fs))
	w.equal("opening", errors.Is(err, syscall.EIO), true)
	fs.SetHook(nil)
	w.check(w.open(fs), claims)
}

// A power cut leaves such a gap when a later page reaches the disk and an earlier one does not.
func TestOpenLeavesNoGapInThePoolForVerifyToFind(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s, root := w.open(fs), w.observe(0, "never sent")
	lost, kept := w.relay(0, root), w.relay(1, root)
	ingest(t, s, lost)
	ingest(t, s, kept)
	must(t, s.Close())
	must(t, fs.FlipBit(fs.Files("data/" + pendingDir)[0], 8*40))
	must(t, w.open(fs).Close())
	report, err := Verify(t.Context(), w.options(fs.Crash(nil)), nil)
	must(t, err)
	w.equal("the report", report, Report{Pending: 1})
}

func TestClaimsBehindDamageThatOverflowThePoolAreReportedAndCanBeRecovered(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s, chain := w.open(fs), []*made{w.observe(0, "root")}
	for range 10 {
		chain = append(chain, w.relay(1, chain[len(chain)-1]))
	}
	ingest(t, s, chain...)
	must(t, s.Close())
	must(t, fs.FlipBit(fs.Files("data/" + logDir)[0], 8*40))

	var warnings strings.Builder
	o := w.options(fs)
	o.PendingBytes, o.Log = 4*pool.LeastCharge, slog.New(slog.NewTextHandler(&warnings, nil))
	must(t, removeIndex(o))
	s = open(t, o)
	w.equal("the log says so", strings.Contains(warnings.String(), "6 claims"), true)
	ingest(t, s, chain[0])
	must(t, s.Close())

	must(t, removeIndex(o))
	w.check(w.open(fs), chain)
}

// A folder that has been copied into place may be in memory alone, and Linux reports a failed flush only once.
func TestAFlushThatFailsAtOpeningIsMadeGood(t *testing.T) {
	for _, part := range []string{"data/" + logDir + "/00000001.log", ".column"} {
		w, source, fs := newWorld(t, 1, 5), disktest.New(), disktest.New()
		o := w.options(source)
		o.segmentSize = 16 << 10
		s, claims := open(t, o), w.grow(200)
		for _, c := range claims {
			ingest(t, s, c)
		}
		must(t, s.Close())
		for _, path := range source.Files("data") {
			content, err := disk.ReadFile(source, path)
			must(t, errors.Join(err, fs.MkdirAll(filepath.Dir(path))))
			file, err := fs.OpenFile(path, true)
			must(t, err)
			_, err = file.WriteAt(content, 0)
			must(t, err)
		}
		o.FS = fs
		failing(fs, disktest.Sync, part, syscall.EIO)
		_, err := Open(o)
		w.equal("opening fails on "+part, errors.Is(err, ErrFailed), true)
		fs.SetHook(nil)
		open(t, o)
		o.FS = fs.Crash(nil)
		w.check(open(t, o), claims)
	}
}

func TestNoFlushIsAcknowledgedWhileTheManifestRefusesItsNote(t *testing.T) {
	for _, kind := range []disktest.OpKind{disktest.Write, disktest.Sync} {
		for _, cause := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
			t.Run(fmt.Sprint(kind, " ", cause), func(t *testing.T) {
				w, fs := newWorld(t, 1, 4), disktest.New()
				s := idle(open(t, w.asNode(fs)))
				trust(t, s)
				fs.SetHook(func(op disktest.Op) error {
					if op.Kind == kind && strings.HasPrefix(op.Path, manifest.Name) {
						return cause
					}
					return nil
				})
				ingest(t, s, w.loners(1, 200)...)
				err := s.Sync()
				fs.SetHook(nil)
				if cause == syscall.EIO {
					w.equal("the store has stopped", errors.Is(err, ErrFailed), true)
					w.equal("trusted at the next start", trusted(open(t, w.asNode(fs.Kill()))), true)
					return
				}
				must(t, errors.Join(err, s.Sync())) // a full disk must go on, and makes up for the note once it can
				kept, err := manifest.Open(fs.Crash(nil), "data", manifest.Options{Dir: "."})
				must(t, err)
				w.equal("claims in the note", kept.Found().Outer.Flushed.Log.Claims, uint64(1))
			})
		}
	}
}
