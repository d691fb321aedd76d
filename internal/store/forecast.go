package store

import (
	"context"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/expiry"
)

// mostHolders is how many claims a Forecast names.
const mostHolders = 10

// Forecast is what a policy would let go from a store.
type Forecast struct {
	Horizon       uint64 // 0 if there would be none
	Claims, Bytes uint64 // that would go; the bytes are those of the log
	Kept, KeptOld uint64
	Holders       []Holder
}

// Holder is a claim that keeps so many from before the horizon.
type Holder struct {
	Resolved
	Holds uint64
}

// Forecast marks as a collection would at a time, and changes nothing.
func (s *Store) Forecast(ctx context.Context, policy identity.Retention, now uint64) (f Forecast, err error) {
	if f.Horizon, err = s.HorizonOf(policy, now, 0); err != nil {
		return f, err
	}
	err = s.survey(func(v survey) error {
		if f.Kept = v.Ledger.Held(); f.Horizon == 0 {
			return nil
		}
		old, err := v.between(0, f.Horizon)
		if err != nil {
			return err
		}
		marking, err := expiry.Start(ctx, v, expiry.Task{Old: old, KeepCount: int(policy.KeepCount)})
		if err != nil {
			return err
		}
		f.Claims = marking.Doomed.Len()
		f.Kept, f.KeptOld = f.Kept-f.Claims, old.Len()-f.Claims
		if f.Bytes, err = v.Ledger.LogBytes(marking.Doomed); err == nil {
			f.Holders, err = s.holders(ctx, v, marking)
		}
		return err
	})
	return f, err
}

func (s *Store) holders(ctx context.Context, v survey, marking *expiry.Marking) (holders []Holder, err error) {
	found, err := marking.Holders(ctx, v, mostHolders)
	for _, h := range found {
		brief, err := v.Ledger.Reader().Brief(h.Seq)
		if err != nil {
			return nil, err
		}
		if resolved, err := s.Claim(brief.ID); err == nil { // or it has expired meanwhile
			holders = append(holders, Holder{resolved, h.Holds})
		}
	}
	return holders, err
}
