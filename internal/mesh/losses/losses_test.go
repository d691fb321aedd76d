package losses

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
)

// A start reads the whole list again only if some claim was known, and so saved.
func TestSomeClaimIsKnownWhileAnyThatWasRecalledIsMissing(t *testing.T) {
	table, lacked := &Table{announce: func() {}}, map[claim.ID]bool{}
	stored := make([]manifest.Loss, 3*most)
	for i := range stored {
		stored[i] = manifest.Loss{ID: claim.ID{byte(i)}, At: 1}
		lacked[stored[i].ID] = true
	}
	table.Recall(slices.Clone(stored))
	for back := 0; back <= len(stored); back += most {
		for _, loss := range stored[:back] {
			lacked[loss.ID] = false
		}
		table.checked(lacked)
		if want := stored[back:min(back+most, len(stored))]; !slices.Equal(table.Tell(), want) {
			t.Fatalf("with %d claims back it knows of %d, and not of the next %d", back, len(table.Tell()), len(want))
		}
	}
}
