package store

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// The power is cut before each write of an upgrade in turn. The earlier release kept no receipt.
func TestAnUpgradeThatIsCutShortStillFindsItsPlace(t *testing.T) {
	for name, damaged := range map[string]bool{"sound": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s, old, sweep := w.open(fs), w.loners(100, 200), sweepTo(w.now(), 2)
			ingest(t, s, old...)
			ingest(t, s, w.loners(100, 200)...)
			collect(t, s, sweep)
			for range 100 {
				ingest(t, s, w.loners(1, 200)...)
			}
			saved := s.Mark()
			must(t, s.Close())
			manifest := []byte("another format\n")
			manifest = binary.LittleEndian.AppendUint32(manifest, crc32.Checksum(manifest, crc32.MakeTable(crc32.Castagnoli)))
			must(t, disk.WriteAtomic(fs, filepath.Join("data", indexDir, "manifest"), manifest))
			if damaged {
				must(t, flipLastBit(fs, fileOf(fs, logDir, 0.9)))
			}
			holds := func(s *Store) bool { _, found := s.Renumbered(saved.Claims, uint64(saved.Stamp)); return found }

			cuts := make(chan *disktest.FS, 1000)
			fs.SetHook(func(op disktest.Op) error {
				if op.Mutates() && !strings.Contains(op.Path, "receipt") {
					cuts <- fs.Crash(nil)
				}
				return nil
			})
			must(t, open(t, w.withReceipt(fs)).Close())
			fs.SetHook(nil)
			cuts <- fs
			close(cuts)
			for cut := range cuts {
				s = open(t, w.withReceipt(cut))
				w.equal("the position is found", holds(s), !damaged)
				s.DoubtRecorded()
				must(t, s.Close())
			}
			w.equal("it is looked for once that has been noted", holds(open(t, w.withReceipt(fs))), false)
		})
	}
}
