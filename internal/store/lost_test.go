package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestALossLastsUntilItIsCleared(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, _ := w.damagedRoot(w.withReceipt)
	for _, signedHere := range []bool{true, false} {
		s := open(t, w.withReceipt(fs))
		_, err := s.Ingest(blocksOf(w.loners(60, 10)...), IngestOptions{SignedHere: signedHere})
		must(t, errors.Join(err, s.Sync()))
		s.DoubtRecorded()
		w.equal("lost, whatever comes", s.Lost(), true)
		fs = fs.Crash(nil)
	}
	s := open(t, w.withReceipt(fs))
	w.equal("lost, after a power cut", s.Lost(), true)
	s.SetLost(false)
	w.equal("lost, once that is cleared", open(t, w.withReceipt(fs.Crash(nil))).Lost(), false)
}

// An earlier release counted the lost claims, in a longer receipt.
func TestACountOfLostClaimsIsALoss(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := open(t, w.withReceipt(fs))
	ingest(t, s, w.loners(5, 10)...)
	must(t, s.Close())
	r := s.receipts.read()
	r.Lost, r.Orphaned = 20, w.now()
	content := r.encode()
	content = append(content[:len(content)-crc32.Size], bytes.Repeat([]byte{1}, 33)...)
	must(t, disk.WriteAtomic(fs, "receipt", binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))))
	w.equal("lost", open(t, w.withReceipt(fs)).Lost(), true)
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
	w.equal("lost", open(t, w.withReceipt(fs)).Lost(), true)
}

func TestClaimsThatArePurgedBehindDamageComeBack(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		fs, root := w.damagedRoot(w.withReceipt)
		s := open(t, w.withReceipt(fs))
		s.SetLost(!accepted)
		must(t, s.Close())
		s = open(t, w.withReceipt(fs))
		purged, err := s.PurgePending("")
		must(t, errors.Join(err, s.Close()))
		s = open(t, w.withReceipt(fs))
		w.equal("purged, and known to be left out", []any{purged, s.LeftOut() > 0}, []any{50, true})
		ingest(t, s, root)
		must(t, s.TakeLeftOut(t.Context(), 0))
		w.equal("held and left out", []uint64{s.Stats().Claims, s.LeftOut()}, []uint64{51, 0})
	}
}
