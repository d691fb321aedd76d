package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/holds"
	"tallowreach.example/echomem/internal/mesh/wire"
)

var restoredClocks = manifest.Clocks{Earliest: 5, Latest: 9}

func (n *node) savedHolds() holds.Config {
	return holds.Config{Held: n.holds, Save: func(known []manifest.Hold) error {
		n.holds = known
		return nil
	}}
}

func (n *node) setHold(name string, held bool) {
	n.input(func(now time.Duration) {
		if held {
			n.machine.Holds(now).Place(name, restoredClocks)
		} else {
			n.machine.Holds(now).End(name)
		}
	})
	n.w.within(3*time.Second, "spread", func() error {
		if !n.machine.HoldSpread(name) {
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

func TestAHoldLastsUntilItsRestoreHasEnded(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	home := w.all[len(w.all)-1]
	home.setHold("a backup", true)
	w.must(w.allHeld(true))
	w.run(time.Second)
	for _, n := range w.all {
		n.kill()
	}
	for _, n := range w.all[:len(w.all)-1] {
		n.start()
	}
	w.run(time.Minute)
	w.must(w.allHeld(true))
	w.all[0].setHold("another", true)
	w.all[0].setHold("another", false)
	w.must(w.allHeld(true))
	w.all[0].setHold("a backup", false) // the restore was run again there
	w.must(w.allHeld(false))
	w.run(30 * time.Second)
	home.start()
	w.within(10*time.Second, "released", func() error { return w.allHeld(false) })
}

func TestANodeThatMissedARestoreKnowsWhereItsClaimsCame(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []int{2, 3} {
		w := running(t, setup{nodes: 5})
		home := w.all[2]
		w.split(w.isolate([]*node{w.all[cutOff]}))
		w.run(15 * time.Second)
		home.setHold("a backup", true)
		w.fill(home, 1000)
		home.setHold("a backup", false)
		w.run(time.Minute)
		w.heal()
		w.converge(30 * time.Second)
		w.within(5*time.Second, "released", func() error { return w.allHeld(false) })
		for _, n := range w.all {
			if known := *n.status().Restored; len(known) != 1 || known[0].From != 0 || known[0].To != 1000 || known[0].Brings != restoredClocks {
				t.Errorf("once rank %d is back, rank %d knows of %+v", cutOff, n.rank, known)
			}
		}
	}
}

func TestANodeThatReturnsPlacesNoForgottenHoldAgain(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	home, away := w.all[0], w.all[3]
	home.setHold("the first", true)
	w.run(time.Second)
	away.kill()
	w.run(15 * time.Second)
	home.setHold("the first", false)
	for i := range 20 {
		home.setHold(fmt.Sprint(i), true)
		home.setHold(fmt.Sprint(i), false)
	}
	w.run(30 * time.Second)
	away.start()
	w.within(10*time.Second, "released", func() error { return w.allHeld(false) })
}

func TestAnOldRestorePutsOffNoCutWhileDisksAreRefilled(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 100})
	home, refilled := w.all[0], w.all[3]
	home.setHold("a backup", true)
	w.fill(home, 2000)
	home.setHold("a backup", false)
	w.retain(100, time.Hour)
	w.run(30 * time.Second)
	refilled.wipe()
	refilled.start()
	refilled.lie(func(m wire.Message) wire.Message {
		if s, ok := m.(*wire.Stream); ok && s.Heartbeat != nil && s.Heartbeat.Cuts != nil && s.Heartbeat.Cuts.RestoringAt != 0 {
			t.Fatal("the refilled node tells the lab that a restore runs")
		}
		return m
	})
	w.run(10 * time.Second)
}
