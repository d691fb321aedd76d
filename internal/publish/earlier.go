package publish

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// An item of a batch may name the finding that an earlier one makes, though the store has yet to see that.
//
// A statement takes the earlier item's text, which the finding's id fixes. A resolve needs a parent, and a retry finds
// the first attempt's only among accepted claims. So it is sealed once the rest is stored, as if it had been sent next.

// A postponed resolve waits for the item that makes its finding.
type postponed struct {
	outcome *Outcome
	draft   Draft
}

// noteStatement remembers the first item of a batch that states each finding.
func (s *sealer) noteStatement(o *Outcome) {
	if o.kind.States() && s.stated[o.finding] == nil {
		s.stated[o.finding] = o
	}
}

// statement is Store.Statement, with the batch's earlier items.
func (s *sealer) statement(id claim.FindingID) (claim.Claim, error) {
	text, err := s.Queries.Statement(id)
	earlier := s.stated[id]
	if earlier == nil || !errors.Is(err, query.ErrNotFound) {
		return text, err
	}
	c, _, err := claim.Decode(earlier.block.Payload)
	return c, err
}

// postpone reports whether a draft that was refused is to be sealed again later. It stays refused until then.
func (s *sealer) postpone(o *Outcome, r *Draft) bool {
	if !errors.Is(o.Err, ErrNoSuchFinding) || r.Finding == nil || s.stated[*r.Finding] == nil {
		return false
	}
	s.postponed, s.bytes = append(s.postponed, postponed{o, *r}), s.bytes+len(r.Body)
	return true
}

// sealPostponed is called once the rest of the batch is stored. It returns the resolves that it has tried again.
func (s *sealer) sealPostponed() (late []*Outcome) {
	for _, p := range s.postponed {
		if maker := s.stated[*p.draft.Finding]; maker.Err == nil && !maker.Pending {
			p.outcome.Err = s.sealInto(p.outcome, &p.draft)
			late = append(late, p.outcome)
		}
	}
	return late
}
