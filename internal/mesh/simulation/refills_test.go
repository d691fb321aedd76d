package simulation

import (
	"testing"
	"time"
)

func (n *node) savedRefill() uint64 {
	if !n.state.Trusted {
		return 0
	}
	return n.refilledAt
}

func TestANodeThatCountsARefilledOneKnowsOfItsRefill(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6})
	for round := range uint64(20) {
		each(w.all, (*node).kill)
		wiped := w.sample(2)
		for _, n := range wiped {
			n.wipe()
			n.refilledAt = round + 1
		}
		w.startAll(time.Second)
		for waited := time.Duration(0); w.connectedAre(6)() != nil || len(w.awake()) < 6; waited += time.Millisecond {
			if w.run(time.Millisecond); waited > time.Minute {
				t.Fatal("not all are counted")
			}
			for _, n := range w.awake() {
				for _, peer := range wiped {
					if n.status().Connected == 6 && n.machine.Health()[peer.peer.Name].RefilledAt != peer.refilledAt {
						t.Fatalf("in round %d, rank %d counts rank %d, and has not heard of its refill", round, n.rank, peer.rank)
					}
				}
			}
		}
		w.run(5 * time.Second)
	}
}
