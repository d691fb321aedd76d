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
