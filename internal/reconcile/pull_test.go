package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
)

// drawSide draws a subset: nearly any share of the ids, perhaps only up to some clock.
func drawSide(t *rapid.T, rng *rand.Rand, ids []claim.ID) []claim.ID {
	share := rapid.SampledFrom([]float64{1, 0.999, 0.97, 0.5, 0.03, 0}).Draw(t, "share")
	cut, end := rapid.Bool().Draw(t, "cut"), drawClock(t, ids)
	return where(ids, func(id claim.ID) bool { return rng.Float64() < share && (!cut || id.Clock() < end) })
}

func drawWindow(t *rapid.T, ids []claim.ID) Window {
	if rapid.Bool().Draw(t, "skip") {
		return Window{From: drawClock(t, ids), To: drawClock(t, ids)}
	}
	return Window{}
}

func difference(ids []claim.ID, less *Memory, skip Window) []claim.ID {
	return sorted(where(ids, func(id claim.ID) bool { return !less.Has(id) && !skip.contains(id.Clock()) }))
}

func TestPullEqualsThePlainDifference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		ourIDs, theirIDs, skip := drawSide(t, rng, ids), drawSide(t, rng, ids), drawWindow(t, ids)
		ours, theirs := memoryOf(t, ourIDs), memoryOf(t, theirIDs)
		got := pull(t, ours.Tree(), theirs.Tree(), skip, nil)
		if want := difference(theirIDs, ours, skip); !slices.Equal(got.missing, want) {
			t.Fatalf("found %d ids, want %d", len(got.missing), len(want))
		}
	})
}

func TestPullWhileBothSetsGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		theirIDs, skip := drawSide(t, rng, ids), drawWindow(t, ids)
		ours, theirs := memoryOf(t, drawSide(t, rng, ids)), memoryOf(t, theirIDs)
		got := pull(t, ours.Tree(), theirs.Tree(), skip, func(found []claim.ID) {
			for _, id := range found {
				ours.Insert(id)
			}
			for range len(ids) / 20 {
				ours.Insert(ids[rng.IntN(len(ids))])
				theirs.Insert(ids[rng.IntN(len(ids))])
			}
		})
		if left := difference(theirIDs, ours, skip); len(left) > 0 {
			t.Fatalf("%d ids that the peer began with were not found", len(left))
		}
		for i, id := range got.missing {
			if !theirs.Has(id) || i > 0 && id.Compare(got.missing[i-1]) <= 0 {
				t.Fatalf("id %d, %v, is invented or out of order", i, id)
			}
		}
	})
}

// Large differences take many rounds, lists that go on, and ids that wait for earlier spans.
func TestLargePulls(t *testing.T) {
	const size = 200_000
	steady, flood := steadyIDs(1, size), floodIDs(1, size)
	all := func(int) bool { return true }
	for _, c := range []struct {
		name          string
		ids           []claim.ID
		ours, theirs  func(i int) bool
		rounds, perID int // at most; perID is bytes for each id that differs
	}{
		{"from nothing", steady, func(int) bool { return false }, all, 12, 35},
		{"10 recent", steady, func(i int) bool { return i < size-10 }, all, 5, 150},
		{"100,000 recent", steady, func(i int) bool { return i < size/2 }, all, 10, 36},
		{"100,000 ahead", steady, all, func(i int) bool { return i < size/2 }, 5, 1},
		{"a split", steady, func(i int) bool { return steady[i][39]&1 == 0 }, func(i int) bool { return steady[i][39]&1 == 1 }, 16, 18},
		{"one scattered", steady, func(i int) bool { return i != 77_777 }, all, 6, 2000},
		{"1,000 scattered", steady, func(i int) bool { return i%200 != 0 }, all, 10, 600},
		{"a flood from nothing", flood, func(int) bool { return false }, all, 12, 35},
		{"10 in a flood", flood, func(i int) bool { return i%20_000 != 0 }, all, 6, 2000},
	} {
		t.Run(c.name, func(t *testing.T) {
			ours, theirs := NewMemory(), NewMemory()
			var want []claim.ID
			differences := 0
			for i, id := range c.ids {
				weHold, theyHold := c.ours(i) && ours.Insert(id), c.theirs(i) && theirs.Insert(id)
				if theyHold && !weHold {
					want = append(want, id)
				}
				if weHold != theyHold {
					differences++
				}
			}
			got := pull(t, ours.Tree(), theirs.Tree(), Window{}, nil)
			if !slices.Equal(got.missing, want) {
				t.Fatalf("found %d ids, want %d", len(got.missing), len(want))
			}
			t.Logf("%d rounds, %d bytes a difference", got.rounds, got.bytes/differences)
			if got.rounds > c.rounds || got.bytes > c.perID*differences {
				t.Errorf("want at most %d rounds and %d bytes", c.rounds, c.perID)
			}
		})
	}
}

func TestSkippingTheLastSecondsTakesOneRoundAndSeesTheFuture(t *testing.T) {
	ids := steadyIDs(1, 50_000)
	now := ids[len(ids)-1].Clock() + 1
	skip := Window{From: now - 3_000_000, To: now}
	ours, theirs := memoryOf(t, ids[:len(ids)-500]), memoryOf(t, ids)
	if got := pull(t, ours.Tree(), theirs.Tree(), skip, nil); got.rounds != 1 || got.bytes > 50 || len(got.missing) > 0 {
		t.Errorf("equal but for the window: %+v", got)
	}
	future := claim.MakeID(now, [32]byte{})
	theirs.Insert(future)
	if got := pull(t, ours.Tree(), theirs.Tree(), skip, nil); !slices.Equal(got.missing, []claim.ID{future}) {
		t.Errorf("found %v, want %v", got.missing, future)
	}
}
