package simulation

import (
	"fmt"
	"testing"
	"time"
)

// Each stall outlasts the term of a pull.
func TestANodeAgreesSoonAfterItsDiskHasStalled(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 3} {
		for rank := range nodes {
			for _, stall := range []time.Duration{25 * time.Second, 45 * time.Second, 70 * time.Second} {
				t.Run(fmt.Sprint("rank ", rank, " of ", nodes, " for ", stall), func(t *testing.T) {
					t.Parallel()
					w := running(t, setup{nodes: nodes, rate: 40})
					w.citesHeld, w.all[rank].thawsAt = true, w.now+stall
					w.run(stall)
					atMost(t, "publishes refused", w.refusedBeside(w.all[rank]), 0)
					w.converge(5 * time.Second)
				})
			}
		}
	}
}

// A node that cannot write only serves, so it hears no heartbeat on the link. Its own all echo the greeting, which grows old.
func TestALinkThatIsPulledFromOneEndKeepsItsWatermarkFresh(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, noTree: true})
	w.all[0].store.full = true
	w.batch(w.all[1], 1)
	w.run(10 * time.Second)
	for range 300 {
		w.run(time.Second)
		atMost(t, "nodes that are not covered", w.nodes-w.all[1].status().Connected, 0)
	}
}
