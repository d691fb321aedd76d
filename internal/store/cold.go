package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/store/tally"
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

	// While it is cold: the pieces that are being looked up, and since when there have been some.
	mu      sync.Mutex
	looking int
	since   time.Time
}

func (c *coldness) cold() bool { return c.score.Load() > 0 }

// look counts a piece as being looked up, or with -1 no longer.
func (c *coldness) look(pieces int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.looking == 0 {
		c.since = time.Now()
	}
	c.looking += pieces
}

// DiskWait reports whether ingest has lately had to read the disk and, if it is doing so now, for how long it has been.
func (s *Store) DiskWait() (cold bool, wait time.Duration) {
	c := &s.checker.coldness
	if !c.cold() {
		return false, 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.looking > 0 {
		wait = time.Since(c.since)
	}
	return true, wait
}

// DiskWaits is disk.Waits.
func (*Store) DiskWaits() int64 { return disk.Waits() }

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

// warm reads the index of the newest claims, which most new ones cite, and takes a large store to be cold until it shows otherwise.
// It comes before all other work: else a node with an empty cache fetches that a page at a time, and its few large reads queue behind the rest.
func (s *Store) warm() {
	const newest, longest = 1_000_000, 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), longest)
	defer cancel()
	_ = s.Read(func(p tally.Pinned) error { // it fails only if the store is out of service
		if held := p.Ledger.Held(); held >= leastCold {
			s.checker.coldness.score.Store(slowPiece)
			p.Index.Warm(ctx, newest/float64(held))
		}
		return nil
	})
}
