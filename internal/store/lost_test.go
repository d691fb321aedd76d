package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
)

func TestALossLastsUntilItIsCleared(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, _ := w.damagedRoot(w.asNode)
	for _, signedHere := range []bool{true, false} {
		s := open(t, w.asNode(fs))
		_, err := s.Ingest(blocksOf(w.loners(60, 10)...), IngestOptions{SignedHere: signedHere})
		must(t, errors.Join(err, s.Sync()))
		trust(t, s)
		w.equal("lost, whatever comes", s.Lost(), true)
		fs = fs.Crash(nil)
	}
	s := open(t, w.asNode(fs))
	w.equal("lost, after a power cut", s.Lost(), true)
	setLost(t, s, false)
	w.equal("lost, once that is cleared", open(t, w.asNode(fs.Crash(nil))).Lost(), false)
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

func TestDamageIsALossWithNoOuterManifestToo(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, _ := w.damagedRoot(w.options)
	w.equal("lost", open(t, w.asNode(fs)).Lost(), true)
}

func TestClaimsThatArePurgedBehindDamageComeBack(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		fs, root := w.damagedRoot(w.asNode)
		s := open(t, w.asNode(fs))
		setLost(t, s, !accepted)
		must(t, s.Close())
		s = open(t, w.asNode(fs))
		purged, err := s.PurgePending("")
		must(t, errors.Join(err, s.Close()))
		s = open(t, w.asNode(fs))
		w.equal("purged, and known to be left out", []any{purged, s.LeftOut() > 0}, []any{50, true})
		ingest(t, s, root)
		must(t, s.TakeLeftOut(t.Context(), 0))
		w.equal("held and left out", []uint64{s.Stats().Claims, s.LeftOut()}, []uint64{51, 0})
	}
}

func TestWhatWasLeftOutComesBackAfterTheHorizonHasPassedIt(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, root := w.damagedRoot(w.asNode)
	s := open(t, w.asNode(fs))
	_, err := s.PurgePending("")
	must(t, errors.Join(err, s.TakeLeftOut(t.Context(), w.now())))
	s = open(t, w.asNode(fs.Crash(nil)))
	w.equal("waited for", s.LeftOut(), uint64(0))
	ingest(t, s, root)
	s.ExpireStranded(t.Context())
	w.equal("looked for, once the ancestor has come", s.LeftOut() > 0, true)
	must(t, s.TakeLeftOut(t.Context(), w.now()))
	w.equal("held and left out", []uint64{s.Stats().Claims, s.LeftOut()}, []uint64{51, 0})
}

func TestDamageThatAnInterruptedRebuildHasPassedIsALoss(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.open(fs)
	ingest(t, s, w.observe(0, "damaged"))
	end := s.Stats().LogBytes
	ingest(t, s, w.observe(0, "sound"))
	must(t, s.Close())
	must(t, errors.Join(fs.FlipBit(fileOf(fs, logDir, 0), 8*end-1), disk.RemoveAll(fs, "data/"+indexDir), fs.Remove("data/"+manifest.Name)))
	s, err := recoverStore(w.asNode(fs), func(string) {})
	must(t, err)
	must(t, s.checkpoints.take())
	killed := fs.Kill()
	must(t, s.closeFiles())
	w.equal("lost", open(t, w.asNode(killed)).Lost(), true)
}
