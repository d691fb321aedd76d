package similar

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/index"
)

// Index is a snapshot of a store, as a search sees it.
type Index struct {
	Table *index.Table
	Open  Batch
	// Shows reports whether a finding may be in an answer. One that may not has no weight in the scores of others either.
	Shows func(finding uint64) bool
	// Read returns the text of a finding that is shown.
	Read func(finding uint64) (Statement, error)
}

// Match is a finding that is like the question. Its Score is up to 1.
type Match struct {
	Finding uint64
	Score   float64
	Why     string
	// Others are the findings on its subject that are like the question too, but less so.
	Others  []uint64
	subject string
}

// Sure is the score from which two crashes are most likely one bug. Prose never reaches it.
const Sure = 0.7

// mostRead is how many findings a search reads.
const mostRead = 32

// A question says which findings are worth reading, and scores each.
type question interface {
	vote(votes map[uint64]float64)
	score(other Statement) (score float64, why string)
}

// Search returns the findings that are most like a statement, best first, and one for each subject.
// It reads any that are named, whatever their terms.
func (x *Index) Search(asked Statement, named ...uint64) (matches []Match, err error) {
	const leastScore = 0.01
	s := &search{Index: x, known: map[Term]*lists{}}
	var q question
	if c := newCrashQuestion(s, asked); c.count > 0 {
		q = c
	} else {
		q = newProseQuestion(s, asked)
	}
	votes := map[uint64]float64{}
	q.vote(votes)
	for _, finding := range named {
		votes[finding] = math.Inf(1)
	}
	best := slices.SortedFunc(maps.Keys(votes), func(a, b uint64) int { return cmp.Or(cmp.Compare(votes[b], votes[a]), cmp.Compare(b, a)) })
	for _, finding := range best[:min(len(best), mostRead)] {
		other, err := x.Read(finding)
		if err = cmp.Or(err, s.err); err != nil {
			return nil, err
		}
		if asked.hasSubjectOf(other) {
			matches = append(matches, Match{Finding: finding, Score: 1, Why: "the same subject", subject: other.Subject})
		} else if score, why := q.score(other); score >= leastScore {
			matches = append(matches, Match{Finding: finding, Score: score, Why: why, subject: other.Subject})
		}
	}
	slices.SortStableFunc(matches, func(a, b Match) int { return cmp.Compare(b.Score, a.Score) })
	return bySubject(matches), s.err
}

// bySubject folds each match into the first that has its subject.
func bySubject(matches []Match) (firsts []Match) {
	for _, m := range matches {
		if i := slices.IndexFunc(firsts, func(first Match) bool { return first.subject == m.subject }); i >= 0 {
			firsts[i].Others = append(firsts[i].Others, m.Finding)
		} else {
			firsts = append(firsts, m)
		}
	}
	return firsts
}

// A search remembers its look-ups, and the first that failed.
type search struct {
	*Index
	known map[Term]*lists
	err   error
}

func (s *search) listsOf(t Term) *lists {
	name := t / termsOfName
	if s.known[name] == nil {
		var err error
		s.known[name], err = s.lookUp(t)
		s.err = cmp.Or(s.err, err)
	}
	return s.known[name]
}

func (s *search) having(t Term) float64 { return float64(s.listsOf(t).of(t).count) }
