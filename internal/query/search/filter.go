package search

import (
	"maps"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/store/tally"
)

// filter says which runs of three and of five bytes a block of subjects may hold.
// Runs of three alone would not do: a few hundred subjects hold most runs of three digits.
type filter [filterBits / 64]uint64

const (
	filterBitsLog = 14
	filterBits    = 1 << filterBitsLog
)

// eachProbe calls fn with the bit of each run in a text. So a word's bits are among those of any text that holds it.
func eachProbe(text []byte, fn func(probe uint32)) {
	const scatter = 0x9e3779b97f4a7c15
	var window uint64
	for i, c := range text {
		window = window<<8 | uint64(c)
		if i >= 2 {
			fn(uint32(window & (1<<24 - 1) * scatter >> (64 - filterBitsLog)))
		}
		if i >= 4 {
			fn(uint32(window & (1<<40 - 1) * scatter >> (64 - filterBitsLog)))
		}
	}
}

func filterOf(b tally.Block) *filter {
	f := new(filter)
	for l := range b.All {
		eachProbe(l.Subject(), func(probe uint32) { f[probe/64%uint32(len(f))] |= 1 << (probe % 64) })
	}
	return f
}

func (f *filter) mayHold(probes []uint32) bool {
	return !slices.ContainsFunc(probes, func(probe uint32) bool { return f[probe/64]&(1<<(probe%64)) == 0 })
}

// Filters keeps the filters of the newest blocks that have been searched. A node that is never searched has none.
type Filters struct {
	mu    sync.RWMutex
	kept  map[uint64]*filter
	floor uint64 // below which there is no room for any
}

const mostFilters = 128 << 20 / (filterBits / 8)

// passed is a block that must be read.
type passed struct {
	block      uint64
	unfiltered bool // it has no filter, and there is room for one
}

func (c *Filters) passing(blocks []uint64, probes []uint32) (wanted []passed) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, block := range blocks {
		if f := c.kept[block]; f == nil || f.mayHold(probes) {
			wanted = append(wanted, passed{block, f == nil && block >= c.floor})
		}
	}
	return wanted
}

func (c *Filters) keep(block uint64, f *filter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = map[uint64]*filter{}
	}
	c.kept[block] = f
	if len(c.kept) > mostFilters {
		c.floor = slices.Sorted(maps.Keys(c.kept))[mostFilters/16]
		maps.DeleteFunc(c.kept, func(block uint64, _ *filter) bool { return block < c.floor })
	}
}
