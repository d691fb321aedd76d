package coverage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func someMarks(rng *rand.Rand, count, distinct int) []time.Duration {
	marks := make([]time.Duration, count)
	for i := range marks {
		marks[i] = time.Duration(rng.IntN(distinct))
	}
	return marks
}

func TestNthAgreesWithASort(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		marks := someMarks(rng, 1+rng.IntN(50), 1+rng.IntN(80))
		sorted := slices.Sorted(slices.Values(marks))
		index := rng.IntN(len(marks))
		if got := nth(marks, index); got != sorted[index] {
			t.Fatalf("%d has %d at %d", sorted, got, index)
		}
	}
}

func BenchmarkNth(b *testing.B) {
	all, marks := someMarks(rand.New(rand.NewPCG(1, 2)), 101_000, 200), make([]time.Duration, 1000)
	for name, find := range map[string]func(){"sort": func() { slices.Sort(marks) }, "select": func() { nth(marks, len(marks)/2) }} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				copy(marks, all[i%100*1000:])
				find()
			}
		})
	}
}
