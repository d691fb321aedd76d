package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/coverage"
)

// Some nodes freeze with all their clocks, while their watermarks are fresh. Another acknowledges claims and is wiped.
// When they wake, it reaches only them. The world checks that a ready node holds all that it has acknowledged.
func TestFrozenPeersAdmitNobodyByTheirOldWatermarks(t *testing.T) {
	t.Parallel()
	for _, frozen := range []int{1, 2} {
		for _, still := range []time.Duration{8 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(frozen, " for ", still), func(t *testing.T) {
				t.Parallel()
				w := running(t, setup{nodes: 7, rate: 50})
				w.run(10 * time.Second)
				wiped, peers := w.all[6], w.all[6-frozen:6]
				for range 2 {
					each(peers, (*node).pause)
					w.run(still - time.Second)
					wiped.wipe()
					w.split(w.isolate(w.all[6-frozen:]))
					wiped.start()
					w.run(time.Second)
					for _, peer := range peers {
						peer.thaw(still)
					}
					w.noneIsReadyFor(20*time.Second, []*node{wiped})
					if wiped.state.Trusted || len(wiped.store.log) == 0 {
						t.Fatalf("it has %d claims, and its state is %+v", len(wiped.store.log), wiped.state)
					}
					w.heal()
					w.within(time.Minute, "ready", w.allReady)
					w.run(10 * time.Second)
				}
			})
		}
	}
}

// thaw resumes a paused node whose clocks have stood still for so long. Nothing can tell it that, so its own watermarks are too young
// until they lapse, which the guarantees state as a limit.
func (n *node) thaw(still time.Duration) {
	n.zero, n.skew, n.deceivedUntil = n.zero-still, n.skew-still, n.w.now+coverage.Lifetime
	n.resume()
}
