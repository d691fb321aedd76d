package simulation

import (
	"fmt"
	"testing"
	"time"
)

// A node that has just become ready would otherwise date its first claims by its own clock, however wrong.
func TestANodeHasHeardTheClocksOfAllThatItCovers(t *testing.T) {
	for _, spread := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, nodes := range []int{3, 5, 14} {
			t.Run(fmt.Sprint(nodes, " nodes that start within ", spread), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, setup{nodes: nodes})
				w.startAll(spread)
				for range 3000 {
					w.run(time.Millisecond)
					for _, n := range w.awake() {
						if s := n.status(); s.Time.Hosts < s.Connected {
							t.Fatalf("at %v, rank %d covers %d hosts, and has heard %d clocks", w.now, n.rank, s.Connected, s.Time.Hosts)
						}
					}
				}
			})
		}
	}
}
