package publish

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// An item of a batch may name the finding that an earlier one makes, though the store has yet to see that.
// A statement takes the earlier item's text, which the finding's id fixes. A resolve is postponed.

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
