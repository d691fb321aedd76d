package comb

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFoldedHashIsSmallAndEqualModuloTheOrder(t *testing.T) {
	whole := func(words []uint64) *big.Int {
		n := new(big.Int)
		for _, word := range slices.Backward(words) {
			n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(word))
		}
		return n
	}
	rng, l := rand.New(rand.NewPCG(1, 2)), whole(order[:])
	limit := new(big.Int).Lsh(l, 2)
	for i := range 200_000 {
		var x [8]uint64
		for j := range x {
			x[j] = []uint64{0, math.MaxUint64, 1 << 60, 1<<60 - 1, order[j%4], rng.Uint64(), rng.Uint64()}[rng.IntN(2+i%6)]
		}
		folded := fold(x)
		got := whole(folded[:])
		if got.Cmp(limit) >= 0 || new(big.Int).Mod(got.Sub(got, whole(x[:])), l).Sign() != 0 {
			t.Fatalf("%x folds to %x", x, folded)
		}
	}
}
