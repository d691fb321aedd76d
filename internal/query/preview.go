package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tallowreach.example/echomem/internal/store/tally"
)

// Preview is what a revocation or a void would do.
type Preview struct {
	Claims   int    // the observations and derivations that it covers, and no earlier record does
	Total    int    // the findings whose count would fall
	Raised   int    // those whose count or open count would rise
	Findings []Fall // some of them, highest count first and then newest first
}

// Fall is a finding as it is, and the count that it would have.
type Fall struct {
	Finding
	CountAfter int
}

// Preview compares the counts with those that more records would give, given the records that
// identity.View.IfVoided and its like return. It lists up to limit findings, and tells progress about what share of its work is done.
func (q *Queries) Preview(ctx context.Context, records tally.Records, limit int, progress func(float64)) (Preview, error) {
	return Answer(ctx, q, func(v *View) (p Preview, err error) {
		after, err := v.Tally.SignerTableOf(records, v.SeqOf)
		if err != nil {
			return p, err
		}
		var touched []uint64
		if touched, p.Claims, err = v.touchedBy(new(after.AsOf(v.SignerTable.Applied())), &after, v.Head.Claims); err != nil {
			return p, err
		}
		falling, countsAfter := map[int][]uint64{}, map[uint64]int{}
		for i, finding := range touched {
			if i%1024 == 0 {
				progress(float64(i) / float64(len(touched)))
			}
			s, err := v.Latest(finding)
			if err = cmp.Or(err, v.Pace(i)); err != nil {
				return p, err
			}
			is, errIs := v.Numbers(&s, v.SignerTable, false)
			would, errWould := v.Numbers(&s, &after, false)
			if err = cmp.Or(errIs, errWould); err != nil {
				return p, err
			} else if would.Count < is.Count {
				falling[is.Count], countsAfter[finding] = append(falling[is.Count], finding), would.Count
			}
			if would.Count > is.Count || would.OpenCount > is.OpenCount {
				p.Raised++
			}
		}
		p.Total = len(countsAfter)
		p.Findings, err = v.firstFalls(falling, countsAfter, pageLimit(limit))
		return p, err
	})
}

// firstFalls lists the first of some findings, which are given by their counts.
func (v *View) firstFalls(falling map[int][]uint64, countsAfter map[uint64]int, limit int) (falls []Fall, err error) {
	inOrder, bytes, more := order{v, tally.Epoch(v.Head.Claims, v.Dropped)}, 0, true
	for _, count := range slices.Backward(slices.Sorted(maps.Keys(falling))) {
		listErr := inOrder.of(FallingOf(falling[count]))(tally.Newest, func(_ tally.SortKey, finding uint64) bool {
			if finding == pause {
				err = v.Ctx.Err()
				return err == nil
			}
			var f Finding
			var s Stage
			if s, err = v.Latest(finding); err == nil {
				f, err = v.WholeFinding(&s)
			}
			falls, bytes = append(falls, Fall{f, countsAfter[finding]}), bytes+f.Size()
			more = err == nil && len(falls) < limit && bytes <= MostPageBytes
			return more
		})
		if err = cmp.Or(err, listErr); err != nil || !more {
			break
		}
	}
	return falls, err
}
