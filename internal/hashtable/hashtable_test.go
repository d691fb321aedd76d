package hashtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Three numbers share each key, and two keys each tag. The tags cluster, also across the table's end.
func keyOf(number uint32) uint32 { return number % 300 }
func tagOf(key uint32) uint32    { return (key/2*(key/2) - 900) << 17 }
func has(key uint32) Match       { return func(number uint32) bool { return keyOf(number) == key } }

func put(t *Table, number uint32) (replaced uint32) {
	place := t.Seek(tagOf(keyOf(number)), has(keyOf(number)))
	t.Set(place, number)
	return place.Number
}

func TestTableActsAsAMap(t *testing.T) {
	for _, table := range []Table{{}, New(77)} {
		rng, model := rand.New(rand.NewPCG(1, 1)), map[uint32]uint32{}
		for step := range 100_000 {
			number := 1 + rng.Uint32N(900)
			key, got := keyOf(number), uint32(0)
			want := model[key]
			switch rng.IntN(3) {
			case 0:
				got = table.Get(tagOf(key), has(key))
			case 1:
				got, model[key] = put(&table, number), number
			case 2:
				got = table.Take(tagOf(key), has(key))
				delete(model, key)
			}
			if got != want || table.Len() != len(model) {
				t.Fatalf("got %d of %d, want %d of %d", got, table.Len(), want, len(model))
			}
			if step%10_000 == 9_999 {
				if got, want := slices.Sorted(table.Numbers()), slices.Sorted(maps.Values(model)); !slices.Equal(got, want) {
					t.Fatalf("it holds %v, want %v", got, want)
				}
				table.Clear()
				clear(model)
			}
		}
	}
}

func TestACopyFollowsTheWriterUntilItIsDetached(t *testing.T) {
	var table Table
	put(&table, 1)
	view := table
	put(&table, 2)
	table.Detach()
	put(&table, 3)
	put(&table, 301)
	if got := slices.Sorted(view.Numbers()); !slices.Equal(got, []uint32{1, 2}) {
		t.Errorf("the copy holds %v", got)
	}
	if got := slices.Sorted(table.Numbers()); !slices.Equal(got, []uint32{2, 3, 301}) {
		t.Errorf("the table holds %v", got)
	}
}
