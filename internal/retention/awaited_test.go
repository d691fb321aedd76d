package retention

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/store"
)

func prefixAt(clock uint64) (p store.Prefix) {
	binary.BigEndian.PutUint64(p[:], clock)
	return p
}

func (a Awaited) covers(p store.Prefix) bool {
	return slices.ContainsFunc(a, func(s Span) bool { return comparePrefixes(s.From, p) <= 0 && comparePrefixes(p, s.To) <= 0 })
}

func TestAwaitedStaysShortAndLeavesNoParentOut(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var all []store.Prefix
	var merged Awaited
	for range 5 {
		own := make([]store.Prefix, mostSpans*7/10)
		for i := range own {
			own[i] = prefixAt(rng.Uint64N(2)*1000*second + rng.Uint64N(second))
			own[i][13] = byte(i)
		}
		all, merged = append(all, own...), merged.Merge(Awaited{}.With(own...))
		if len(merged) > mostSpans || slices.ContainsFunc(all, func(p store.Prefix) bool { return !merged.covers(p) }) {
			t.Fatalf("%d spans do not stand for %d parents", len(merged), len(all))
		}
	}
	if merged.covers(prefixAt(500 * second)) {
		t.Error("the longest gap is covered")
	}
	if !slices.Equal(merged.With(all...), merged) || !slices.Equal(awaitedIn(noteOf(Cut{Horizon: 1}, merged)), merged) {
		t.Error("it changes when it is merged with what it covers, or is stored")
	}
}

func TestThousandsOfAwaitedParentsSpareNoOtherClaim(t *testing.T) {
	parents := make([]store.Prefix, 4000)
	for i := range parents {
		parents[i] = prefixAt(uint64(i) * second)
	}
	if slices.ContainsFunc(Awaited{}.With(parents...), func(s Span) bool { return s.From != s.To }) {
		t.Error("some spans are joined")
	}
}
