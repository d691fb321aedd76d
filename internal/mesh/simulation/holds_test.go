package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/holds"
)

func (n *node) setHold(held bool) {
	n.input(func(now time.Duration) { n.machine.SetHold(now, "a backup", held) })
	n.w.within(3*time.Second, "spread", func() error {
		if !n.machine.HoldSpread("a backup") {
			return errors.New("some node has not answered")
		}
		return nil
	})
}

func (w *world) allHeld(want bool) error {
	for _, n := range w.awake() {
		if n.status().Held != want {
			return fmt.Errorf("rank %d is held: %t", n.rank, !want)
		}
	}
	return nil
}

func TestAHoldLastsWhileItIsRenewedAndNoLonger(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	home := w.all[len(w.all)-1]
	for range 2 {
		home.setHold(true)
		w.must(w.allHeld(true))
		w.run(holds.Lease * 2 / 3)
		w.must(w.allHeld(true))
	}
	w.all[0].setHold(false) // the restore was run again there
	w.must(w.allHeld(false))
	home.setHold(true)
	w.must(w.allHeld(true))
	home.kill()
	w.run(holds.Lease + time.Second)
	w.must(w.allHeld(false))
}
