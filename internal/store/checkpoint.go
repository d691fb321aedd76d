package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// indexVersion changes with the layout of the ledger, the range tree or the head. Another version is rebuilt.
const indexVersion = 6

// head is where the index stands. It is committed with the index, before the tally's own meta.
type head struct {
	Version, TallyVersion uint8
	ledger.Extent
	Folded     uint64 // the claims in the stored range tree
	Generation uint64 // the seq at which the last one ended
	LogSerial  uint64 // of the last drop from the log
}

func parseHead(meta []byte) (h head, rest []byte, err error) {
	n, err := binary.Decode(meta, binary.BigEndian, &h)
	if err != nil || h.Version != indexVersion || h.TallyVersion != tally.Version {
		return h, nil, index.ErrOtherFormat
	}
	return h, meta[n:], nil
}

// freeze starts a commit of all that is indexed, with a range tree that may lag behind.
func (w *writer) freeze(tree folded, logSerial uint64) (commit func() error, err error) {
	table, tip := w.db.Table(rangesTable.Name), w.ledger.Tip()
	for key, node := range tree.nodes {
		table.Put([]byte(key), node)
	}
	w.endGeneration()
	meta, err := binary.Append(nil, binary.BigEndian, head{indexVersion, tally.Version, tip.Extent, tree.claims, w.generation, logSerial})
	w.ledger.KeepBriefs(tree.claims)
	w.unflushed.Store(0)
	w.uncovered.Store(0)
	return w.db.Freeze(append(meta, w.tally.Meta()...)), err
}

// The index is committed when its writes take so much memory, or when so much log
// would have to be replayed after a crash. Larger commits are merged less often and keep
// more claims in memory, so they grow with the square root of the store, less what the pool has taken.
const (
	leastCheckpointBytes, leastUpToClaims = 4 << 20, 128_000
	mostCheckpointBytes                   = 64 << 20
	mostUncoveredLog                      = 256 << 20

	// Ingest waits for a checkpoint that is this many times overdue.
	overdue = 2
	// A collection takes one this early. It fills one table after another, and each keeps room for as much again.
	whileCollecting = 0.25
)

// checkpoints commits the index, each time after the log that it covers.
type checkpoints struct {
	writer *writer
	ranges *ranges
	pool   *pool.Pool
	health *health
	sync   func() error
	widen  func()
	bytes  int // of memory between checkpoints, or 0 for the default

	mu       sync.Mutex // held for a checkpoint
	unlogged *Doomed    // a Drop that the log has yet to hear of
	proposed *uint64    // its serial, once the log has it ready
	wanted   chan struct{}
	failed   atomic.Bool // the last one
	// jitter is a percentage to add to their size. Nodes take the same claims, and would else all flush at once.
	jitter int64
}

// due reports whether that many checkpoints' worth has gathered.
func (c *checkpoints) due(times float64) bool {
	limit := int64(c.bytes)
	if limit == 0 {
		grown := leastCheckpointBytes * math.Sqrt(float64(c.writer.published().ledger.Held())/leastUpToClaims)
		limit = max(min(int64(grown), mostCheckpointBytes)-c.pool.Size().Memory, leastCheckpointBytes)
		limit += limit * c.jitter / 100
	}
	limit = max(int64(times*float64(limit)), min(limit, leastCheckpointBytes))
	return c.writer.unflushed.Load() >= limit || float64(c.writer.uncovered.Load()) >= times*mostUncoveredLog
}

// takeIfDue takes a checkpoint if that many are due, and the disk is thought to take it.
func (c *checkpoints) takeIfDue(times float64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reason := c.health.unwritable.Load(); reason != nil {
		return *reason
	} else if !c.due(times) {
		return nil
	}
	return c.takeLocked()
}

func (c *checkpoints) take() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.takeLocked()
}

// whileIdle runs fn with neither a checkpoint nor a turn of the writer under way.
func (c *checkpoints) whileIdle(fn func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writer.betweenTurns(func(*writer) { fn() })
}

func (c *checkpoints) takeLocked() error {
	c.widen()
	var commit func() error
	var tree folded
	serial, err := c.proposeDrop()
	if err == nil {
		tree, err = c.ranges.refresh()
	}
	if err == nil {
		err = c.writer.turn(func(w *writer) (err error) { commit, err = w.freeze(tree, serial); return err })
	}
	if err == nil {
		c.ranges.stored(tree)
		err = c.sync()
	}
	if err == nil {
		err = c.health.judgeWrite(commit())
	}
	if err == nil {
		err = c.logDrop()
	}
	if c.failed.Store(err != nil); err != nil && !errors.Is(err, ErrUnwritable) {
		return c.health.fail(err)
	}
	return err
}

// makeRoom keeps the index's memory bounded when checkpoints lag or fail.
func (c *checkpoints) makeRoom() error {
	if reason := c.health.unwritable.Load(); reason != nil {
		return cmp.Or(c.health.err(), *reason)
	} else if !c.due(overdue) {
		return nil
	}
	return c.takeIfDue(overdue)
}
