package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestALostClaimCountsUntilItAndItsDescendantsAreBack(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, root := w.damagedRoot(w.withReceipt)
	var s *Store
	for range 2 {
		s = open(t, w.withReceipt(fs))
		_, err := s.Ingest(blocksOf(w.loners(60, 10)...), IngestOptions{SignedHere: true})
		must(t, errors.Join(err, s.Sync()))
		s.DoubtRecorded()
		w.equal("lost, whatever is published", s.Lost(), uint64(51))
		fs = fs.Crash(nil)
	}
	s = open(t, w.withReceipt(fs))
	ingest(t, s, root)
	for changed := s.Changed(); s.Stats().Claims < 171; changed = s.Changed() {
		<-changed
	}
	must(t, s.Close())
	w.equal("lost, once the root is back", open(t, w.withReceipt(fs)).Lost(), uint64(0))
}

func TestNewerClaimsDoNotMakeUpForLostOnes(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, lost := open(t, w.withReceipt(fs)), w.loners(20, 10)
	ingest(t, s, lost...)
	must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data")))
	for range 2 {
		s = open(t, w.withReceipt(fs))
		s.Refilled(w.now(), false)
		w.elapsed += 100
		ingest(t, s, w.loners(30, 10)...)
		w.equal("lost, whatever the peers publish", s.Lost(), uint64(20))
		s.DoubtRecorded()
		must(t, s.Close())
	}
	s = open(t, w.withReceipt(fs))
	ingest(t, s, lost[:19]...)
	w.equal("lost, once all but one are back", s.Lost(), uint64(1))
	s.Refilled(w.now(), true)
	must(t, s.Close())
	w.equal("lost, once the lab has dropped claims", open(t, w.withReceipt(fs)).Lost(), uint64(0))
}

// damagedRoot returns the disk of a store whose one observation is damaged, and whose index has gone. 50 claims derive from that.
func (w *world) damagedRoot(options func(disk.FS) Options) (*disktest.FS, *made) {
	fs, root := disktest.New(), w.observe(0, "root")
	s := open(w.t, options(fs))
	ingest(w.t, s, root)
	rootEnd := s.Stats().LogBytes
	for _, subject := range numbered("derived", 50) {
		ingest(w.t, s, w.derive(1, subject, root))
	}
	must(w.t, errors.Join(s.Sync(), s.Close()))
	must(w.t, errors.Join(fs.FlipBit(fileOf(fs, logDir, 0), 8*rootEnd-1), disk.RemoveAll(fs, "data/"+indexDir)))
	return fs, root
}

func TestDamageIsALossWithNoReceiptToo(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, _ := w.damagedRoot(w.options)
	w.equal("lost", open(t, w.withReceipt(fs)).Lost(), uint64(51))
}

func TestClaimsThatArePurgedBehindDamageComeBack(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		fs, root := w.damagedRoot(w.withReceipt)
		o := w.withReceipt(fs)
		o.AcceptLoss = accepted
		must(t, open(t, o).Close())
		s := open(t, w.withReceipt(fs))
		purged, err := s.PurgePending("")
		must(t, errors.Join(err, s.Close()))
		s = open(t, w.withReceipt(fs))
		w.equal("purged, and known to be left out", []any{purged, s.LeftOut() > 0}, []any{50, true})
		ingest(t, s, root)
		must(t, s.TakeLeftOut(t.Context(), 0))
		w.equal("held, left out and lost", []uint64{s.Stats().Claims, s.LeftOut(), s.Lost()}, []uint64{51, 0, 0})
	}
}

func TestLostClaimsThatAreDatedAheadCountOnceTheLatestIsBack(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, past := open(t, w.withReceipt(fs)), w.loners(20, 10)
	caughtUp := w.now()
	w.elapsed += 100
	ahead := w.loners(3, 10)
	ingest(t, s, past...)
	_, err := s.Ingest(blocksOf(ahead...), IngestOptions{SignedHere: true})
	must(t, errors.Join(err, s.Close(), disk.RemoveAll(fs, "data")))

	s = open(t, w.withReceipt(fs))
	s.Refilled(caughtUp+1, false)
	w.elapsed += 100
	ingest(t, s, w.loners(30, 10)...)
	ingest(t, s, ahead[:2]...)
	w.equal("lost, while they may be new ones", s.Lost(), uint64(23))
	ingest(t, s, past[2:]...)
	s.DoubtRecorded()
	must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data/"+indexDir)))

	s = open(t, w.withReceipt(fs))
	ingest(t, s, ahead[2])
	w.equal("lost, once the latest is back", s.Lost(), uint64(2))
	ingest(t, s, past[:2]...)
	w.equal("lost, once all are back", s.Lost(), uint64(0))
}

// A kill comes between the log's write and the receipt's, and a power cut may take the receipt back by a second.
func TestLostClaimsThatReachedTheLogAndNotTheReceiptAreBack(t *testing.T) {
	for _, noted := range []int{0, 5} {
		w, fs := newWorld(t, 1, 4), disktest.New()
		s, lost := open(t, w.withReceipt(fs)), w.loners(20, 10)
		ingest(t, s, lost...)
		must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data")))
		s = open(t, w.withReceipt(fs))
		ingest(t, s, lost[:noted]...)
		_, err := s.Ingest(blocksOf(w.loners(7, 10)...), IngestOptions{SignedHere: true})
		earlier, readErr := disk.ReadFile(fs, "receipt")
		ingest(t, s, lost[noted:17]...)
		must(t, errors.Join(err, readErr, s.Close()))
		file, err := fs.OpenFile("receipt", false)
		must(t, err)
		_, err = file.WriteAt(earlier, 0)
		must(t, errors.Join(err, file.Close()))
		for range 2 {
			s = open(t, w.withReceipt(fs))
			w.equal("lost", s.Lost(), uint64(3))
			must(t, s.Close())
		}
	}
}

func TestOneClaimThatIsDatedAheadLetsNoNewOnesMakeUpForTheRest(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, past := open(t, w.withReceipt(fs)), w.loners(20, 10)
	caughtUp := w.now()
	w.elapsed += 100
	fresh := w.loners(60, 10)
	w.elapsed += 100
	ahead := w.loners(3, 10)
	ingest(t, s, append(ahead[:3:3], past...)...)
	must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data")))

	s = open(t, w.withReceipt(fs))
	s.Refilled(caughtUp+1, false)
	ingest(t, s, fresh[:30]...)
	ingest(t, s, ahead[2])
	ingest(t, s, fresh[30:]...)
	w.equal("lost, after a retry of the latest", s.Lost(), uint64(22))
	s.DoubtRecorded()
	must(t, s.Close())

	s = open(t, w.withReceipt(fs))
	ingest(t, s, append(ahead[:2:2], past...)...)
	w.equal("lost, after a restore", s.Lost(), uint64(0))
}
