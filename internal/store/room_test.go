package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// pooled returns a store whose pool has files of 64 KiB, with claims of 1 KB by the origin that by gives for each.
func (w *world) pooled(fs *disktest.FS, claims int, by func(i int) int) *Store {
	s, absent := open(w.t, Options{FS: fs, Dir: "data", Signers: w, segmentSize: 64 << 10}), w.observe(0, "absent")
	for i := range claims {
		ingest(w.t, s, w.derive(by(i), fmt.Sprint(i, strings.Repeat("x", 900)), absent))
	}
	must(w.t, s.Sync())
	return s
}

func TestThePoolIsCompactedInLittleRoom(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s := w.pooled(fs, 600, func(int) int { return 0 })
	fs.SetCapacity(fs.Used() + 100<<10)
	must(t, s.compactPool(t.Context()))
	w.equal("pending after a power cut", w.open(fs.Crash(nil)).Stats().Pending, uint64(600))
}

func TestTriesOnAFullDiskLeaveNoFiles(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s := w.pooled(fs, 100, func(int) int { return 0 })
	before := len(fs.Files("data/" + pendingDir))
	fs.SetHook(func(op disktest.Op) error { // as when the free room that the system reports cannot be had
		if op.Kind == disktest.Write {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 10 {
		w.equal("a try", s.compactPool(t.Context()), ErrFull)
	}
	if files := len(fs.Files("data/" + pendingDir)); files > before+1 {
		t.Errorf("the pool has %d files, and had %d", files, before)
	}
}

func TestAPurgeOnAFullDiskIsWholeOrChangesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		by      func(i int) int
		err     error
		pending uint64
	}{
		"some files are all the agent's": {func(i int) int { return min(i/100, 1) }, nil, 100},
		"none is":                        {func(i int) int { return i % 2 }, ErrFull, 600},
	} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 2), disktest.New()
			s := w.pooled(fs, 600, c.by)
			fs.SetCapacity(fs.Used())
			_, err := s.PurgePending(w.enrolments[1].Origin)
			w.equal("the error, and what is pending then and after a power cut",
				[]any{err, s.Stats().Pending, w.open(fs.Crash(nil)).Stats().Pending}, []any{c.err, c.pending, c.pending})
		})
	}
}

// The replay is held near the log's end until the index has been committed.
func TestARebuildCommitsAgainOnceThereIsRoom(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w, segmentSize: 64 << 10, checkpointBytes: 16 << 10}
	s := open(t, o)
	for range 20 {
		ingest(t, s, w.loners(500, 1)...)
	}
	must(t, errors.Join(s.Close(), removeIndex(o)))
	files, committed := fs.Files("data/"+logDir), make(chan struct{})
	commit := sync.OnceFunc(func() { close(committed) })
	var refused, late atomic.Bool
	var reads atomic.Int32
	fs.SetHook(func(op disktest.Op) error {
		switch inIndex := strings.Contains(op.Path, indexDir); {
		case inIndex && op.Kind == disktest.Write && refused.CompareAndSwap(false, true):
			return syscall.ENOSPC
		case inIndex && op.Kind == disktest.Rename:
			commit()
		case op.Kind == disktest.Read && op.Path == files[len(files)-2] && reads.Add(1) == 4: // the first three are of its header and trailer
			select {
			case <-committed:
			case <-time.After(time.Minute):
				late.Store(true)
			}
		}
		return nil
	})
	w.equal("claims, and whether the replay had no commit", []any{open(t, o).Stats().Claims, late.Load()}, []any{uint64(10_000), false})
}

// Room comes back only once the store has been turned down three times, which a replay that did not wait would not see.
func TestARebuildWaitsForRoomBeforeItOutgrowsItsMemory(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w, checkpointBytes: 16 << 10, mostUncommitted: 1000}
	s := open(t, o)
	claims := (s.Depth() + 3) * admitBlocks
	ingest(t, s, w.loners(claims, 1)...)
	must(t, errors.Join(s.Close(), removeIndex(o)))
	var probes atomic.Int32
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind != disktest.Write || strings.Contains(op.Path, logDir) {
			return nil
		} else if strings.HasSuffix(op.Path, probeName) {
			probes.Add(1)
		}
		if probes.Load() <= 3 {
			return syscall.ENOSPC
		}
		return nil
	})
	s = open(t, o)
	w.equal("claims, and whether it waited", []any{s.Stats().Claims, probes.Load() > 3}, []any{uint64(claims), true})
}
