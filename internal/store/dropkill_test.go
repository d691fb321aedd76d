package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// The store is killed before each write of a drop in turn, and then loses its index, as in an upgrade.
// On a full disk, the log takes the drop first.
func TestAKillDuringADropIsNoLossAfterARebuild(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint("full ", full), func(t *testing.T) {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s := open(t, w.asNode(fs))
			var sweeps []Sweep
			for range 3 {
				ingest(t, s, w.loners(40, 200)...)
				sweeps = append(sweeps, sweepTo(w.now(), 2))
			}
			collect(t, s, sweeps[0])
			ingest(t, s, w.loners(5, 200)...)
			trust(t, s)
			if full {
				fs.SetCapacity(fs.Used())
			}

			kills := make(chan *disktest.FS, 1000)
			fs.SetHook(func(op disktest.Op) error {
				if op.Mutates() {
					kills <- fs.Kill()
				}
				return nil
			})
			_ = Collect(t.Context(), s, sweeps[1]) // it may tell of the full disk
			_ = s.Reclaim(t.Context())
			fs.SetHook(nil)
			w.equal("some are dropped", s.Stats().Claims < 50, true)
			must(t, s.Close())
			close(kills)
			for killed := range kills {
				must(t, disk.RemoveAll(killed, "data/"+indexDir))
				for range 2 { // the second start finds the new index
					s = open(t, w.asNode(killed))
					w.equal("trusted, and lost", []bool{trusted(s), s.Lost()}, []bool{true, false})
					must(t, s.Close())
				}
			}
		})
	}
}
