package pool

import (
	"math/rand/v2"
	"testing"
)

func TestSlotTableActsAsAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	keyOf := func(slot Slot) poolKey { return poolKey(slot%300)*poolKey(slot%300) - 9 } // clusters, and wraps round
	table, model := newSlotTable(keyOf), map[poolKey]Slot{}
	for range 100_000 {
		slot := Slot(1 + rng.IntN(900))
		key, got := keyOf(slot), Slot(0)
		want := model[key]
		switch rng.IntN(3) {
		case 0:
			got = table.get(key)
		case 1:
			got, model[key] = table.put(slot), slot
		case 2:
			got = table.take(key)
			delete(model, key)
		}
		if got != want || table.used != len(model) {
			t.Fatalf("got %d of %d, want %d of %d", got, table.used, want, len(model))
		}
	}
}
