package pool

// slotTable is a hash table of the pool's slots. It keeps no keys, since the
// entries have them: at 5 to 11 bytes a slot, it is a third of a map's size.
type slotTable struct {
	cells []Slot // 0 is empty; a power of two of them, at most three quarters used
	used  int
	keyOf func(Slot) poolKey
}

func newSlotTable(keyOf func(Slot) poolKey) slotTable {
	return slotTable{cells: make([]Slot, 8), keyOf: keyOf}
}

// find returns the cell that holds key, or the empty one where it would go.
func (t *slotTable) find(key poolKey) int {
	mask := len(t.cells) - 1
	i := int(key) & mask
	for t.cells[i] != 0 && t.keyOf(t.cells[i]) != key {
		i = (i + 1) & mask
	}
	return i
}

// get returns the slot with a key, or 0.
func (t *slotTable) get(key poolKey) Slot { return t.cells[t.find(key)] }

// put enters a slot under its key, and returns the one that it replaces, or 0.
func (t *slotTable) put(slot Slot) (replaced Slot) {
	if 4*t.used >= 3*len(t.cells) {
		old := t.cells
		t.cells = make([]Slot, 2*len(old))
		for _, kept := range old {
			if kept != 0 {
				t.cells[t.find(t.keyOf(kept))] = kept
			}
		}
	}
	i := t.find(t.keyOf(slot))
	if replaced, t.cells[i] = t.cells[i], slot; replaced == 0 {
		t.used++
	}
	return replaced
}

// take removes the slot with a key and returns it, or 0.
func (t *slotTable) take(key poolKey) Slot {
	mask, hole := len(t.cells)-1, t.find(key)
	taken := t.cells[hole]
	if taken == 0 {
		return 0
	}
	// Move back each later slot that a search could no longer reach across the hole.
	for i := (hole + 1) & mask; t.cells[i] != 0; i = (i + 1) & mask {
		if home := int(t.keyOf(t.cells[i])) & mask; (i-home)&mask >= (i-hole)&mask {
			t.cells[hole], hole = t.cells[i], i
		}
	}
	t.cells[hole] = 0
	t.used--
	return taken
}
