package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestLiveClaimsThatComeFastAreCommittedAfterAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 5)
		s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w, KeepPlain: func() bool { return true }})
		must(t, s.checkpoints.take())
		for batch := range slices.Chunk(w.loners(2500, 30_000), 100) { // a little over liveUncoveredLog
			ingest(t, s, batch...)
		}
		synctest.Wait()
		w.equal("committed within the gap", s.checkpoints.committed.Load(), uint64(0))
		time.Sleep(2 * leastCheckpointGap)
		synctest.Wait()
		w.equal("committed after it, with no further claim", s.checkpoints.committed.Load(), s.Head())
	})
}

// What waits for a commit counts against the disk's room at its size in memory, which is several times what it will take.
func TestFastClaimsDoNotPassForAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s := open(t, Options{FS: fs, Dir: "data", Signers: w, KeepPlain: func() bool { return true }})
		const room = 14 << 20
		fs.SetCapacity(room)
		must(t, s.checkpoints.take())
		for batch := range slices.Chunk(w.loners(30_000, 10), 200) {
			ingest(t, s, batch...)
			synctest.Wait()
			fs.SetCapacity(fs.Used() + room)
			if s.health.measureRoom() {
				t.Fatalf("a store of %d KiB is full with %d KiB free", fs.Used()>>10, room>>10)
			}
		}
	})
}
