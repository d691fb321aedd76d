package publish

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// The parent's id has a later clock than its date, and the resolver knows only the id.
func TestAPendingResolveClosesItsParentWhateverItsDate(t *testing.T) {
	parents := map[string]func(n *datingNode, at uint64) claim.Claim{
		"an observation that follows a retraction": func(_ *datingNode, at uint64) claim.Claim {
			c := sighting
			c.At, c.After = at, at+second
			return c
		},
		"a conclusion by a slow clock": func(n *datingNode, at uint64) claim.Claim {
			c := conclusionOf(n.say(n.ann, in(time.Second, crashOf(""))))
			c.At = at
			return c
		},
	}
	for name, parent := range parents {
		for level, open := range map[int]int{Version8Level: 1, ParentLevel: 0} { // an older node would not close it
			withDatingNode(t, func(n *datingNode) {
				n.raiseLevel(level)
				block, id := sealedBy(n, n.ann, parent(n, uint64(time.Now().UnixMicro())))
				n.say(n.bob, in(0, resolveOf(id)))
				must(n.Store.Ingest([]claim.Block{block}, store.IngestOptions{}))
				n.want(fmt.Sprint("with ", name, " at level ", level), 1, open)
				n.say(n.ann, dated(time.UnixMicro(int64(id.Clock())), sighting))
				n.want("with another sighting that has the same clock", 1, 1)
			})
		}
	}
}
