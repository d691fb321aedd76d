package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestNodesThatAreAllRetiredStayOneLab(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, rate: 50})
	each(w.all, w.retire)
	w.run(10 * time.Second)
	w.converge(5 * time.Second)
}

func TestANewcomerToALabThatIsAllRetiredCatchesUpFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 5, newcomer: func(rank int) bool { return rank == 2 }})
	old, fresh := slices.Delete(slices.Clone(w.all), 2, 3), w.all[2]
	each(old, (*node).start)
	w.within(5*time.Second, "ready", w.allReady)
	w.fill(old[0], 1000)
	each(old, w.retire)
	w.split(w.isolate(old))
	fresh.start()
	w.keepRefusing("empty", fresh)
	w.heal()
	w.within(5*time.Second, "ready", func() error { return unless(fresh.status().Ready) })
	w.must(fresh.has(1000)())
	w.within(time.Second, "the whole roster", func() error { return unless(fresh.status().Roster == 1) })
}
