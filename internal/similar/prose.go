package similar

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A proseQuestion scores a text by the question's words that it has, as BM25 does. A word also finds the crashes with a function of that name.
type proseQuestion struct {
	words []weighed // rarest first
	all   float64
}

type weighed struct {
	word   string
	weight float64
	lists  *lists
}

func newProseQuestion(s *search, asked Statement) *proseQuestion {
	// A word that the index lacks is either in no finding, or too short to have been kept.
	const mostWords, unknownWeight = 32, 0.5
	q, findings := new(proseQuestion), s.listsOf(allProse).total()
	eachByLength(asked, func(word string) bool {
		if slices.ContainsFunc(q.words, func(w weighed) bool { return strings.EqualFold(w.word, word) }) {
			return true
		}
		w := weighed{word, unknownWeight, s.listsOf(termOf(word, 0, said))}
		if having := w.lists.total(); having > 0 {
			w.weight = math.Log(1 + findings/having)
		}
		q.words, q.all = append(q.words, w), q.all+w.weight
		return len(q.words) < mostWords
	})
	slices.SortStableFunc(q.words, func(a, b weighed) int { return cmp.Compare(b.weight, a.weight) })
	return q
}

func (l *lists) total() (count float64) {
	for i := range l {
		count += float64(l[i].count)
	}
	return count
}

func (q *proseQuestion) vote(votes map[uint64]float64) {
	for _, w := range q.words {
		for _, l := range w.lists {
			for _, finding := range l.findings {
				votes[finding] += w.weight
			}
		}
	}
}

func (q *proseQuestion) score(other Statement) (score float64, why string) {
	const usualLength, mostNamed = 1200, 4
	text := other.Subject + " " + other.Subject + " " + other.Body // a subject counts twice
	times := make([]float64, len(q.words))
	for word := range words(text) {
		if i := slices.IndexFunc(q.words, func(w weighed) bool { return isSameWord(w.word, word) }); i >= 0 {
			times[i]++
		}
	}
	var shared []string
	for i, w := range q.words {
		if times[i] > 0 {
			score += w.weight / q.all * times[i] / (times[i] + 0.6 + 0.6*float64(len(text))/usualLength)
			shared = append(shared, w.word)
		}
	}
	return score * (Sure - 0.01), "mentions " + strings.Join(shared[:min(len(shared), mostNamed)], ", ")
}

func isSameWord(a, b string) bool { return len(a) == len(b) && strings.EqualFold(a, b) }

func mentions(text, name string) bool {
	for word := range words(text) {
		if word == name {
			return true
		}
	}
	return false
}
