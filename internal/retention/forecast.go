package retention

import (
	"cmp"
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/retention/marking"
	"tallowreach.example/echomem/internal/store/seqset"
)

const (
	// mostHolders is how many claims a Forecast names.
	mostHolders = 10
	day         = 24 * time.Hour
	// Growth is measured over this much time before the horizon, or as much as the store has.
	growthSpan = 7 * day
)

// Forecast is what a policy would let go from a store.
type Forecast struct {
	Horizon       uint64 // 0 if there would be none
	Claims, Bytes uint64 // that would go; the bytes are those of the log
	Kept, KeptOld uint64
	// KeptNow is how many the present policy keeps, and NewlyDropped how many of those would go.
	KeptNow, NewlyDropped uint64
	// ClaimsPerDay and BytesPerDay are how fast the old claims that stay grow, their index included. Room is what the disk has for them.
	ClaimsPerDay, BytesPerDay, Room uint64
	Holders                         []Holder
}

// Holder is a claim that keeps so many from before the horizon.
type Holder struct {
	query.Resolved
	Holds uint64
}

// Forecast marks as a cut would at a time, and changes nothing.
func (c *Collector) Forecast(ctx context.Context, policy identity.Retention, now uint64) (f Forecast, err error) {
	present, presentHorizon := c.policy(), uint64(0)
	err = c.withCounter(func(count Counter) {
		f.Horizon = horizonOf(policy, now, 0, count)
		if present.Expires() {
			presentHorizon = horizonOf(present.Retention, now, c.Horizon(), count)
		}
	})
	if err != nil {
		return f, err
	}
	err = c.survey(func(v survey) error {
		m, old, err := v.mark(ctx, policy, f.Horizon)
		goesNow := m
		if err == nil && (present.KeepCount != policy.KeepCount || presentHorizon != f.Horizon) {
			goesNow, _, err = v.mark(ctx, present.Retention, presentHorizon)
		}
		if err != nil {
			return err
		}
		newly, held := m.Doomed.Clone(), v.Ledger.Held()
		newly.Subtract(goesNow.Doomed)
		f.Claims, f.KeptNow, f.NewlyDropped = m.Doomed.Len(), held-goesNow.Doomed.Len(), newly.Len()
		f.Kept, f.KeptOld = held-f.Claims, old.Len()-f.Claims
		if old.Len() == 0 {
			f.Horizon = 0
			return nil
		}
		if f.Bytes, err = v.Ledger.LogBytes(m.Doomed); err == nil {
			f.Holders, err = c.holders(ctx, v, m)
		}
		return cmp.Or(err, c.measureGrowth(ctx, v, m.Doomed, &f))
	})
	return f, err
}

func (v survey) mark(ctx context.Context, policy identity.Retention, horizon uint64) (m *marking.Marking, old *seqset.Set, err error) {
	if old, err = v.before(ctx, horizon); err == nil {
		m, err = marking.Start(ctx, v, old, old.Clone(), int(policy.KeepCount))
	}
	return m, old, err
}

func (c *Collector) measureGrowth(ctx context.Context, v survey, doomed *seqset.Set, f *Forecast) error {
	from, since := f.Horizon-min(f.Horizon, uint64(growthSpan.Microseconds())), f.Horizon
	stay := new(seqset.Set)
	err := v.scan(ctx, from, f.Horizon, func(id []byte, seq uint64) {
		var first claim.ID
		copy(first[:], id)
		since = min(since, first.Clock())
		if !doomed.Contains(seq) {
			stay.Add(seq)
		}
	})
	if err != nil || stay.Len() == 0 {
		return err
	}
	bytes, err := v.Ledger.LogBytes(stay)
	stats, days := c.store.Stats(), float64(f.Horizon-since)/float64(day.Microseconds())
	withIndex := 1 + float64(stats.IndexBytes)/float64(max(1, stats.LogBytes))
	f.ClaimsPerDay, f.BytesPerDay = uint64(float64(stay.Len())/days), uint64(float64(bytes)*withIndex/days)
	f.Room = stats.DiskFree + uint64(float64(f.Bytes)*withIndex)
	return err
}

func (c *Collector) holders(ctx context.Context, v survey, m *marking.Marking) (holders []Holder, err error) {
	found, err := m.Holders(ctx, v, mostHolders)
	for _, h := range found {
		brief, err := v.Ledger.Reader().Brief(h.Seq)
		if err != nil {
			return nil, err
		}
		if resolved, err := c.queries.Claim(brief.ID); err == nil { // or it has expired meanwhile
			holders = append(holders, Holder{resolved, h.Holds})
		}
	}
	return holders, err
}
