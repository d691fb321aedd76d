package simulation

import (
	"fmt"
	"testing"
	"time"
)

// The peers have dropped a lone witness, whose finding has since gone on at the leaving node. That is drained before
// it has collected, or in the moment after.
func TestADrainAroundACollectionLeavesNoOldWitness(t *testing.T) {
	t.Parallel()
	for _, collected := range []bool{false, true} {
		t.Run(fmt.Sprint("collected: ", collected), func(t *testing.T) {
			t.Parallel()
			w := expiring(t, setup{nodes: 4})
			w.citesHeld = true
			leaving := w.all[3]
			first := w.all[0].publish()
			w.run(time.Second)
			leaving.kill()
			leaving.ingest(first)
			w.within(3*grace, "dropped", func() error { return unless(len(w.holding(first)) == 0) })
			w.awaitCut(grace)
			leaving.marking = time.Second
			leaving.start()
			leaving.second(first)
			for was := leaving.store.cut; collected && leaving.store.cut == was; {
				w.run(time.Millisecond)
			}
			done, holders := false, 0
			leaving.input(func(now time.Duration) {
				leaving.machine.Handover(now, nil, func() { done, holders = true, len(w.holding(first))-1 })
			})
			w.within(20*time.Second, "handed over", func() error { return unless(done) })
			atMost(t, "the fewest peers with the old witness", 1, holders)
		})
	}
}

func (w *world) holding(c int32) (nodes []*node) {
	for _, n := range w.awake() {
		if n.store.holds(c) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
