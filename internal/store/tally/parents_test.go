package tally

import (
	"math/rand/v2"
	"testing"
)

func TestAReachBoundsItsDistanceClosely(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		distance := rng.Uint64() >> (8 + rng.IntN(56))
		if most := reachOf(distance).Most(); most < distance || most > distance+distance/4 {
			t.Fatalf("%d is bounded by %d", distance, most)
		}
	}
}
