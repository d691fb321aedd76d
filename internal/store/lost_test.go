package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestALostClaimCountsUntilItAndItsDescendantsAreBack(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, root := open(t, w.withReceipt(fs)), w.observe(0, "root")
	ingest(t, s, root)
	rootEnd := s.Stats().LogBytes
	for _, subject := range numbered("derived", 50) {
		ingest(t, s, w.derive(1, subject, root))
	}
	must(t, errors.Join(s.Sync(), s.Close()))
	must(t, errors.Join(fs.FlipBit(fileOf(fs, logDir, 0), 8*rootEnd-1), disk.RemoveAll(fs, "data/"+indexDir)))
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
		o := w.withReceipt(fs)
		o.Ceiling = w.now()
		s = open(t, o)
		w.elapsed += 100
		ingest(t, s, w.loners(30, 10)...)
		w.equal("lost, whatever the peers publish", s.Lost(), uint64(20))
		s.DoubtRecorded()
		must(t, s.Close())
	}
	s = open(t, w.withReceipt(fs))
	ingest(t, s, lost[:19]...)
	w.equal("lost, once all but one are back", s.Lost(), uint64(1))
}
