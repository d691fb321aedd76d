package query

import (
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// What a node must know before it dates a claim.

// Dated is a claim's place in time.
type Dated struct {
	Origin      string
	At, OwnTime uint64
	// Observes and Resolves give its kind.
	Observes, Resolves bool

	seq uint64
}

// DatedQuery asks for the claims, but relays, that are dated from From to To, withdrawn ones too.
type DatedQuery struct {
	From, To uint64
	// Origin, if set, is whose they must be.
	Origin string
}

// resolveTimes has the latest date of any resolve among the first so many claims of a step cache.
type resolveTimes struct {
	claims int
	latest uint64
}

// latestResolve returns a date that no resolve among the claims is after.
func (d *StepCache) latestResolve() uint64 {
	for r := &d.resolves; r.claims < len(d.Claims); r.claims++ {
		if c := &d.Claims[r.claims]; c.Role == counting.Resolution {
			r.latest = max(r.latest, c.At)
		}
	}
	return d.resolves.latest
}

func (v *View) appendDated(found []Dated, s *Stage, query DatedQuery) (_ []Dated, err error) {
	err = v.WithStepCache(s, func(d *StepCache, n int) (err error) {
		for i := range n {
			c := &d.Claims[i]
			if c.At < query.From || c.At > query.To {
				continue
			}
			if origin := v.SignerTable.Name(c.Enrolment); query.Origin == "" || origin == query.Origin {
				own := c.Clock
				if own > c.At && c.States() && !c.Observes() {
					own = v.ownTime(&err)(c)
				}
				found = append(found, Dated{origin, c.At, own, c.Observes(), c.Role == counting.Resolution, c.Seq})
			}
		}
		return err
	})
	return found, err
}

// StatementsDated returns those of a finding, and perhaps other claims that the query matches.
func (q *Queries) StatementsDated(id claim.FindingID, query DatedQuery) ([]Dated, error) {
	return Answer(context.Background(), q, func(v *View) ([]Dated, error) {
		finding, found, err := v.Index.Find(&id)
		if !found || err != nil {
			return nil, err
		}
		s, err := v.Latest(finding)
		if err != nil || !s.Conclusions && s.Own.Size > 0 && (query.To < s.First.At || query.From > s.Last.At) {
			return nil, err
		}
		return v.appendDated(nil, &s, query)
	})
}

// ResolvesAhead returns nothing unless a finding, or one that is joined with it, has a resolve that is dated at the query's From or later,
// or may have an observation from movedTo on.
// It then returns the claims of them all that the query matches, and the date of their latest resolve that is not withdrawn, or 0.
func (q *Queries) ResolvesAhead(id claim.FindingID, query DatedQuery, movedTo uint64) (found []Dated, resolvedAt uint64, err error) {
	err = q.Read(context.Background(), func(v *View) error {
		if !v.Tally.AnyRetracted() {
			return nil
		}
		finding, known, err := v.Index.Find(&id)
		if !known || err != nil {
			return err
		}
		stages, latest, err := v.groupResolved(finding)
		ahead := latest >= max(1, query.From)
		for i := 0; i < len(stages) && err == nil; i++ {
			if s := &stages[i]; ahead || s.Number == finding && s.Last.At >= movedTo {
				found, err = v.appendDated(found, s, query)
			}
		}
		if !ahead || err != nil {
			return err
		}
		f, _, err := v.Joining().finding(finding, false)
		resolvedAt = f.Joined().ResolvedAt
		return err
	})
	return found, resolvedAt, err
}

// groupResolved returns a finding and those that are joined with it, and their latestResolve.
func (v *View) groupResolved(finding uint64) (stages []Stage, latest uint64, err error) {
	var members []uint64
	linked, err := v.Linked(finding)
	if linked && err == nil {
		members, _, err = v.Joining().AppendMembers(nil, finding)
	}
	if members == nil {
		members = []uint64{finding}
	}
	stages = make([]Stage, len(members))
	for i := 0; i < len(members) && err == nil; i++ {
		s := &stages[i]
		if *s, err = v.Latest(members[i]); err == nil && (s.Irregular || s.Head.Thinned()) {
			err = v.WithStepCache(s, func(d *StepCache, _ int) error {
				latest = max(latest, d.latestResolve())
				return nil
			})
		}
	}
	return stages, latest, err
}

// HeardBy returns a test of whether this node is sure to have accepted a claim by a time of its present clock.
func (q *Queries) HeardBy(at uint64) (func(Dated) bool, error) {
	point, _ := q.Arrivals.Around(time.UnixMicro(int64(at)))
	return Answer(context.Background(), q, func(v *View) (func(Dated) bool, error) {
		mark, err := v.MarkBefore(point.End)
		return func(c Dated) bool { return c.seq < mark.Claims }, err
	})
}
