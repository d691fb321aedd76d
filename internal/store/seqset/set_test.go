package seqset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetAnswersAsAMapDoes(t *testing.T) {
	for seed := range uint64(24) {
		rng := rand.New(rand.NewPCG(seed, 1))
		base, span := []uint64{0, 1<<40 - 70_000}[seed%2], []uint64{3000, 200_000, 3_000_000}[seed%3]
		draw := func() uint64 { return base + rng.Uint64N(span) }
		s, want := new(Set), map[uint64]bool{}
		for range 6 {
			for range rng.IntN(6000) {
				seq, add := draw(), rng.IntN(3) > 0
				if add && s.Add(seq) == want[seq] || !add && s.Remove(seq) != want[seq] {
					t.Fatalf("seed %d: changing %d gave the wrong report", seed, seq)
				}
				want[seq] = add
			}
			from, other := draw(), Of(draw(), draw())
			to, into := from+rng.Uint64N(70_000), []*Set{s, other}[rng.IntN(2)]
			into.AddRange(from, to)
			for seq := from; seq < to; seq++ {
				want[seq] = into == s
			}
			for seq := range other.From(0) {
				want[seq] = false
			}
			before, rest := s.Len(), s.Clone()
			rest.Subtract(other)
			parsed, err := Parse(rest.Append(nil))
			if err != nil || s.Len() != before {
				t.Fatalf("seed %d: error %v, or a change to its clone reached it", seed, err)
			}
			maps.DeleteFunc(want, func(_ uint64, in bool) bool { return !in })
			sorted := slices.Sorted(maps.Keys(want))
			if s = parsed; !slices.Equal(slices.Collect(s.From(0)), sorted) || s.Len() != uint64(len(sorted)) {
				t.Fatalf("seed %d: it has other members", seed)
			}
			for _, seq := range []uint64{0, 1 << 62, from, to, draw(), draw(), draw() &^ (pageSize - 1), draw() | (pageSize - 1)} {
				i, in := slices.BinarySearch(sorted, seq)
				next, hasNext := s.Next(seq)
				prev, hasPrev := s.Prev(seq)
				if s.Contains(seq) != in || s.Below(seq) != uint64(i) ||
					hasNext != (i < len(sorted)) || hasNext && next != sorted[i] || hasPrev != (i > 0) || hasPrev && prev != sorted[i-1] {
					t.Fatalf("seed %d: it answers wrongly around %d", seed, seq)
				}
			}
		}
	}
}

func TestAFormThatIsCutShortIsRefused(t *testing.T) {
	dense := new(Set)
	dense.AddRange(5, 5000)
	for _, s := range []*Set{Of(1, 2), dense} {
		b := s.Append(nil)
		for _, n := range []int{1, 2, len(b) - 1} {
			if _, err := Parse(b[:n]); err == nil {
				t.Errorf("%d of %d bytes were taken", n, len(b))
			}
		}
	}
}
