package store

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
)

// A part of either log is overlooked if the disk refused it at a drop, which spared it. If that error passes, its young records are
// taken in. The old ones are not, since they may be of claims that were held elsewhere in the store, and have been dropped.

// noteOverlooked comes before each drop.
func (s *Store) noteOverlooked(inLog []blocklog.Span) error {
	log, pool := pairsOf(inLog), pairsOf(s.pool.Unread())
	if r := s.manifest.Record(); !slices.Equal(log, r.OverlookedLog) || !slices.Equal(pool, r.OverlookedPool) {
		return s.RememberIfRoom(func(r *manifest.Record) { r.OverlookedLog, r.OverlookedPool = log, pool })
	}
	return nil
}

// mayBeDropped reports whether a record is overlooked, and of a kind that expires.
func mayBeDropped(overlooked [][2]uint64, at blocklog.Position, c *claim.Claim) bool {
	covers := func(span [2]uint64) bool { return span[0] <= uint64(at) && uint64(at) < span[1] }
	return c.Kind != claim.Retract && slices.ContainsFunc(overlooked, covers)
}

// mayBeYoung reports whether a gap in the log is the disk's error, over claims that the horizon may not have passed.
// The order of the log cannot tell that, since a backlog lies after claims that are younger.
func (s *Store) mayBeYoung(g blocklog.Gap) bool {
	return g.Unread != nil && !s.hasLapsed(cmp.Or(s.Arrivals.Of(g.To).At(), s.openedAt()))
}

func pairsOf(spans []blocklog.Span) (pairs [][2]uint64) {
	for _, span := range spans {
		pairs = append(pairs, [2]uint64{uint64(span.From), uint64(span.To)})
	}
	return pairs
}
