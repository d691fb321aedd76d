package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// bundle returns a copy of the lab's present records.
func (w *world) bundle() *identity.Registry {
	registry := w.lab.Registry()
	_, err := registry.Add(w.registry.View().Records()...)
	w.must(err)
	return registry
}

// The founders come back with the records of the lab's first day, and the lab takes some seconds to find them.
func TestFoundersWithOldRecordsWaitToBeFound(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		founders int
		wiped    bool
	}{{1, true}, {2, true}, {1, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, setup{nodes: 5, newcomer: func(rank int) bool { return rank >= c.founders }})
			founders := w.all[:c.founders]
			each(founders, (*node).start)
			w.within(5*time.Second, "ready", w.allReady)
			putBack, bundles := founders[0].image(), []*identity.Registry{w.bundle(), w.bundle()}
			w.startAll(time.Second)
			w.fill(w.all[4], 100)
			w.converge(20 * time.Second)
			w.run(10 * time.Second)
			w.split(w.isolate(founders))
			for i, n := range founders {
				if n.bundle = bundles[i]; c.wiped {
					n.wipe()
				} else {
					putBack()
					n.cutPower()
				}
			}
			each(founders, (*node).start)
			w.run(time.Second)
			if c.founders == 1 {
				founders[0].input(func(now time.Duration) {
					founders[0].machine.Cancel(founders[0].machine.Confirm(now, nil, nil, func() { t.Error("its own disk was taken for enough") }))
				})
			}
			w.keepRefusing("listens", founders...)
			w.heal()
			w.converge(10 * time.Second)
		})
	}
}

func TestALabWithOldRecordsStartsOnceNobodyHasCalled(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 2})
	each(w.all, func(n *node) { n.bundle = w.bundle() })
	each(w.all, (*node).start)
	w.within(31*time.Second, "ready", w.allReady)
	// One disk that is sound knows the roster, as does one of two after a power cut.
	for _, stop := range []func(){w.all[0].wipe, func() { each(w.all, (*node).kill) }, func() { each(w.all, (*node).cutPower) }} {
		stop()
		w.startAll(time.Second)
		w.within(3*time.Second, "ready", w.allReady)
	}
}
