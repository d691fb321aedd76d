package store

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
)

// asNode gives a store the outer copy of its manifest.
func (w *world) asNode(fs disk.FS) Options {
	o := w.options(fs)
	o.Manifest.Dir = "."
	return o
}

func setLost(t *testing.T, s *Store, lost bool) {
	must(t, s.Remember(func(r *manifest.Record) { r.Lost = lost }))
}

// trust does what a node does once it has caught up.
func trust(t *testing.T, s *Store) {
	must(t, s.Remember(func(r *manifest.Record) { r.Node.Trusted = true }))
}

func trusted(s *Store) bool { return s.manifest.Record().Node.Trusted }

// contents returns every file of a store, and the manifest beside it.
func contents(t *testing.T, fs *disktest.FS) map[string]string {
	all := map[string]string{}
	for _, path := range append(fs.Files("data"), manifest.Name) {
		content, err := disk.ReadFile(fs, path)
		must(t, err)
		all[path] = string(content)
	}
	return all
}

// fileOf returns one of a folder's files, a share of the way through them.
func fileOf(fs *disktest.FS, dir string, share float64) string {
	files := fs.Files("data/" + dir)
	return files[int(share*float64(len(files)-1))]
}

// shorten cuts off a file's trailer, and a part of its last record.
func shorten(fs *disktest.FS, path string) error {
	content, err := disk.ReadFile(fs, path)
	return errors.Join(err, disk.WriteAtomic(fs, path, content[:len(content)-200]))
}

func flipLastBit(fs *disktest.FS, path string) error {
	content, err := disk.ReadFile(fs, path)
	return errors.Join(err, fs.FlipBit(path, 8*int64(len(content))-1))
}

func TestAStoreKnowsWhatItHasLost(t *testing.T) {
	for name, lose := range map[string]func(*disktest.FS) error{
		"a middle file of the log": func(fs *disktest.FS) error { return fs.Remove(fileOf(fs, logDir, 0.5)) },
		"the end of a middle file": func(fs *disktest.FS) error { return shorten(fs, fileOf(fs, logDir, 0.5)) },
		"the log's last record":    func(fs *disktest.FS) error { return flipLastBit(fs, fileOf(fs, logDir, 1)) },
		"a file and the index": func(fs *disktest.FS) error {
			return errors.Join(fs.Remove(fileOf(fs, logDir, 0.5)), disk.RemoveAll(fs, "data/"+indexDir))
		},
		"the pool's last record":    func(fs *disktest.FS) error { return flipLastBit(fs, fileOf(fs, pendingDir, 1)) },
		"a middle file of the pool": func(fs *disktest.FS) error { return fs.Remove(fileOf(fs, pendingDir, 0.5)) },
		"the whole pool":            func(fs *disktest.FS) error { return disk.RemoveAll(fs, "data/"+pendingDir) },
		"the manifest beside it":    func(fs *disktest.FS) error { return disk.WriteAtomic(fs, manifest.Name, []byte("noise")) },
	} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s, absent := open(t, w.asNode(fs)), w.observe(0, "absent")
			trust(t, s)
			for i := range 300 {
				ingest(t, s, w.loners(1, 200)[0], w.derive(1, strings.Repeat("x", 1+i), absent))
			}
			must(t, errors.Join(s.checkpoints.take(), s.Sync()))
			fs = fs.Kill()
			must(t, lose(fs))

			before := contents(t, fs)
			report, err := Verify(t.Context(), w.asNode(fs), nil)
			must(t, err)
			w.equal("Verify finds it, and changes nothing", []bool{len(report.Problems) > 0, maps.Equal(before, contents(t, fs))}, []bool{true, true})

			for range 2 { // a crash does not make it forget
				s = open(t, w.asNode(fs))
				w.equal("in doubt", !trusted(s), true)
				must(t, s.scrubPass(t.Context(), 0))
				fs = fs.Crash(nil)
			}
			s = open(t, w.asNode(fs))
			trust(t, s)
			w.equal("trusted, once it has caught up", trusted(open(t, w.asNode(fs.Kill()))), true)
		})
	}
}

func TestARebuildAfterADropIsDoubtedOnlyIfClaimsAreLost(t *testing.T) {
	for name, c := range map[string]struct{ lastDropped, loses bool }{
		"sound": {}, "the last claim has gone": {true, false}, "a file is lost": {false, true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s, old, sweep := open(t, w.asNode(fs)), w.loners(100, 200), sweepTo(w.now(), 2)
			ingest(t, s, old[1:]...)
			trust(t, s)
			for range 300 {
				ingest(t, s, w.loners(1, 200)[0])
			}
			if c.lastDropped {
				ingest(t, s, old[0])
			}
			head := s.Head()
			w.equal("some are dropped", collect(t, s, sweep).Dropped >= 99, true)
			fs = fs.Kill() // so the inner copy's position is one whose claim has gone
			must(t, disk.RemoveAll(fs, "data/"+indexDir))
			if c.loses {
				must(t, fs.Remove(fileOf(fs, logDir, 0.5)))
			}
			for range 2 { // the second start finds the new index
				s = open(t, w.asNode(fs))
				w.equal("in doubt", !trusted(s), c.loses)
				w.equal("the head is where it was", s.Head() == head, !c.loses)
				fs = fs.Crash(nil)
			}
		})
	}
}

// The power is cut before every operation in turn, and leaves any part of what was not flushed.
func TestAPowerCutLosesNothingAndIsNoDamage(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, order := open(t, w.asNode(fs)), w.deliveries(w.grow(150))
	trust(t, s)
	cuts := make(chan *disktest.FS, 400)
	var seed atomic.Uint64
	fs.SetHook(func(op disktest.Op) error {
		if op.Mutates() {
			select {
			case cuts <- fs.Crash(rand.New(rand.NewPCG(seed.Add(1), 0))):
			default:
			}
		}
		return nil
	})
	for i, batch := range slices.Collect(slices.Chunk(order, 8)) {
		ingest(t, s, batch...)
		if i%3 == 0 {
			must(t, errors.Join(s.Sync(), s.compactPool(t.Context())))
		}
	}
	must(t, s.Close())
	close(cuts)
	for cut := range cuts {
		report, err := Verify(t.Context(), w.asNode(cut), nil)
		w.equal("what Verify finds", []any{report.Problems, err}, []any{[]string(nil), nil})
		s := open(t, w.asNode(cut))
		w.equal("trusted", trusted(s), true)
		must(t, s.Close())
	}
}

func TestTheSweepOutlastsAnErrorAndCoversThePool(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.open(fs)
	ingest(t, s, w.observe(0, "held"), w.relay(1, w.observe(0, "absent")))
	must(t, s.checkpoints.take())
	var failed atomic.Bool
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Open && strings.HasSuffix(op.Path, indexDir+"/manifest") && failed.CompareAndSwap(false, true) {
			return syscall.EMFILE
		}
		return nil
	})
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { s.scrubEvery(ctx, 0, time.Millisecond); close(ended) }()
	defer func() { stop(); <-ended }()
	eventually(t, failed.Load)
	must(t, flipLastBit(fs, fileOf(fs, pendingDir, 1)))
	eventually(t, func() bool { return s.Err() != nil })
}
