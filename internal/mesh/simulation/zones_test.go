package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
)

func (n *node) moveTo(zone string) {
	n.key.Zone = zone
	n.w.must(n.w.registry.Announce(n.key, n.peer.Address, n.peer.Host))
}

func (w *world) requireZones() {
	record, err := w.lab.Authority.RequireZones()
	w.must(err)
	_, err = w.registry.Add(record)
	w.must(err)
}

// inZones is running for a lab whose ranks are dealt in turn to distant zones.
func inZones(t *testing.T, s setup, zones int, required bool) *world {
	t.Helper()
	zoneOf := make([]int, s.nodes)
	for rank := range zoneOf {
		zoneOf[rank] = rank % zones
	}
	return placedIn(t, s, required, zoneOf...)
}

// placedIn is given each rank's zone. The round trip is 30 ms between the first two zones, and 140 ms between any others.
func placedIn(t *testing.T, s setup, required bool, zoneOf ...int) *world {
	t.Helper()
	s.nodes = len(zoneOf)
	w := newWorld(t, s)
	w.delay = func(from, to int) time.Duration {
		switch a, b := zoneOf[from], zoneOf[to]; {
		case a == b:
			return 500 * time.Microsecond
		case a+b == 1:
			return 15 * time.Millisecond
		}
		return 70 * time.Millisecond
	}
	for _, n := range w.all {
		n.moveTo(fmt.Sprint("zone", zoneOf[n.rank]))
	}
	if required {
		w.requireZones()
	}
	w.startAll(time.Second)
	w.within(time.Minute, "ready", w.allReady)
	w.run(10 * time.Second)
	return w
}

func (w *world) zone(name string) []*node {
	return slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n.key.Zone != name })
}

// zonesHolding counts the zones in which a running node has a claim, accepted or pending.
func (w *world) zonesHolding(c int32) int {
	zones := map[string]bool{}
	for _, n := range w.awake() {
		if n.store.durable(c) || n.store.waits(c) {
			zones[n.key.Zone] = true
		}
	}
	return len(zones)
}

// localAtOnce checks that a publish on n is answered with no wait and no second copy.
func (w *world) localAtOnce(n *node) {
	w.t.Helper()
	c := n.publish()
	if sc := w.claims[c]; sc.acknowledgedAt == 0 || sc.stored || n.status().OneCopy == 0 {
		w.t.Fatalf("on rank %d: answered at %v, stored %v, gauge %d", n.rank, sc.acknowledgedAt, sc.stored, n.status().OneCopy)
	}
}

// goesOnWithout wants no stored claim lost, and a second copy of all that the other nodes have published from the first on.
func (w *world) goesOnWithout(gone []*node, first int) {
	w.t.Helper()
	w.run(5 * time.Second)
	w.converge(time.Minute)
	w.run(confirmTimeout)
	for c, sc := range w.claims[first:] {
		if !sc.copied && !slices.Contains(gone, sc.publisher) {
			w.t.Fatalf("claim %d, on rank %d at %v, got no second copy", first+c, sc.publisher.rank, sc.publishedAt)
		}
	}
}

func TestAZoneThatIsCutOffAndLostTakesNoStoredClaim(t *testing.T) {
	t.Parallel()
	for lost := range 3 { // the first two have a root each
		t.Run(fmt.Sprint("zone", lost), func(t *testing.T) {
			t.Parallel()
			w := inZones(t, setup{nodes: 18, rate: 100}, 3, lost != 1)
			gone, first := w.zone(fmt.Sprint("zone", lost)), len(w.claims)
			w.citesHeld = true
			w.split(w.isolate(gone))
			w.run(4 * time.Second)
			for _, n := range gone {
				w.localAtOnce(n)
			}
			w.must(w.onlyWarned(health.Zones, "", func(n *node) bool { return lost == 1 || slices.Contains(gone, n) }))
			w.run(6 * time.Second)
			for _, n := range gone {
				n.wipe()
			}
			w.goesOnWithout(gone, first)
		})
	}
}

