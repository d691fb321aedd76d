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
	// Resolves is set for a resolve that goes by its date.
	Observes, Resolves bool

	seq uint64
}

// DatedQuery asks for the claims, but relays, that are dated from From to To, withdrawn ones too.
type DatedQuery struct {
	From, To uint64
	// Origin is whose they must be.
	Origin string
}

func (v *View) appendDated(found []Dated, s *Stage, query DatedQuery) (_ []Dated, err error) {
	err = v.eachStepBy(s, query.Origin, query.From, func(c *counting.Claim) (err error) { // no clock is below its claim's date
		origin := v.SignerTable.Name(c.Enrolment)
		if c.At < query.From || c.At > query.To || origin != query.Origin {
			return nil
		}
		own := c.Clock
		if own > c.At && c.States() && !c.Observes() {
			own = v.ownTime(&err)(c)
		}
		found = append(found, Dated{origin, c.At, own, c.Observes(), false, c.Seq})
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
