package query

import (
	"cmp"
	"context"
	"slices"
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
	// ahead dates an observation just after the resolve that it follows, if that is later.
	ahead bool
}

// resolveTimes has the places of the resolves among the first so many claims of a step cache, and the latest date of any.
type resolveTimes struct {
	claims int
	places []int
	// followed has the AfterResolve of each observation with one, by its At.
	followed map[uint64][]uint64
	latest   uint64
}

// latestResolve returns a date that no resolve among the claims is after.
func (d *StepCache) latestResolve() uint64 {
	for r := &d.resolves; r.claims < len(d.Claims); r.claims++ {
		if c := &d.Claims[r.claims]; c.Role == counting.Resolution {
			r.places, r.latest = append(r.places, r.claims), max(r.latest, c.At)
		} else if c.BuiltAt > c.At && !slices.Contains(r.followed[c.At], c.BuiltAt) {
			if r.followed == nil {
				r.followed = map[uint64][]uint64{}
			}
			r.followed[c.At] = append(r.followed[c.At], c.BuiltAt)
		}
	}
	return d.resolves.latest
}

func (v *View) appendDated(found []Dated, s *Stage, query DatedQuery) (_ []Dated, err error) {
	err = v.WithStepCache(s, func(d *StepCache, n int) (err error) {
		for i := range n {
			c := &d.Claims[i]
			at := c.At
			if query.ahead && c.BuiltAt > at {
				at = c.BuiltAt + 1
			}
			if at < query.From || at > query.To {
				continue
			}
			if origin := v.SignerTable.Name(c.Enrolment); query.Origin == "" || origin == query.Origin {
				own := c.Clock
				if own > c.At && c.States() && !c.Observes() {
					own = v.ownTime(&err)(c)
				}
				found = append(found, Dated{origin, at, own, c.Observes(), c.Role == counting.Resolution, c.Seq})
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

// A Closing is a date of a resolve, in a finding and those that are joined with it.
type Closing struct {
	Group uint64 // the least of their numbers on this node
	At    uint64
}

func groupOf(stages []Stage) uint64 {
	return slices.MinFunc(stages, func(a, b Stage) int { return cmp.Compare(a.Number, b.Number) }).Number
}

// ResolvesAhead returns nothing unless a finding, or one that is joined with it, has a resolve that is dated at the query's From or later,
// or may have an observation from movedTo on.
// It then returns the claims of them all that the query matches, and the date of their latest resolve that is not withdrawn, or 0.
func (q *Queries) ResolvesAhead(id claim.FindingID, query DatedQuery, movedTo uint64) (found []Dated, resolved Closing, err error) {
	query.ahead = true
	err = q.withGroupResolved(id, func(v *View, finding uint64, stages []Stage, latest uint64) (err error) {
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
		resolved = Closing{groupOf(stages), f.Joined().ResolvedAt}
		return err
	})
	return found, resolved, err
}

// Overtaking is what bears on a request's AfterResolve.
type Overtaking struct {
	// Followed has that of each of its finding's observations with the request's date.
	Followed []uint64
	// Heard is the date of its group's latest resolve that is not withdrawn, if that is after the request's, and the node had it in time.
	Heard uint64
	// Group is as in a Closing.
	Group uint64
}

// ResolvesOvertaking returns that for a request. In time means by heardBy. Its cost does not grow with the finding's other claims.
func (q *Queries) ResolvesOvertaking(id claim.FindingID, at, heardBy uint64) (o Overtaking, err error) {
	err = q.withGroupResolved(id, func(v *View, finding uint64, stages []Stage, latest uint64) (err error) {
		var heard uint64
		var dates []uint64
		o.Group = groupOf(stages)
		if latest > at {
			heard, err = v.acceptedBy(heardBy)
		}
		for i := 0; i < len(stages) && err == nil; i++ {
			if s := &stages[i]; (s.Irregular || s.Head.Thinned()) && (latest > at || s.Number == finding) {
				err = v.WithStepCache(s, func(d *StepCache, _ int) error {
					if dates = d.appendResolveDates(dates, at+1, heard); s.Number == finding {
						o.Followed = slices.Clone(d.resolves.followed[at])
					}
					return nil
				})
			}
		}
		if len(dates) == 0 || err != nil {
			return err
		}
		f, _, err := v.Joining().finding(finding, false)
		if slices.Contains(dates, f.Joined().ResolvedAt) {
			o.Heard = f.Joined().ResolvedAt
		}
		return err
	})
	return o, err
}

// appendResolveDates appends those from a time on, of the resolves below a seq.
func (d *StepCache) appendResolveDates(dates []uint64, from, end uint64) []uint64 {
	if d.latestResolve() < from {
		return dates
	}
	for _, place := range d.resolves.places {
		if c := &d.Claims[place]; c.At >= from && c.Seq < end {
			dates = append(dates, c.At)
		}
	}
	return dates
}

// withGroupResolved calls fn with what groupResolved gives, unless the finding is not held or the store has no resolve.
func (q *Queries) withGroupResolved(id claim.FindingID, fn func(v *View, finding uint64, stages []Stage, latest uint64) error) error {
	return q.Read(context.Background(), func(v *View) error {
		if !v.Tally.AnyRetracted() {
			return nil
		}
		finding, known, err := v.Index.Find(&id)
		if !known || err != nil {
			return err
		}
		stages, latest, err := v.groupResolved(finding)
		if err != nil {
			return err
		}
		return fn(v, finding, stages, latest)
	})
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
	return Answer(context.Background(), q, func(v *View) (func(Dated) bool, error) {
		heard, err := v.acceptedBy(at)
		return func(c Dated) bool { return c.seq < heard }, err
	})
}

// acceptedBy returns a seq below which this node is sure to have had every claim by a time of its present clock.
func (v *View) acceptedBy(at uint64) (uint64, error) {
	point := v.Arrivals.Reached(time.UnixMicro(int64(at)))
	mark, err := v.MarkBefore(point.End)
	return mark.Claims, err
}
