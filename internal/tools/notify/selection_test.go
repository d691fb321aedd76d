package notify

import (
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAnOpenSelectionGoesByTheOpenNodesWhereThereAreAny(t *testing.T) {
	for openNodes, want := range []bool{true, false, true} {
		f := client.Finding{Count: 4, Nodes: 3, OpenCount: 2, OpenNodes: openNodes}
		if got := (selection{MinNodes: 2, Open: true}).reachedBy(f); got != want {
			t.Errorf("with %d open nodes it gives %v", openNodes, got)
		}
	}
}
