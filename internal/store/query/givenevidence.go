package query

import (
	"context"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// GivenEvidence is one piece of evidence, and the observation or derivation that gave it.
type GivenEvidence struct {
	claim.Evidence
	Claim  claim.ID
	Origin string
}

type givenList []GivenEvidence

func (l givenList) size() (size int) {
	for i := range l {
		size += evidenceSize(l[i].Evidence) + 3*claim.IDSize
	}
	return size
}

// Evidence returns the evidence of up to limit of a finding's observations and derivations,
// withdrawn or not, in order of acceptance, and the cursor of the next page or "".
func (q *Queries) Evidence(ctx context.Context, id claim.FindingID, after string, limit int) (given []GivenEvidence, next string, err error) {
	err = q.read(ctx, func(v *view) error {
		s, err := v.find(&id)
		if err != nil {
			return err
		}
		statements := keyedBySeq(0, func(from uint64, fn func(uint64) bool) error {
			return v.ix.EachInFinding(s.finding, from, func(r *tally.Row) bool { return !r.States() || fn(r.Seq) })
		})
		var lists []givenList
		lists, next, err = page(v, after, limit, statements, func(seq uint64) (l givenList, ok bool, err error) {
			r, err := v.resolve(seq)
			for _, e := range r.Evidence {
				l = append(l, GivenEvidence{claim.Evidence{URI: strings.Clone(e.URI), SHA256: slices.Clone(e.SHA256)}, r.ID, r.Agent})
			}
			return l, l != nil, err
		})
		given = slices.Concat(lists...)
		return err
	})
	return given, next, err
}
