package marking

import (
	"context"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// KeepWitnesses keeps the sightings of some findings, however low their counts, unless they are far. Relays still go.
// It follows Start, with the same snapshot: a claim that comes later is not doomed.
func (m *Marking) KeepWitnesses(ctx context.Context, claims Claims, findings []uint64) error {
	var sightings []uint64
	for _, finding := range findings {
		err := each(ctx, func(fn func(*tally.Row) bool) error { return claims.EachInFinding(finding, 0, fn) }, func(c *tally.Row) error {
			if c.Role == counting.Own && m.Doomed.Contains(c.Seq) && !m.far.Claims.Contains(c.Seq) {
				sightings = append(sightings, c.Seq)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := m.keepAll(claims, sightings); err != nil {
		return err
	}
	return m.finishWork(ctx, claims)
}
