package query

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/internal/store/tally"
)

// Preview is what a revocation or a void would do.
type Preview struct {
	Claims   int    // the observations and derivations that it covers, and no earlier record does
	Total    int    // the findings whose count would fall
	Raised   int    // those whose count or open count would rise
	Findings []Fall // some of them, highest count first
}

// Fall is a finding as it is, and the count that it would have.
type Fall struct {
	Finding
	CountAfter int
}

// Preview compares the counts with those that one more record would give, given the records that
// identity.View.IfVoided and its like return. It lists up to limit findings.
func (q *Queries) Preview(ctx context.Context, records tally.Records, limit int) (Preview, error) {
	return answer(ctx, q, func(v *view) (p Preview, err error) {
		after := v.state.CensusOf(records)
		var touched []uint64
		if touched, p.Claims, err = v.touchedBy(new(after.Heeding(after.Heeded()-min(after.Heeded(), 1))), &after); err != nil {
			return p, err
		}
		type fall struct {
			rank
			after int
		}
		var falls []fall
		for i, finding := range touched {
			s, err := v.latest(finding)
			if err = cmp.Or(err, v.pace(i)); err != nil {
				return p, err
			}
			is, errIs := v.numbers(&s, v.census, false)
			would, errWould := v.numbers(&s, &after, false)
			if err = cmp.Or(errIs, errWould); err != nil {
				return p, err
			} else if would.Count < is.Count {
				falls = append(falls, fall{rank{is.Count, finding}, would.Count})
			}
			if would.Count > is.Count || would.OpenCount > is.OpenCount {
				p.Raised++
			}
		}
		slices.SortFunc(falls, func(a, b fall) int { return a.compare(b.rank) })
		p.Total = len(falls)
		for i, bytes := 0, 0; i < min(len(falls), pageLimit(limit)) && bytes <= mostPageBytes; i++ {
			s, err := v.latest(falls[i].finding)
			if err != nil {
				return p, err
			}
			f, err := v.whole(&s)
			if err != nil {
				return p, err
			}
			p.Findings, bytes = append(p.Findings, Fall{f, falls[i].after}), bytes+f.size()
		}
		return p, nil
	})
}
