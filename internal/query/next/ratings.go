package next

import (
	"cmp"
	"math"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/severity"
	"tallowreach.example/echomem/internal/store/seqset"
)

// bySeverity has some findings of each level.
type bySeverity [severity.Levels]seqset.Set

// ratings remembers the severity of findings for all of a node's backlogs, since to learn one takes the reading of a claim.
type ratings struct {
	findings bySeverity
	first    uint64 // the store's first claim, below which it has been emptied
}

// Rating a finding costs one unit, or readCost if its claim must be read. A round spends ratingInRound, and reads 4,096 claims at most.
const readCost, ratingInRound = 32, 32 * 4096

// of returns a finding's severity and what it cost. That of a finding which has expired is Note.
func (r *ratings) of(v *query.View, finding uint64) (_ severity.Level, cost int, err error) {
	for level := range r.findings {
		if r.findings[level].Contains(finding) {
			return severity.Level(level), 1, nil
		}
	}
	head, err := v.Index.Head(finding)
	if err != nil || v.WasDropped(head.Representative) {
		return severity.Note, 1, err
	}
	c, err := v.StatementOf(head.Representative)
	if err != nil {
		return 0, 0, err
	}
	level := severity.Of(c.Subject, c.Verdict, c.Body)
	r.findings[level].Add(finding)
	return level, readCost, nil
}

func (r *ratings) forgetDropped(v *query.View) {
	if r.first == v.First() {
		return
	}
	r.first = v.First()
	for level := range r.findings {
		set := &r.findings[level]
		for finding, found := set.Next(0); found && finding < r.first; finding, found = set.Next(finding) {
			set.Remove(finding)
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
		b.rated[level].Add(finding)
		spent += cost
	}
	return false, nil
}
