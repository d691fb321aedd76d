package protocol

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

type sortedIDs struct {
	Store
	ids []claim.ID
}

func (s sortedIDs) IDs(after claim.ID, limit int) ([]claim.ID, error) {
	i, found := slices.BinarySearchFunc(s.ids, after, claim.ID.Compare)
	if found {
		i++
	}
	return s.ids[i:min(len(s.ids), i+limit)], nil
}

func TestAFetchGetsEveryIDWithItsPrefixes(t *testing.T) {
	crowded := rapid.Custom(func(t *rapid.T) claim.ID {
		return claim.ID{7: rapid.ByteMax(20).Draw(t, "clock"), 13: rapid.ByteMax(2).Draw(t, "hash"), 39: rapid.ByteMin(1).Draw(t, "tail")}
	})
	sorted := rapid.Map(rapid.SliceOfN(crowded, 0, 400), func(ids []claim.ID) []claim.ID {
		slices.SortFunc(ids, claim.ID.Compare)
		return slices.Compact(ids)
	})
	rapid.Check(t, func(t *rapid.T) {
		held := sorted.Draw(t, "held")
		var prefixes []wire.Prefix
		for _, id := range sorted.Draw(t, "fetched") {
			prefixes = append(prefixes, wire.PrefixOf(id))
		}
		want := slices.DeleteFunc(slices.Clone(held), func(id claim.ID) bool { return !slices.Contains(prefixes, wire.PrefixOf(id)) })
		if got, err := idsWith(sortedIDs{ids: held}, prefixes); err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	})
}
