package store

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// tightStore has some free bytes beside its reserve.
func (w *world) tightStore(fs *disktest.FS, free int64) *Store {
	s := open(w.t, Options{FS: fs, Dir: "data", Signers: w})
	ingest(w.t, s, w.loners(3000, 500)...)
	must(w.t, errors.Join(s.Sync(), s.resumeWrites(), s.checkpoints.take()))
	fs.SetCapacity(fs.Used() + free)
	return s
}

func TestAFullDiskIsStillFullAfterARestart(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	w.tightStore(fs, 256<<10).DiskFilled(syscall.ENOSPC)
	w.equal("the disk", open(t, Options{FS: fs.Kill(), Dir: "data", Signers: w}).Unwritable(), ErrFull)
}

func TestPublishesAreRefusedBeforePeersClaims(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := w.tightStore(fs, 8<<20)
	publish := func() error {
		_, err := s.Ingest(blocksOf(w.loners(10, 8000)...), IngestOptions{SignedHere: true})
		return err
	}
	var err error
	for err == nil {
		err = publish()
	}
	w.equal("the refusal, Full and Unwritable", []any{err, s.Full(), s.Unwritable()}, []any{ErrFull, true, nil})
	ingest(t, s, w.loners(200, 8000)...)
	must(t, s.Sync())
	fs.SetCapacity(1 << 40)
	w.equal("with room, a publish and Full", []any{publish(), s.Full()}, []any{nil, false})
}

func TestAStoreThatTakesNoClaimsIsFullOnlyWithNoRoomAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s := w.tightStore(fs, 1<<30)
		fullWith := func(free int64) bool {
			time.Sleep(2 * time.Second)
			fs.SetCapacity(fs.Used() + free)
			time.Sleep(2 * time.Second)
			return s.Full()
		}
		w.equal("with a little room, none, and much", []bool{fullWith(1 << 20), fullWith(0), fullWith(1 << 30)}, []bool{false, true, false})
		fullWith(1 << 20)
		ingest(t, s, w.loners(1, 10)...)
		w.equal("with a little, after a peer's claim", fullWith(1<<20), true)
	})
}

func TestAStoreIsFullAfterARestartOnlyIfItWasBefore(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := w.tightStore(fs, 3<<20)
	fullAfterRestart := func() bool {
		must(t, s.Close())
		s = open(t, Options{FS: fs, Dir: "data", Signers: w})
		return s.Full()
	}
	publish := func() error {
		_, err := s.Ingest(blocksOf(w.loners(1, 10)...), IngestOptions{SignedHere: true})
		return err
	}
	w.equal("Full, having refused nothing", fullAfterRestart(), false)
	w.equal("a publish, and Full twice", []any{publish(), fullAfterRestart(), fullAfterRestart()}, []any{ErrFull, true, true})
	fs.SetCapacity(1 << 40)
	w.equal("Full, with room", fullAfterRestart(), false)
	fs.SetCapacity(fs.Used() + 3<<20)
	w.equal("Full, having refused nothing since", fullAfterRestart(), false)
}

// The subjects are long, so that the index outgrows the log.
func TestAStoreThatRefusesPublishesHasRoomForItsIndexAndItsPeersBatches(t *testing.T) {
	for _, mib := range []int64{24, 32, 40} {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s := w.tightStore(fs, mib<<20)
		take := func(o IngestOptions) error {
			batch := w.loners(0, 0)
			for range 1000 {
				subject := make([]byte, 300)
				_, _ = rand.Read(subject) // it never fails
				batch = append(batch, w.observe(0, hex.EncodeToString(subject)))
			}
			_, err := s.Ingest(blocksOf(batch...), o)
			return err
		}
		var err error
		for err == nil {
			err = take(IngestOptions{SignedHere: true})
		}
		w.equal("the refusal", err, ErrFull)
		must(t, errors.Join(take(IngestOptions{}), take(IngestOptions{}), s.checkpoints.take(), s.db.AwaitMerges(t.Context()), s.Unwritable()))
	}
}
