package simulation

import (
	"testing"
	"time"
)

func TestImportedClaimsSpreadWithoutAPull(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	received, leaf := w.received(), w.all[w.nodes-1]
	repaired := w.repaired()
	for range 500 {
		leaf.ingest(w.newClaim(leaf, w.chooseParents(leaf)))
	}
	w.converge(time.Second)
	atMost(t, "blocks received for each gained", received(), 1)
	atMost(t, "pulled", w.repaired()-repaired, 0)
}

// Claims that have waited long in the pool show no overload, however many leave it at once over a slow link.
func TestReleasingOldClaimsIsNoOverload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 2})
	w.delay = func(from, _ int) time.Duration { return time.Duration(1+from*700) * time.Millisecond }
	w.startAll(time.Second)
	w.within(60*time.Second, "one tree", w.oneTree)
	first, leaf := w.all[0], w.all[1]
	root := w.newClaim(leaf, nil)
	for range 5000 {
		leaf.ingest(w.newClaim(leaf, []int32{root}))
	}
	w.run(10 * time.Second)
	leaf.publish()
	leaf.ingest(root)
	for until := w.now + 3*time.Second; w.now < until; w.run(10 * time.Millisecond) {
		first.offer(1, func() {})
		leaf.offer(1, func() {})
	}
	w.converge(10 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}
