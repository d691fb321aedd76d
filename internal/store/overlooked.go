package store

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
)

// A part of the pool's log is overlooked if the disk refused it at a drop. Its records may be of claims that were accepted, and then dropped.

// noteOverlooked comes before each drop. Its error is passed over, since a full disk needs the drop.
func (s *Store) noteOverlooked() {
	if spans := pairsOf(s.pool.Unread()); !slices.Equal(spans, s.manifest.Record().Overlooked) {
		_ = s.manifest.Update(func(r *manifest.Record) { r.Overlooked = spans })
	}
}

// mayBeDropped reports whether a record of the pool's log is overlooked, and of a kind that expires.
func (s *Store) mayBeDropped(at blocklog.Position, c *claim.Claim) bool {
	covers := func(span [2]uint64) bool { return span[0] <= uint64(at) && uint64(at) < span[1] }
	return c.Kind != claim.Retract && slices.ContainsFunc(s.manifest.Record().Overlooked, covers)
}

func pairsOf(spans []blocklog.Span) (pairs [][2]uint64) {
	for _, span := range spans {
		pairs = append(pairs, [2]uint64{uint64(span.From), uint64(span.To)})
	}
	return pairs
}
