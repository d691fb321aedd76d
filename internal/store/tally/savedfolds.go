package tally

// Readers leave here what they have worked out about a large finding, so that a restart does not have them go over it again.
// It is committed with the rest of the index, so no crash leaves one that has a claim, or knows of a drop, which the index lacks.

// SavedFold is bytes that only readers understand. A finding has a few slots for them, until it is dead.
type SavedFold struct {
	Finding uint64
	Slot    uint8
	Value   []byte
}

func savedFoldKey(finding uint64, slot uint8) []byte { return append(seqKey(nil, finding), slot) }

// SaveFold replaces what a slot had.
func (w *Writer) SaveFold(f SavedFold) { w.folds.Put(savedFoldKey(f.Finding, f.Slot), f.Value) }

// SavedFold returns the value in a slot, or nothing.
func (ix *Index) SavedFold(finding uint64, slot uint8) ([]byte, error) {
	value, _, err := ix.folds.Get(savedFoldKey(finding, slot), nil)
	return value, err
}
