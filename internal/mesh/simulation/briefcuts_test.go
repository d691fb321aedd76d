package simulation

import (
	"fmt"
	"testing"
	"time"
)

// What waited out a brief cut comes late, as it would from a queue.
func TestBriefCutsOfOneNodeAreNotLag(t *testing.T) {
	t.Parallel()
	for rank := range 5 {
		w := running(t, setup{nodes: 5, rate: 100})
		for cut := 200 * time.Millisecond; cut <= time.Second; cut += 50 * time.Millisecond {
			w.run(2500*time.Millisecond + w.upTo(time.Second))
			w.split(w.isolate(w.all[rank : rank+1]))
			w.run(cut)
			w.heal()
		}
		w.run(3 * time.Second)
		atMost(t, fmt.Sprint("publishes refused after cuts of rank ", rank), w.refused, 0)
	}
}
