package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// Preview is what a revocation or a void would do.
type Preview struct {
	Claims   int    // the observations and derivations that it covers, and no earlier record does
	Total    int    // the findings whose count would fall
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
		if touched, p.Claims, err = v.touchedBy(&after); err != nil {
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

// touchedBy returns the findings of the claims that another census covers and this one
// does not, and how many of those claims are observations or derivations.
func (v *view) touchedBy(after *standing.Census) (findings []uint64, statements int, err error) {
	before := after.Heeding(after.Heeded() - min(after.Heeded(), 1))
	for enrolment := range uint32(after.Len()) {
		revoked := after.Revoked(enrolment)
		if before.Revoked(enrolment) || !revoked && !after.Voided(enrolment, 0, math.MaxUint64) {
			continue
		}
		read := 0
		listErr := v.ix.EachBy(enrolment, 0, func(seq uint64) bool {
			r, rowErr := v.ix.Row(seq)
			read++
			covered := r.States() && !before.Voided(enrolment, r.At, r.At) && (revoked || after.Voided(enrolment, r.At, r.At))
			if covered {
				statements++
			}
			if covered || revoked && r.Role == standing.Retraction {
				findings = append(findings, r.Finding)
			}
			err = cmp.Or(rowErr, v.pace(read))
			return err == nil
		})
		if err = cmp.Or(err, listErr); err != nil {
			return nil, 0, err
		}
	}
	slices.Sort(findings)
	return slices.Compact(findings), statements, nil
}
