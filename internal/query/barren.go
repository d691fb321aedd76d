package query

import (
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/query/search"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// Two words may each be in every block of the catalogue, and together in no subject. No filter helps such a search, and a list
// starts it again for each page and each zone. So readers remember the blocks in which it found nothing, and read each once.

// barren is those of the last few searches.
type barren struct {
	mu     sync.Mutex
	blocks cache.Map[searchAt, *seqset.Set]
}

// searchAt has the claims that had been dropped, since a block loses its dead findings.
type searchAt struct {
	words   string
	dropped uint64
}

const (
	mostSearches = 16
	// A search that has read fewer blocks in vain is not worth the place of another.
	leastBarren = 16
)

// search returns the matches in some blocks. It uses their memory.
func (b *barren) search(v *View, s *search.Words, blocks []tally.Shelved) ([]uint64, error) {
	key := searchAt{s.String(), v.Dropped}
	b.mu.Lock()
	if known := b.blocks[key]; known != nil {
		blocks = slices.DeleteFunc(blocks, func(s tally.Shelved) bool { return known.Contains(s.Block) })
	}
	b.mu.Unlock()
	found, inVain, err := s.InBlocks(v.Index, blocks)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.blocks[key] == nil && len(inVain) >= leastBarren {
		b.blocks.Put(key, new(seqset.Set), mostSearches)
	}
	for i := 0; i < len(inVain) && b.blocks[key] != nil; i++ {
		b.blocks[key].Add(inVain[i])
	}
	return found, err
}
