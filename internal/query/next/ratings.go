package next

import (
	"cmp"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/severity"
	"tallowreach.example/echomem/internal/store/seqset"
)

// bySeverity has some findings or claims of each level.
type bySeverity [severity.Levels]seqset.Set

func (s *bySeverity) remove(seq uint64) {
	for level := range s {
		s[level].Remove(seq)
	}
}

// ratings remembers the severity of claims for all of a node's backlogs, since to learn one takes the reading of it.
type ratings struct {
	claims bySeverity
	first  uint64 // the store's first claim, below which it has been emptied
}

// Rating a finding costs one unit, and readCost more for each of evaluating it and reading a claim. A round spends ratingInRound, and reads 4,096 claims at most.
const readCost, ratingInRound = 32, 32 * 4096

// of returns a finding's severity and what it cost. That of a finding which has expired is Note.
func (r *ratings) of(v *query.View, finding uint64) (_ severity.Level, cost int, err error) {
	head, err := v.Index.Head(finding)
	if err != nil || v.WasDropped(head.Representative) {
		return severity.Note, 1, err
	}
	seq, cost := head.Representative, 1
	if head.Claims-head.Relays > 1 {
		if seq, cost, err = firstStanding(v, finding); err != nil {
			return 0, 0, err
		}
	}
	for level := range r.claims {
		if r.claims[level].Contains(seq) {
			return severity.Level(level), cost, nil
		}
	}
	c, err := v.StatementOf(seq)
	if err != nil {
		return 0, 0, err
	}
	level := severity.Of(c.Subject, c.Verdict, c.Body)
	r.claims[level].Add(seq)
	return level, cost + readCost, nil
}

// firstStanding returns the first claim that stands in a finding, or else its first.
func firstStanding(v *query.View, finding uint64) (seq uint64, cost int, err error) {
	s, err := v.Latest(finding)
	if seq = s.Head.Representative; err != nil || s.Dead {
		return seq, 1, err
	}
	var f query.Finding
	if summed, err := v.Summed(&f, &s, v.SignerTable); err != nil || summed && f.Count == int(s.Own.Size) {
		return seq, 1, err
	}
	err = v.WithEvaluation(&s, v.SignerTable, func(d *query.StepCache, r *query.Evaluation) error {
		if i := slices.Index(r.AllStatuses(), counting.Stands); i >= 0 {
			seq = d.Claims[i].Seq
		}
		return nil
	})
	return seq, 1 + readCost, err
}

func (r *ratings) forgetDropped(v *query.View) {
	if r.first == v.First() {
		return
	}
	r.first = v.First()
	for level := range r.claims {
		set := &r.claims[level]
		for seq, found := set.Next(0); found && seq < r.first; seq, found = set.Next(seq) {
			set.Remove(seq)
		}
	}
}

// rate sorts a round's worth of the newest unrated findings by severity, and reports whether none is left.
func (b *backlog) rate(v *query.View, known *ratings) (all bool, err error) {
	known.forgetDropped(v)
	finding := uint64(math.MaxUint64)
	for i, spent := 0, 0; spent < ratingInRound; i++ {
		var found bool
		if finding, found, err = b.unratedBelow(v, finding); !found {
			return err == nil, err
		}
		level, cost, err := known.of(v, finding)
		if err = cmp.Or(err, v.Pace(i)); err != nil {
			return false, err
		}
		b.unrated.Remove(finding)
		b.rated.remove(finding)
		b.rated[level].Add(finding)
		spent += cost
	}
	return false, nil
}
