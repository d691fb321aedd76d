package store

import (
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/disk"
)

const (
	// Lookups may be waiting for the disk if they take so long an id, in a store so large.
	coldLookup, leastCold = 10 * time.Microsecond, 2_000_000
	// So many pieces of this size then read at once.
	coldReaders, coldPieceBlocks = 16, 16
	// A slow piece makes up for so many quick ones, up to a limit.
	slowPiece, mostColdness = 16, 512
)

// coldness tells whether lookups find the index in the system's cache. While they do not, they
// are made side by side, and not through memory maps, where each wait would hold up a processor.
type coldness struct {
	score  atomic.Int64
	faults atomic.Int64 // the process's, at the last slow piece
}

func (c *coldness) cold() bool { return c.score.Load() > 0 }

// note takes the time that a piece's lookups took.
func (c *coldness) note(took time.Duration, ids int, held uint64) {
	if ids < coldPieceBlocks || held < leastCold {
		return
	}
	score := c.score.Load()
	if took < time.Duration(ids)*coldLookup {
		c.score.Store(max(score-1, 0))
		return
	}
	// A crowded machine is slow too, but fetches no pages.
	if faults := disk.MajorFaults(); faults-c.faults.Swap(faults) >= slowPiece || score > 0 {
		c.score.Store(min(score+slowPiece, mostColdness))
	}
}
