package retention

import (
	"cmp"
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

const (
	day = 24 * time.Hour
	// Growth is measured over this much time before the horizon, or as much as the store has.
	growthSpan = 7 * day
)

// measureGrowth goes by the claims that have lately come to stay for good.
func (c *Collector) measureGrowth(ctx context.Context, v survey, bound identity.Bound, doomed *seqset.Set, f *Forecast) error {
	until := f.Horizon
	if bound.Total != 0 && !bound.Reach {
		until = f.Far
	}
	since, stay := until, new(seqset.Set)
	err := v.scan(ctx, until-min(until, uint64(growthSpan.Microseconds())), until, func(id []byte, seq uint64) {
		var first claim.ID
		copy(first[:], id)
		since = min(since, first.Clock())
		if !doomed.Contains(seq) {
			stay.Add(seq)
		}
	})
	if err == nil && bound.LevelsOff() {
		stay, err = v.retractionsWithAncestors(ctx, stay)
	}
	if err != nil || stay.Len() == 0 {
		return err
	}
	bytes, err := v.Ledger.LogBytes(stay)
	stats, days := c.store.Stats(), float64(until-since)/float64(day.Microseconds())
	withIndex := 1 + float64(stats.IndexBytes)/float64(max(1, stats.LogBytes))
	f.ClaimsPerDay, f.BytesPerDay = uint64(float64(stay.Len())/days), uint64(float64(bytes)*withIndex/days)
	f.Room = stats.DiskFree + uint64(float64(f.Bytes)*withIndex)
	return err
}

func (v survey) retractionsWithAncestors(ctx context.Context, among *seqset.Set) (*seqset.Set, error) {
	var stack []uint64
	err := v.EachRowIn(among, func(r *tally.Row) bool {
		if r.Kind == claim.Retract {
			stack = append(stack, r.Seq)
		}
		return r.Seq%1024 != 0 || ctx.Err() == nil
	})
	found := new(seqset.Set)
	for len(stack) > 0 && err == nil && ctx.Err() == nil {
		seq := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if found.Add(seq) {
			stack, err = v.Parents(stack, seq)
		}
	}
	return found, cmp.Or(err, ctx.Err())
}