// An import is a publish that does not wait, so this holds for its claims too.
func TestWhatOneZoneHeldAloneReachesAnotherAfterTheHeal(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 9}, 3, true)
	n := w.all[5]
	w.split(w.isolate(w.zone(n.key.Zone)))
	accepted, pending := n.publish(), w.orphans(n, 1)[0]
	w.run(time.Minute)
	if w.claims[accepted].copied || w.claims[pending].copied || n.status().OneCopy < 2 {
		t.Fatalf("a copy in the same zone was counted; the gauge is %d", n.status().OneCopy)
	}
	w.heal()
	w.within(time.Minute, "made up for", func() error { return unless(n.status().OneCopy == 0) })
	w.must(unless(w.zonesHolding(accepted) > 1 && w.zonesHolding(pending) > 1))
	w.storedWithin(time.Second, n.publish())
	w.within(5*time.Second, "well", func() error { return w.onlyWarned(health.Zones, "", func(*node) bool { return false }) })
}

func TestTheNearestZoneConfirms(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 24}, 4, true)
	for range 2 { // and after the links have been idle
		for _, n := range slices.Concat(w.zone("zone0"), w.zone("zone1")) {
			w.storedWithin(60*time.Millisecond, n.publish())
		}
		w.run(time.Minute)
	}
}

// With no tree, a node hears of the others only as often as it compares with one.
func TestQuietZonesAreNotTakenForLost(t *testing.T) {
	t.Parallel()
	for _, s := range []setup{{nodes: 30}, {nodes: 30, noTree: true}} {
		w := inZones(t, s, 2, true)
		for _, n := range w.all[3:] { // so that most comparisons are within one zone
			n.moveTo("zone0")
		}
		for range 10 {
			w.run(5*time.Second + w.upTo(time.Second))
			w.must(w.onlyWarned(health.Zones, "", func(*node) bool { return false }))
			w.storedWithin(time.Second, w.sample(1)[0].publish())
		}
	}
}

func TestAZoneThatStartsLateIsLinked(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"zone1", "zone2"} {
		w := placedIn(t, setup{}, true, 0, 0, 0, 1, 2)
		w.all[3].kill()
		w.all[4].kill()
		w.run(5 * time.Second)
		w.startAll(time.Second)
		w.run(15 * time.Second)
		w.split(w.isolate(w.zone(lost)))
		for _, n := range w.zone("zone0") {
			w.storedWithin(550*time.Millisecond, n.publish())
		}
	}
}

func TestAChangeOfZoneGetsNewSecondCopies(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 3}, 3, true)
	home, holder, absent := w.all[0], w.all[1], w.all[2]
	absent.kill()
	accepted, pending := home.publish(), w.orphans(home, 1)[0]
	w.within(20*time.Second, "copied", func() error { return unless(w.zonesHolding(pending) == 2 && home.status().OneCopy == 0) })
	holder.moveTo(home.key.Zone)
	w.run(5 * time.Second)
	if home.status().OneCopy == 0 {
		t.Fatal("the gauge is 0, and both copies are in one zone")
	}
	absent.start()
	w.within(time.Minute, "made up for", func() error { return unless(home.status().OneCopy == 0) })
	w.must(unless(w.zonesHolding(accepted) == 2 && w.zonesHolding(pending) == 2))
}

func TestANodeWithNoZoneNeitherGivesNorTakesASecondCopy(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 3}, 3, true)
	unplaced := w.all[1]
	unplaced.moveTo("")
	w.run(5 * time.Second)
	w.localAtOnce(unplaced)
	w.must(w.onlyWarned(health.Zones, "has none", func(n *node) bool { return n == unplaced }))
	w.all[2].kill()
	w.run(5 * time.Second)
	w.localAtOnce(w.all[0])
}

func TestTheLastZoneOfALabThatRequiresTwoGivesNo201(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 2}, 2, true)
	w.all[1].kill()
	w.retire(w.all[1])
	w.run(10 * time.Second)
	w.localAtOnce(w.all[0])
	w.must(w.onlyWarned(health.Zones, "no node in another zone", func(*node) bool { return true }))
}

