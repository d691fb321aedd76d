package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// orphans has a node publish claims whose parent nobody holds, and waits out the publish.
func (w *world) orphans(n *node, count int) (claims []int32) {
	parent := w.newClaim(n, nil)
	for range count {
		claims = append(claims, w.newClaim(n, []int32{parent}))
	}
	n.ingest(claims...)
	n.confirm(claims...)
	w.run(confirmTimeout + time.Second)
	return claims
}

// pooling returns the running nodes, but for one, in whose pools a claim waits.
func (w *world) pooling(c int32, but *node) []*node {
	return slices.DeleteFunc(w.awake(), func(n *node) bool { return n == but || !n.store.waits(c) })
}

func (w *world) copiedAgain(limit time.Duration, n *node, c int32) {
	w.t.Helper()
	w.within(limit, "copied again", func() error { return unless(len(w.pooling(c, n)) > 0 && n.status().OneCopy == 0) })
}

func TestAPendingClaimIsCopiedAgainWhenItsHoldersAreLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*node){
		"wiped": func(n *node) { n.wipe(); n.start() },
		"dead":  (*node).kill,
	} {
		for when, restart := range map[string]bool{"at once": false, "after its node's restart": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				t.Parallel()
				w := running(t, setup{nodes: 12})
				n := w.all[7]
				c := w.orphans(n, 1)[0]
				if restart {
					n.kill()
					n.start()
				}
				w.run(45 * time.Second) // idle links are closed by now
				for _, holder := range w.pooling(c, n) {
					lose(holder)
				}
				w.run(100 * time.Millisecond)
				w.watchGauge(n, []int32{c})
				w.copiedAgain(10*time.Second, n, c)
			})
		}
	}
}

// No link closes, so only the regular audit can tell.
func TestACopyThatVanishesIsMadeAgain(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	n := w.all[2]
	c := w.orphans(n, 1)[0]
	for _, holder := range w.pooling(c, n) {
		delete(holder.store.pool, c)
	}
	w.copiedAgain(70*time.Second, n, c)
}

func TestTheLastCopyOfARetiredNodesPendingClaimIsCopied(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	n := w.all[3]
	c := w.orphans(n, 1)[0]
	n.kill()
	holders := w.pooling(c, n)
	for _, other := range holders[1:] {
		delete(other.store.pool, c)
	}
	_, err := w.registry.Add(w.lab.Retire(n.peer.Name))
	w.must(err)
	w.copiedAgain(10*time.Second, holders[0], c)
}

func TestAWipedNodeGetsItsPendingClaimsBack(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12})
	n := w.all[7]
	claims, others := w.orphans(n, 1000), w.orphans(w.all[8], 1)
	holders := w.pooling(claims[0], n)
	for _, holder := range holders {
		holder.kill()
	}
	n.wipe()
	n.start()
	w.within(20*time.Second, "ready", func() error { return unless(n.status().Ready) })
	n.kill() // it must not forget whom it has yet to ask
	n.start()
	for _, holder := range holders {
		holder.start()
	}
	w.within(40*time.Second, "given back", func() error {
		return unless(!slices.ContainsFunc(claims, func(c int32) bool { return !n.store.waits(c) }))
	})
	if n.store.waits(others[0]) && n.status().Children == 0 {
		t.Error("it was given another node's claim")
	}
}

func TestARestartDoesNotUndoAPurge(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	n := w.all[2]
	c := w.orphans(n, 1)[0]
	delete(n.store.pool, c)
	for _, o := range w.all {
		o.kill()
		o.start()
		w.run(5 * time.Second)
	}
	w.run(2 * time.Minute)
	if n.store.waits(c) {
		t.Error("the purged claim is back")
	}
}

func TestAnAuditThatCannotReadThePoolIsTriedAgain(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	n := w.all[2]
	w.split(w.isolate([]*node{n}))
	n.store.scanErr = errors.New("a passing error")
	c := w.orphans(n, 1)[0]
	if n.store.scanErr != nil {
		t.Fatal("the error was not met")
	}
	w.watchGauge(n, []int32{c})
	w.heal()
	w.copiedAgain(10*time.Second, n, c)
}

// No single peer has room for all of the restarted node's pool.
func TestARestartSpreadsAFullPoolNoFurther(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8})
	for _, n := range w.all {
		n.poolRoom = 1000
		w.orphans(n, 3)
	}
	n := w.all[5]
	w.orphans(n, n.poolRoom-len(n.store.pool))
	full := func() int {
		return len(slices.DeleteFunc(w.awake(), func(n *node) bool { return len(n.store.pool) < n.poolRoom/2 }))
	}
	w.run(10 * time.Second)
	before := full()
	n.kill()
	n.start()
	w.run(2 * time.Minute)
	atMost(t, "pools that are half full", full(), before)
	atMost(t, "the gauge", int(n.status().OneCopy), 0)
}

func TestFullPoolsAreLeftAlone(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	w.split(func(from, to int) bool { return true })
	for _, n := range w.all {
		n.poolRoom = 2000
		w.orphans(n, n.poolRoom)
	}
	w.heal()
	w.run(time.Minute)
	n := w.all[0]
	before := n.store.ingested
	w.run(time.Minute)
	atMost(t, "blocks sent to a full pool in a minute", n.store.ingested-before, 200)
	if n.status().OneCopy < 2000 {
		t.Errorf("the gauge is %d", n.status().OneCopy)
	}
	for _, n := range w.all {
		n.poolRoom = 0
	}
	w.within(40*time.Second, "copied, once there is room", func() error { return unless(n.status().OneCopy == 0) })
}

func TestAWipedNodeAlsoAsksTheNodesThatItLearnsOfLater(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	n := w.all[2]
	n.wipe()
	n.start()
	w.within(20*time.Second, "ready", func() error { return unless(n.status().Ready) })
	later := w.lab.AddNode("later", "")
	w.byName["later"] = &node{w: w} // it is down
	address, err := later.Address("later.invalid:1", "later.invalid")
	w.must(err)
	_, err = w.registry.Add(later.Record(), address)
	w.must(err)
	w.within(2*time.Minute, "owed by the later node", func() error {
		n.publish()
		return unless(slices.Contains(n.state.Reclaiming, "later"))
	})
}

func TestAPendingClaimIsCopiedAgainWhileOtherNodesKeepStarting(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12})
	each(w.all, func(n *node) { n.poolHalfFull = true }) // so no loan to a root makes a copy
	home := w.all[7]
	c := w.orphans(home, 1)[0]
	restarts := 0
	w.every(150*time.Millisecond, func() {
		n := w.all[8+restarts%4]
		restarts++
		n.kill()
		n.start()
	})
	w.run(3 * time.Second)
	for _, n := range w.pooling(c, home) {
		n.wipe()
	}
	w.copiedAgain(10*time.Second, home, c)
}
