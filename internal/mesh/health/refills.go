package health

import (
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// An export names the refilled nodes among those that it counts as connected. So word of a refill travels with the watermarks
// that follow it. Pulls bring those too, and may be ahead of the trees, so they carry such a report while it is news.
const refillIsNews = 2 * coverage.Lifetime

func (t *Table) refilledAt() uint64 {
	if t.config.RefilledAt == nil {
		return 0
	}
	return t.config.RefilledAt()
}

// tellRefills returns those reports, or nil.
func (t *Table) tellRefills() *wire.Health {
	maps.DeleteFunc(t.refills, func(_ uint64, heard time.Duration) bool { return t.links.Now() > heard+refillIsNews })
	if len(t.refills) == 0 {
		return nil
	}
	told := new(wire.Health)
	for _, key := range slices.Sorted(maps.Keys(t.refills)) {
		told.Reports = append(told.Reports, t.reports[key].Report)
	}
	return told
}
