package query

import (
	"sync"
	"sync/atomic"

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
		if window = window<<8 | uint64(c); i >= 2 {
			fn(uint32(window & (1<<24 - 1) * scatter >> (64 - filterBitsLog)))
		}
		if i >= 4 {
			fn(uint32(window & (1<<40 - 1) * scatter >> (64 - filterBitsLog)))
		}
	}
}

func filterOf(texts tally.TextBlock) *filter {
	f := new(filter)
	for _, subject := range texts.All {
		eachProbe(subject, func(probe uint32) { f[probe/64%uint32(len(f))] |= 1 << (probe % 64) })
	}
	return f
}

// mayHold is true of a filter that has not been made.
func (f *filter) mayHold(probes []uint32) bool {
	for i := 0; f != nil && i < len(probes); i++ {
		if f[probes[i]/64]&(1<<(probes[i]%64)) == 0 {
			return false
		}
	}
	return true
}

// filters keeps the filters of the newest blocks that have been searched. A node that is never searched has none.
type filters struct {
	mu    sync.Mutex
	pages map[uint64]*[filtersInPage]atomic.Pointer[filter]
}

const (
	filtersInPage = 256
	mostFilters   = 128 << 20 / (filterBits / 8)
)

// of returns the places for the filters of a range of blocks, given the range of all
// blocks. A block that is too old has none, and nor has the last, which still grows.
func (c *filters) of(start, end, oldest, newest uint64) []*atomic.Pointer[filter] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pages == nil {
		c.pages = map[uint64]*[filtersInPage]atomic.Pointer[filter]{}
	}
	oldest = max(oldest, newest-min(newest, mostFilters))
	for page := range c.pages {
		if page < oldest/filtersInPage {
			delete(c.pages, page)
		}
	}
	places := make([]*atomic.Pointer[filter], end-start)
	for block := max(start, oldest); block < min(end, newest-1); block++ {
		page := c.pages[block/filtersInPage]
		if page == nil {
			page = new([filtersInPage]atomic.Pointer[filter])
			c.pages[block/filtersInPage] = page
		}
		places[block-start] = &page[block%filtersInPage]
	}
	return places
}
