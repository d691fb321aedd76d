package query

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// What a node must know to date a claim after a resolve from below feature level 5, which goes by its date. Other resolves are left out.

// resolveTimes has the places of those resolves among the first so many claims of a step cache, and the latest date of any.
type resolveTimes struct {
	claims int
	places []int
	latest uint64
}

// latestResolve returns a date that no such resolve among the claims is after.
func (d *StepCache) latestResolve(v *View) (_ uint64, err error) {
	r := &d.resolves
	for ; r.claims < len(d.Claims); r.claims++ {
		c := &d.Claims[r.claims]
		byDate := c.Role == counting.Resolution && v.signed(&err)(c).GoesByDate()
		if err != nil {
			return 0, err
		} else if byDate {
			r.places, r.latest = append(r.places, r.claims), max(r.latest, c.At)
		}
	}
	return r.latest, nil
}

// appendAhead appends a finding's claims that are dated from a time on. An observation counts as just after the resolve that it follows.
// Of a large finding it has all of one origin's, and of the others' those that bear on the numbers.
func (v *View) appendAhead(found []Dated, s *Stage, origin string, from uint64) (_ []Dated, err error) {
	add := func(c *counting.Claim, resolves bool) {
		at := c.At
		if c.BuiltAt > at {
			at = c.BuiltAt + 1
		}
		if at >= from {
			found = append(found, Dated{Origin: v.SignerTable.Name(c.Enrolment), At: at, Observes: c.Observes(), Resolves: resolves, seq: c.Seq})
		}
	}
	err = v.WithStepCache(s, func(d *StepCache, n int) error {
		_, err := d.latestResolve(v)
		for i := range n {
			_, resolves := slices.BinarySearch(d.resolves.places, i)
			add(&d.Claims[i], resolves)
		}
		return err
	})
	if err == nil && v.Index.Large(&s.Head) {
		err = v.eachStepBy(s, origin, from, func(c *counting.Claim) error { add(c, false); return nil })
	}
	return found, err
}

// A Closing is a date of a resolve, in a finding and those that are joined with it.
type Closing struct {
	Group uint64 // the least of their numbers on this node
	At    uint64
}

func groupOf(stages []Stage) uint64 {
	return slices.MinFunc(stages, func(a, b Stage) int { return cmp.Compare(a.Number, b.Number) }).Number
}

// ResolvesAhead returns nothing unless a finding, or one that is joined with it, has a resolve that is dated at from or later,
// or may have an observation from movedTo on.
// It then returns the claims of them all as appendAhead does, and the date of their latest resolve that is not withdrawn, or 0.
func (q *Queries) ResolvesAhead(id claim.FindingID, origin string, from, movedTo uint64) (found []Dated, resolved Closing, err error) {
	err = q.withGroupResolved(id, func(v *View, finding uint64, stages []Stage, latest uint64) (err error) {
		ahead := latest >= max(1, from)
		for i := 0; i < len(stages) && err == nil; i++ {
			s := &stages[i]
			if mayHaveMoved := s.Number == finding && s.Last.At >= movedTo; ahead || mayHaveMoved {
				found, err = v.appendAhead(found, s, origin, from)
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
	// Followed has that of each of its origin's observations in its finding with the request's date.
	Followed []uint64
	// Heard is the date of its group's latest resolve that is not withdrawn, if that is after the request's, and the node had it in time.
	Heard uint64
	// Group is as in a Closing.
	Group uint64
}

// ResolvesOvertaking returns that for a request. In time means by heardBy.
func (q *Queries) ResolvesOvertaking(id claim.FindingID, origin string, at, heardBy uint64) (o Overtaking, err error) {
	err = q.withGroupResolved(id, func(v *View, finding uint64, stages []Stage, latest uint64) (err error) {
		var heard uint64
		var dates []uint64
		o.Group = groupOf(stages)
		if latest > at {
			heard, err = v.acceptedBy(heardBy)
		}
		for i := 0; i < len(stages) && err == nil; i++ {
			s := &stages[i]
			if !s.Irregular && !s.Head.Thinned() {
				continue
			}
			if s.Number == finding {
				o.Followed, err = v.followedBy(s, origin, at)
			}
			if latest > at && err == nil {
				dates, err = v.appendResolveDates(dates, s, at+1, heard)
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

// followedBy returns each AfterResolve of an origin's observations with one date.
func (v *View) followedBy(s *Stage, origin string, at uint64) (dates []uint64, err error) {
	err = v.eachStepBy(s, origin, at, func(c *counting.Claim) error {
		if c.At == at && c.BuiltAt > at && !slices.Contains(dates, c.BuiltAt) {
			dates = append(dates, c.BuiltAt)
		}
		return nil
	})
	return dates, err
}

// appendResolveDates appends those from a time on, of a finding's resolves below a seq.
func (v *View) appendResolveDates(dates []uint64, s *Stage, from, end uint64) (_ []uint64, err error) {
	err = v.WithStepCache(s, func(d *StepCache, _ int) error {
		_, err := d.latestResolve(v)
		for _, place := range d.resolves.places {
			if c := &d.Claims[place]; c.At >= from && c.Seq < end {
				dates = append(dates, c.At)
			}
		}
		return err
	})
	return dates, err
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
				own, err := d.latestResolve(v)
				latest = max(latest, own)
				return err
			})
		}
	}
	return stages, latest, err
}
