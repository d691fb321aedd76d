package traffic

import (
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"

	"tallowreach.example/echomem/claim"
)

// History is a finding's right numbers after each of its claims.
type History struct {
	claims  []int
	tallies []Tally
}

// Among returns the numbers among an archive's first n claims.
func (h History) Among(n int) Tally {
	if i := sort.SearchInts(h.claims, n); i > 0 {
		return h.tallies[i-1]
	}
	return Tally{}
}

// Passed reports whether the finding had some numbers at any moment while the archive grew from one size to another.
func (h History) Passed(t Tally, from, to int) bool {
	return t == h.Among(from) || slices.Contains(h.tallies[sort.SearchInts(h.claims, from):sort.SearchInts(h.claims, to)], t)
}

// Statement returns the subject and verdict of claim n's finding.
func (a Archive) Statement(n int) (subject, verdict string) {
	t := a.topic(a.outline(n))
	return subjectText(t.subject), verdictText(t.verdict)
}

// Histories returns, by subject and then verdict, every finding among the first n claims that is on the subject of one of some claims.
func (a Archive) Histories(claims []int, n int) map[string]map[string]History {
	subjects, all := map[int]bool{}, map[string]map[string]History{}
	for _, c := range claims {
		subject := a.topic(a.outline(c)).subject
		subjects[subject], all[subjectText(subject)] = true, map[string]History{}
	}
	found := a.claimsOn(subjects, n)
	var mu sync.Mutex
	var workers sync.WaitGroup
	for share := range slices.Chunk(slices.Collect(maps.Keys(found)), len(found)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for _, t := range share {
				h := a.history(found[t])
				mu.Lock()
				all[subjectText(t.subject)][verdictText(t.verdict)] = h
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return all
}

// history goes over one finding's claims, which it sorts.
func (a Archive) history(claims []int) History {
	slices.Sort(claims)
	h, observers, cited := History{claims: claims}, map[int]bool{}, map[int]bool{}
	for i, c := range claims {
		p, beneath := a.outline(c), a.origins(c)
		if p.kind != claim.Relay && len(beneath) == 1 && beneath[p.agent] {
			observers[p.agent] = true
		}
		maps.Copy(cited, beneath)
		h.tallies = append(h.tallies, Tally{len(observers), len(cited), i + 1})
	}
	return h
}

// Cited turns an even draw into one of the first n claims, of an age at which claims are cited.
func Cited(draw float64, n int) int { return n - 1 - citedAge(draw, n) }
