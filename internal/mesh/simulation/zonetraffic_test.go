package simulation

import (
	"fmt"
	"testing"
	"time"
)

// inNearZones returns a lab whose three zones are as near to each other as its nodes are.
func inNearZones(t *testing.T, s setup) *world {
	w := newWorld(t, s)
	for _, n := range w.all {
		n.moveTo(fmt.Sprint("zone", n.rank%w.hosts%3))
	}
	w.requireZones()
	w.startAll(time.Second)
	w.within(time.Minute, "ready", w.allReady)
	w.run(20 * time.Second)
	return w
}

// countCrossing returns a function that gives the share of the bytes since, among those sent to some nodes, that came from another zone.
func (w *world) countCrossing(counts func(to *node) bool) (share func() float64) {
	var all, crossing float64
	w.carried = func(from, to *node, bytes int) {
		if !counts(to) {
			return
		}
		all += float64(bytes)
		if from.key.Zone != to.key.Zone {
			crossing += float64(bytes)
		}
	}
	return func() float64 { return crossing / all }
}

func TestFewBytesCrossZonesHoweverNearThoseAre(t *testing.T) {
	t.Parallel()
	w := inNearZones(t, setup{nodes: 99, rate: 50})
	crossing := func() float64 {
		share := w.countCrossing((*node).awake)
		w.run(5 * time.Second)
		return share()
	}
	atMost(t, "the share that crosses", crossing(), 0.15)
	for _, n := range w.all[:12] { // among which are the first tree's root and its top in each zone
		n.kill()
	}
	w.run(5 * time.Second)
	atMost(t, "the share that crosses without the tops", crossing(), 0.15)
	w.converge(5 * time.Second)
}

func TestAnEmptyDiskIsFilledFromItsOwnZone(t *testing.T) {
	t.Parallel()
	w := inNearZones(t, setup{nodes: 36})
	w.fill(w.all[5], 6000)
	w.converge(10 * time.Second)
	for _, n := range w.all[20:28] {
		n.wipe()
		share := w.countCrossing(func(to *node) bool { return to == n })
		n.start()
		w.converge(10 * time.Second)
		atMost(t, fmt.Sprint("the share of rank ", n.rank, "'s refill that crosses"), share(), 0.15)
	}
}
