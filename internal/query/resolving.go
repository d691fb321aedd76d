package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// What a node must know before it signs a resolve.

// Sightings is what a finding holds for a resolve to close, with the findings that are joined with it.
type Sightings struct {
	Dates []claim.Sighting
	// Built says that some claim goes by a built_at, and not by a date.
	Built bool
	// Named has each claim that is dated from NamedFrom on. That is 0 unless there are over mostNamed.
	Named     []claim.ShortID
	NamedFrom uint64

	latest []datedSeq // those to be named
}

type datedSeq struct{ at, seq uint64 }

// mostNamed bounds the ids that one resolve reads from the log.
const mostNamed = claim.MaxNamed * 2 / 3

// SightingsIn returns a finding's, as far as they are dated up to until.
func (q *Queries) SightingsIn(id claim.FindingID, until uint64) (Sightings, error) {
	return Answer(context.Background(), q, func(v *View) (Sightings, error) {
		var held Sightings
		finding, known, err := v.Index.Find(&id)
		if !known || err != nil {
			return held, err
		}
		members, _, err := v.Joining().AppendMembers(nil, finding)
		if len(members) == 0 {
			members = []uint64{finding}
		}
		for i := 0; i < len(members) && err == nil; i++ {
			err = held.add(v, members[i], until)
		}
		if err == nil {
			err = held.name(v)
		}
		return held, err
	})
}

func (held *Sightings) add(v *View, finding, until uint64) error {
	s, err := v.Latest(finding)
	if err != nil || s.Dead {
		return err
	}
	return v.eachEvaluation(&s, func(_ *StepCache, r *Evaluation) error {
		built := r.Sightings(until, func(c *counting.Claim, date uint64) {
			held.Dates = append(held.Dates, claim.Sighting{Origin: claim.TagOf(v.SignerTable.Name(c.Enrolment)), At: date})
			if date == c.At && date >= held.NamedFrom {
				held.latest = append(held.latest, datedSeq{date, c.Seq})
			}
		})
		held.Built = held.Built || built
		held.thin()
		if len(held.latest) > 2*mostNamed {
			held.keepLatest()
		}
		return nil
	})
}

// keepLatest moves NamedFrom on until at most mostNamed claims are left to name.
func (held *Sightings) keepLatest() {
	slices.SortFunc(held.latest, func(a, b datedSeq) int { return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(a.seq, b.seq)) })
	if held.latest = slices.Compact(held.latest); len(held.latest) > mostNamed {
		held.NamedFrom = held.latest[mostNamed].at + 1
		held.latest = slices.DeleteFunc(held.latest, func(c datedSeq) bool { return c.at < held.NamedFrom })
	}
}

// name reads the ids of the latest claims, in the order of the log.
func (held *Sightings) name(v *View) error {
	held.keepLatest()
	slices.SortFunc(held.latest, func(a, b datedSeq) int { return cmp.Compare(a.seq, b.seq) })
	for _, c := range held.latest {
		id, err := v.IDOf(c.seq)
		if err != nil {
			return err
		}
		held.Named = append(held.Named, id.Short())
	}
	return nil
}

// thin leaves out dates that lie within a span of any list that claim.SeenOf makes, so that they do not grow with the finding.
// It keeps the latest, and each origin's first and last of the rest.
func (held *Sightings) thin() {
	const mostLatest = 4 * claim.MaxSeenDates
	if len(held.Dates) <= mostLatest {
		return
	}
	slices.SortFunc(held.Dates, func(a, b claim.Sighting) int { return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(a.Origin, b.Origin)) })
	all, dates := slices.Compact(held.Dates), 0
	kept, earliest := make([]claim.Sighting, 0, mostLatest), map[claim.OriginTag]claim.Sighting{}
	for i, s := range all {
		dates += Bit(i == 0 || s.At != all[i-1].At)
		if _, met := earliest[s.Origin]; !met {
			kept = append(kept, s)
		}
		if dates > mostLatest {
			earliest[s.Origin] = s
		}
	}
	held.Dates = slices.AppendSeq(kept, maps.Values(earliest))
}

// ResolvesDated returns an origin's resolves with one date in a finding, withdrawn ones too.
func (q *Queries) ResolvesDated(origin string, id claim.FindingID, at uint64) ([]claim.Claim, error) {
	return Answer(context.Background(), q, func(v *View) (resolves []claim.Claim, err error) {
		finding, known, err := v.Index.Find(&id)
		if !known || err != nil {
			return nil, err
		}
		s, err := v.Latest(finding)
		if err != nil || s.Dead {
			return nil, err
		}
		err = v.WithStepCache(&s, func(d *StepCache, n int) (err error) {
			for i := range n {
				if c := &d.Claims[i]; c.Role == counting.Resolution && c.At == at && v.SignerTable.Name(c.Enrolment) == origin {
					resolves = append(resolves, *v.signed(&err)(c))
				}
			}
			return err
		})
		return resolves, err
	})
}

// signed reads a claim's block. It leaves any error in *err.
func (v *View) signed(err *error) func(*counting.Claim) *claim.Claim {
	return func(c *counting.Claim) *claim.Claim {
		h, loadErr := v.load(c.Seq)
		*err = cmp.Or(*err, loadErr)
		return &h.Claim
	}
}
