package marking

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tallowreach.example/echomem/internal/counting"
)

// resolved has each finding's latest far resolve. A node that is away may hold witnesses that it closes, and will spare those.
type resolved map[uint64]counting.Claim

func byTime(order counting.Order) func(a, b counting.Claim) int {
	return func(a, b counting.Claim) int {
		if a.At == b.At {
			return order(&a, &b)
		}
		return cmp.Compare(a.At, b.At)
	}
}

func (r resolved) add(claims Claims, c *counting.Linked) (err error) {
	if last, known := r[c.Finding]; !known || byTime(claims.Order(&err))(last, c.Claim) < 0 {
		r[c.Finding] = c.Claim
	}
	return err
}

// keepResolved keeps the latest of them, once all have been added.
func (m *Marking) keepResolved(ctx context.Context, claims Claims, r resolved) (err error) {
	all := slices.SortedFunc(maps.Values(r), byTime(claims.Order(&err)))
	for i := max(0, len(all)-m.far.Resolved); i < len(all) && err == nil; i++ {
		err = m.Keep(claims, all[i].Seq)
	}
	if err != nil {
		return err
	}
	return m.finishWork(ctx, claims)
}
