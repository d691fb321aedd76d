package holds

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/coverage"
)

// A stretch also has the claims that a heal has brought meanwhile. Those were acknowledged after this node last covered theirs.

// Coverage is that of package coverage.
type Coverage interface {
	Counted(rank int) time.Duration
}

// watermarks returns those of the nodes that are away, as clocks.
func (t *Table) watermarks() *map[string]uint64 {
	clocks, now := map[string]uint64{}, t.now()
	for rank, n := range t.links.Roster().Nodes {
		if at := t.coverage.Counted(rank); at != 0 && !t.covers(rank) {
			clocks[n.Name] = uint64(max(1, now.Add(at-t.links.Now()).UnixMicro()))
		}
	}
	return &clocks
}

func (t *Table) covers(rank int) bool {
	return rank == t.links.Roster().Rank || t.links.Now() < t.coverage.Counted(rank)+coverage.Lifetime
}

// settledWatermarks leaves out the nodes that have stayed away, since only the restore can have brought claims of theirs.
func (t *Table) settledWatermarks(h *hold) *map[string]uint64 {
	if h.Watermarks == nil || h.Late { // whose span ends earlier still
		return nil
	}
	clocks := map[string]uint64{}
	for rank, n := range t.links.Roster().Nodes {
		if clock, known := (*h.Watermarks)[n.Name]; known && t.covers(rank) {
			clocks[n.Name] = min(h.Brings.Latest, max(h.Expired, clock))
		}
	}
	return &clocks
}
