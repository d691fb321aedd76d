package traffic

import (
	"math/rand/v2"
	"runtime"
	"sync"

	"tallowreach.example/echomem/claim"
)

// Sample is the right answers about some of an archive's claims and subjects.
type Sample struct {
	Claims   []int
	Counts   []int // of those claims
	Subjects []string
	Findings map[string]map[string]Tally // by subject, then verdict
}

// Sample draws claims evenly from the first n, and takes their subjects.
func (a Archive) Sample(n, samples int) *Sample {
	e, rng := &Sample{Findings: map[string]map[string]Tally{}}, rand.New(rand.NewPCG(a.Seed, uint64(n)))
	for range samples {
		sample := rng.IntN(n)
		e.Claims, e.Counts = append(e.Claims, sample), append(e.Counts, a.Count(sample))
		if subject := a.Subject(sample); e.Findings[subject] == nil {
			e.Subjects, e.Findings[subject] = append(e.Subjects, subject), map[string]Tally{}
		}
	}
	for subject, verdicts := range a.Histories(e.Claims, n) {
		for verdict, h := range verdicts {
			e.Findings[subject][verdict] = h.Among(n)
		}
	}
	return e
}

// Count returns the right count of claim n.
func (a Archive) Count(n int) int { return len(a.origins(n)) }

// origins returns the agents behind claim n, by a plain walk.
func (a Archive) origins(n int) map[int]bool {
	found, seen := map[int]bool{}, map[int]bool{n: true}
	for stack := []int{n}; len(stack) > 0; {
		p := a.outline(stack[len(stack)-1])
		stack = stack[:len(stack)-1]
		if p.kind == claim.Observe {
			found[p.agent] = true
		}
		for _, parent := range p.parents {
			if !seen[parent] {
				seen[parent], stack = true, append(stack, parent)
			}
		}
	}
	return found
}

// claimsOn goes through the first n claims for those on some subjects.
func (a Archive) claimsOn(subjects map[int]bool, n int) map[topic][]int {
	found := map[topic][]int{}
	var mu sync.Mutex
	var workers sync.WaitGroup
	for first, step := 0, runtime.GOMAXPROCS(0); first < step; first++ {
		workers.Go(func() {
			for c := first; c < n; c += step {
				if s := a.topic(a.outline(c)); subjects[s.subject] {
					mu.Lock()
					found[s] = append(found[s], c)
					mu.Unlock()
				}
			}
		})
	}
	workers.Wait()
	return found
}
