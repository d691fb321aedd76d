package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// Survey answers what a collector must know to choose the claims that stay, at one moment.
type Survey struct{ v *view }

// Survey returns the survey of a moment, which is good as long as that is.
func (q *Queries) Survey(ctx context.Context, p tally.Pinned) Survey { return Survey{q.viewOf(ctx, p)} }

// Index returns the rows and lists.
func (s Survey) Index() *tally.Index { return &s.v.ix }

// Counting calls fn for each finding with at least a count, until it returns false.
func (s Survey) Counting(least int, fn func(finding uint64) bool) (err error) {
	examined := 0
	listErr := s.v.ix.Reaching(least, 0)(math.MaxUint64, func(finding uint64) bool {
		var count int
		count, err = s.Count(finding)
		examined++
		err = cmp.Or(err, s.v.pace(examined))
		return err == nil && (count < least || count == 0 || fn(finding))
	})
	return cmp.Or(err, listErr)
}

// Count returns a finding's count.
func (s Survey) Count(finding uint64) (int, error) {
	at, err := s.v.latest(finding)
	if err != nil || at.dead {
		return 0, err
	}
	f, err := s.v.numbers(&at, s.v.census, false)
	return f.Count, err
}

// Deciders returns the claims that must stay with those of a finding that are kept, for its
// count, nodes and times not to change. They are each enrolment's earliest and latest
// standing claim, the retractions, and the original of each kept copy of a run. They
// are chosen by at and id, so every node chooses the same.
func (s Survey) Deciders(finding uint64, kept func(seq uint64) bool) (seqs []uint64, err error) {
	at, err := s.v.latest(finding)
	if err != nil || at.dead {
		return nil, err
	}
	if at.Steps == 1 && !at.head.Thinned() {
		if f, err := s.v.numbers(&at, s.v.census, false); err != nil || f.Count == 0 {
			return nil, err
		}
		return []uint64{at.Seq}, nil
	}
	err = s.v.withReckoning(&at, func(d *dossier, r *standing.Reckoning) (err error) {
		order, ends := s.v.order(&err), map[uint32][2]*standing.Claim{}
		before := func(a, b *standing.Claim) bool { return a.At < b.At || a.At == b.At && order(a, b) < 0 }
		for i := range r.Len() {
			switch c := &d.claims[i]; {
			case r.Fate(i) == standing.Stands:
				end, seen := ends[c.Enrolment]
				if !seen || before(c, end[0]) {
					end[0] = c
				}
				if !seen || before(end[1], c) {
					end[1] = c
				}
				ends[c.Enrolment] = end
			case r.Fate(i) == standing.Copied && kept(c.Seq):
				seqs = append(seqs, d.claims[r.Cause(i)].Seq)
			case c.Role == standing.Retraction:
				seqs = append(seqs, c.Seq)
			}
		}
		for _, end := range ends {
			seqs = append(seqs, end[0].Seq, end[1].Seq)
		}
		return err
	})
	slices.Sort(seqs)
	return slices.Compact(seqs), err
}
