package simulation

import (
	"fmt"
	"testing"
	"time"
)

// chrony is the rate at which that daemon corrects a clock.
const chrony = 0.083333

// The world checks each watermark against the truth as well.
func TestASlewedClockPassesNoOldViewOffAsFresh(t *testing.T) {
	t.Parallel()
	for rank := range 2 {
		for _, slew := range []float64{-0.1, -chrony, chrony, 0.1} {
			t.Run(fmt.Sprint(rank, " by ", slew), func(t *testing.T) {
				t.Parallel()
				w := running(t, setup{nodes: 2, rate: 20})
				n := w.all[rank]
				n.slewBy(slew)
				w.run(108 * time.Second)
				for delay := time.Second / 2; delay <= 7500*time.Millisecond; delay += time.Second {
					w.delay = func(_, to int) time.Duration { return time.Millisecond + delay*time.Duration(1-(to^rank)) }
					w.run(2 * time.Second)
				}
				atMost(t, "nodes covered over a link that is 7.5 s late", n.status().Connected, 1)
			})
		}
	}
}

func TestASlewedClockCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 1, 15} {
		t.Run(fmt.Sprint("rank ", rank), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 16, rate: 50})
			for _, slew := range []float64{chrony, 0, -0.1, 0.1, -chrony, 0} {
				w.all[rank].slewBy(slew)
				w.run(20 * time.Second)
			}
			atMost(t, "publishes refused", w.refused, 0)
			w.noLapses()
		})
	}
}
