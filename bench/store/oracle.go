//go:build linux

package main

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"

	"tallowreach.example/echomem/claim"
)

// tally is a finding's three numbers.
type tally struct{ count, cited, claims int }

// expected is the right answers about a sample of a store, worked out from the
// workload alone.
type expected struct {
	claims   []int
	counts   []int // of those claims
	subjects []string
	findings map[string]map[string]tally // by subject, then verdict
}

// expect samples claims evenly from the first n, and takes their subjects.
func (w workload) expect(n, samples int) *expected {
	e, rng := &expected{findings: map[string]map[string]tally{}}, rand.New(rand.NewPCG(w.seed, uint64(n)))
	subjects := map[int]bool{}
	for range samples {
		sample, found := rng.IntN(n), map[int]bool{}
		w.origins(sample, found)
		e.claims, e.counts = append(e.claims, sample), append(e.counts, len(found))
		if subject := w.statement(w.plan(sample)).subject; !subjects[subject] {
			subjects[subject], e.findings[subjectText(subject)] = true, map[string]tally{}
			e.subjects = append(e.subjects, subjectText(subject))
		}
	}
	for s, claims := range w.claimsOn(subjects, n) {
		observers, cited := map[int]bool{}, map[int]bool{}
		for _, c := range claims {
			p, beneath := w.plan(c), map[int]bool{}
			if w.origins(c, beneath); p.kind != claim.Relay && len(beneath) == 1 && beneath[p.agent] {
				observers[p.agent] = true
			}
			maps.Copy(cited, beneath)
		}
		e.findings[subjectText(s.subject)][verdictText(s.verdict)] = tally{len(observers), len(cited), len(claims)}
	}
	return e
}

// claimsOn goes through the first n claims for those on some subjects.
func (w workload) claimsOn(subjects map[int]bool, n int) map[statement][]int {
	found := map[statement][]int{}
	var mu sync.Mutex
	var workers sync.WaitGroup
	for first, step := 0, runtime.GOMAXPROCS(0); first < step; first++ {
		workers.Go(func() {
			for c := first; c < n; c += step {
				if s := w.statement(w.plan(c)); subjects[s.subject] {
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
