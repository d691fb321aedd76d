package compact

import (
	"slices"
	"sort"

	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
)

// The ids of the claims that were dropped last stay in the index, so that the ledger knows one that comes back. There are at most
// half as many as the claims held, or leastRemembered, and they are of mostRecentDrops.
const leastRemembered, mostRecentDrops = 10_000, 16

// noteDrop needs busy.
func (c *Compactor) noteDrop(seqs *seqset.Set) {
	c.recent = slices.Insert(c.recent[:min(len(c.recent), mostRecentDrops-1)], 0, seqs)
}

// remembered returns a test of whether a dropped claim's id is to stay. Of a drop that does not fit, it takes the claims that
// were accepted last. It needs busy.
func (c *Compactor) remembered(tip *ledger.Tip) func(seq uint64) bool {
	room := max(leastRemembered, tip.Held()/2)
	// floorOf returns the lowest seq from which some claims fit, given how many of them lie below each seq.
	floorOf := func(below func(seq uint64) uint64) uint64 {
		all := below(tip.Whole)
		return uint64(sort.Search(int(tip.Whole), func(seq int) bool { return all-below(uint64(seq)) <= room }))
	}
	if len(c.recent) == 0 { // the store has just been opened, and does not know which drop took what
		floor := floorOf(func(seq uint64) uint64 { return seq - tip.HeldBefore(seq) })
		return func(seq uint64) bool { return seq >= floor }
	}
	var floors []uint64
	for _, drop := range c.recent {
		if room > 0 {
			floors = append(floors, floorOf(drop.Below))
			room -= min(room, drop.Len())
		}
	}
	c.recent = slices.Delete(c.recent, len(floors), len(c.recent))
	drops := slices.Clone(c.recent)
	return func(seq uint64) bool {
		i := slices.IndexFunc(drops, func(drop *seqset.Set) bool { return drop.Contains(seq) })
		return i >= 0 && seq >= floors[i]
	}
}