func TestADrainLeavesTwoZonesWithEveryClaim(t *testing.T) {
	t.Parallel()
	for i := range 16 {
		rank, zones := i/2, 2+i%2
		t.Run(fmt.Sprint("rank ", rank, " in ", zones, " zones"), func(t *testing.T) {
			t.Parallel()
			w := inZones(t, setup{nodes: 12}, zones, true)
			n := w.all[rank]
			c := n.publish()
			if rank%2 == 0 { // a drain begins with whoever has the pool, which is in another zone
				c = w.orphans(n, 1)[0]
			}
			n.machine.LeaveUntil(math.MaxInt64)
			holders := w.drain(n, 20*time.Second)
			n.kill()
			w.must(unless(holders[0].Zone != holders[1].Zone && w.zonesHolding(c) > 1))
		})
	}
}

// The lab is to go on in one zone, which it may since it does not require two.
func TestADrainFindsTwoHostsWhenTheOtherZoneIsLeaving(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 4}, 2, false)
	n := w.all[1]
	c := w.orphans(n, 1)[0]
	for _, o := range w.zone(n.key.Zone) {
		o.machine.LeaveUntil(math.MaxInt64)
	}
	w.drain(n, 20*time.Second)
	w.must(unless(w.all[0].store.adopted[c] && w.all[2].store.adopted[c]))
}

func TestNodesThatAreFarApartWarnUntilZonesAreRequired(t *testing.T) {
	t.Parallel()
	everyone, nobody := func(*node) bool { return true }, func(*node) bool { return false }
	near := running(t, setup{nodes: 6})
	near.must(near.onlyWarned(health.Zones, "", nobody))
	w := inZones(t, setup{nodes: 6}, 2, false)
	w.must(w.onlyWarned(health.Zones, "zones require", everyone))
	w.requireZones()
	w.run(2 * time.Second)
	w.must(w.onlyWarned(health.Zones, "", nobody))
}

// The publisher's keepers are in the zone that is lost. In the first lab it is a root, and has only one.
func TestALostZoneIsPassedOverAsOne(t *testing.T) {
	t.Parallel()
	for _, zones := range [][]int{{0, 0, 1, 1, 2}, {0, 1, 1, 2, 0}} {
		for phase := range time.Duration(4) {
			w := placedIn(t, setup{}, true, zones...)
			w.run(phase * 250 * time.Millisecond)
			w.split(w.isolate(w.zone("zone0")))
			w.storedWithin(650*time.Millisecond, w.zone("zone2")[0].publish())
		}
	}
}

func TestABusyNodeWaitsOneTripToAnotherZone(t *testing.T) {
	t.Parallel()
	w := placedIn(t, setup{}, true, 0, 0, 2, 2)
	var claims []int32
	for range 8 {
		claims = append(claims, w.all[3].publish())
		w.run(10 * time.Millisecond)
	}
	w.run(time.Second)
	for _, c := range claims {
		if sc := w.claims[c]; !sc.stored || sc.confirmedIn > 170*time.Millisecond {
			t.Errorf("claim %d took %v, with a round trip of 140 ms", c, sc.confirmedIn)
		}
	}
}

func TestAMoveOntoTheHoldersHostGetsNewSecondCopies(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, hosts: 3})
	home, holder, absent := w.all[0], w.all[1], w.all[2]
	absent.kill()
	home.publish()
	w.run(5 * time.Second)
	w.must(unless(home.status().OneCopy == 0))
	w.must(w.registry.Announce(home.key, home.peer.Address, holder.peer.Host))
	w.run(5 * time.Second)
	if home.status().OneCopy == 0 || holder.status().OneCopy == 0 {
		t.Fatal("the gauge is 0, and both copies are on one host")
	}
	absent.start()
	w.within(time.Minute, "made up for", func() error { return unless(home.status().OneCopy+holder.status().OneCopy == 0) })
}

func TestPublishesLeaveRoomForAnAuditOnADistantLink(t *testing.T) {
	t.Parallel()
	w := placedIn(t, setup{}, true, 0, 0, 2, 2)
	home := w.all[3]
	w.every(5*time.Millisecond, func() { home.publish() })
	w.run(time.Second)
	c := w.orphans(home, 1)[0]
	holder := w.onlyHolder(c, home)
	holder.wipe()
	w.copiedAgain(20*time.Second, home, c)
}
