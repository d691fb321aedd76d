package reconcile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
)

var benchSize = flag.Int("ids", 200_000, "the size of the sets in benchmarks; a million ids take about 150 MB")

// benchmarkPull times each kind of difference: the peer holds all of the sorted ids, and we lack some.
func benchmarkPull(b *testing.B, ids []claim.ID) {
	theirs := memoryOf(b, ids).Tree()
	run := func(b *testing.B, lacking []claim.ID) {
		timePull(b, memoryOf(b, without(ids, lacking)).Tree(), theirs, lacking)
	}
	for _, n := range []int{0, 10, 1000, 100_000} {
		b.Run(fmt.Sprintf("recent=%d", n), func(b *testing.B) { run(b, ids[len(ids)-n:]) })
	}
	for _, n := range []int{1, 10, 1000, 100_000} {
		b.Run(fmt.Sprintf("scattered=%d", n), func(b *testing.B) {
			var lacking []claim.ID
			for _, i := range rand.New(rand.NewPCG(2, 0)).Perm(len(ids))[:n] {
				lacking = append(lacking, ids[i])
			}
			run(b, sorted(lacking))
		})
	}
}

func without(ids, lacking []claim.ID) []claim.ID {
	return where(ids, func(id claim.ID) bool {
		if len(lacking) > 0 && id == lacking[0] {
			lacking = lacking[1:]
			return false
		}
		return true
	})
}

func timePull(b *testing.B, ours, theirs *Tree, lacking []claim.ID) {
	var got outcome
	for b.Loop() {
		got = pull(b, ours, theirs, Window{}, nil)
	}
	if !slices.Equal(got.missing, lacking) {
		b.Fatalf("found %d ids, want %d", len(got.missing), len(lacking))
	}
	b.ReportMetric(float64(got.bytes), "wire-B")
	b.ReportMetric(float64(got.rounds), "rounds")
}

// BenchmarkPull times both sides of a whole exchange.
func BenchmarkPull(b *testing.B) { benchmarkPull(b, steadyIDs(1, *benchSize)) }

// BenchmarkFloodPull does the same with every id in one microsecond.
func BenchmarkFloodPull(b *testing.B) { benchmarkPull(b, floodIDs(1, *benchSize)) }

// BenchmarkRefresh times adding one id to the set and its tree.
func BenchmarkRefresh(b *testing.B) {
	ids := steadyIDs(1, *benchSize)
	last := ids[len(ids)-1].Clock()
	for _, backdated := range []bool{false, true} {
		for _, batch := range []int{1, 200, 20_000} {
			b.Run(fmt.Sprintf("backdated=%v/batch=%d", backdated, batch), func(b *testing.B) {
				m, rng := memoryOf(b, ids), rand.New(rand.NewPCG(2, 0))
				for i := 1; b.Loop(); i++ {
					clock := last + uint64(i)*750
					if backdated {
						clock = epoch + rng.Uint64N(last-epoch)
					}
					m.Insert(idAt(rng, clock))
					if i%batch == 0 {
						check(b, m.Tree().Refresh())
					}
				}
			})
		}
	}
}
