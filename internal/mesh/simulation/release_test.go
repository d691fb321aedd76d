package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/protocol"
)

// Claims that have waited long in the pool are a backlog, however many leave it at once. They show no overload.
func TestReleasingOldClaimsIsNoOverload(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	top, leaf := w.all[0], w.all[1]
	root := w.newClaim(leaf, nil)
	for range 5000 {
		leaf.ingest(w.newClaim(leaf, []int32{root}), protocol.Local{})
	}
	w.run(10 * time.Second)
	w.delay = func(from, _ int) time.Duration { return time.Duration(1+from*700) * time.Millisecond }
	leaf.publish()
	leaf.ingest(root, protocol.Local{})
	for until := w.now + 3*time.Second; w.now < until; w.run(10 * time.Millisecond) {
		if top.publish(); leaf.status().Overloaded || top.status().Overloaded {
			t.Fatalf("overloaded at %v", w.now)
		}
	}
	w.converge(10 * time.Second)
}
