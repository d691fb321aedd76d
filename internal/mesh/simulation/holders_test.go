package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestSecondCopiesGoRoundNodesThatAreLeaving(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12, hosts: 12})
	n, staying := w.all[7], w.all[11]
	for _, o := range w.all {
		if o != n {
			o.machine.LeaveUntil(math.MaxInt64)
		}
	}
	pending := w.orphans(n, 1)[0]
	accepted := n.publish()
	w.run(10 * time.Second)
	if w.claims[accepted].copied || w.claims[pending].copied || n.status().OneCopy < 2 {
		t.Fatalf("a leaving node was taken for a second copy; the gauge is %d", n.status().OneCopy)
	}
	staying.machine.LeaveUntil(0)
	w.within(time.Minute, "made up for", func() error { return unless(n.status().OneCopy == 0) })
	w.must(unless(staying.store.waits(pending)))
	for range 3 {
		w.storedWithin(25*time.Millisecond, n.publish())
		w.run(30 * time.Second)
	}
}

func TestTheGaugeRisesWhenTheOtherDiskIsRetired(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"holder", "holder, after a restart", "publisher"} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 3})
			left, gone, absent := w.all[0], w.all[1], w.all[2]
			absent.kill()
			w.run(time.Second)
			publisher := map[bool]*node{false: left, true: gone}[who == "publisher"]
			w.storedWithin(time.Second, publisher.publish())
			if who == "holder, after a restart" {
				left.kill()
				left.start()
			}
			w.within(20*time.Second, "cleared", func() error { return unless(left.status().OneCopy == 0) })
			gone.kill()
			w.retire(gone)
			w.run(10 * time.Second)
			if left.status().OneCopy == 0 {
				t.Fatal("the gauge is 0, and the claim has one copy")
			}
			absent.start()
			w.within(20*time.Second, "cleared", func() error { return unless(left.status().OneCopy == 0) })
		})
	}
}

func TestAnAdoptedClaimGetsALastingCopyAgain(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("old at the loss: ", old), func(t *testing.T) {
			t.Parallel()
			w := expiring(t, setup{nodes: 4})
			home := w.all[3]
			c := w.orphans(home, 1)[0]
			w.drain(home, 20*time.Second)
			w.retire(home)
			home.kill()
			if old {
				w.within(grace, "passed", func() error { return unless(w.mayHaveExpired(c)) })
			}
			lost := w.all[slices.IndexFunc(w.all, func(n *node) bool { return n.store.adopted[c] })]
			lost.wipe()
			lost.start()
			w.run(10 * time.Second)
			w.awaitCut(2 * grace)
			w.awaitCut(2 * grace)
			for range 50 {
				w.run(time.Second)
				if len(w.pooling(c, home)) < 2 {
					t.Fatal("the claim has one copy")
				}
			}
		})
	}
}

// keepReporting tells a node of the frames that are on their way to it, as its driver does.
func (n *node) keepReporting() {
	for _, id := range slices.Sorted(maps.Keys(n.ends)) {
		if e := n.ends[id]; e != nil && len(e.inbox) > 0 && e.inbox[0].at > n.w.now {
			n.input(func(now time.Duration) { n.machine.Arriving(now, id) })
		}
	}
	n.after(500*time.Millisecond, n.keepReporting)
}

func TestAQuestionThatIsSlowToCrossItsLinkIsAnswered(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	n := w.all[1]
	w.all[0].keepReporting()
	n.perByte = 8 * time.Second / (16 * usualBlockBytes) // so the claims take over 8 s
	links := slices.DeleteFunc(slices.Collect(maps.Values(n.ends)), func(e *end) bool { return e.purpose != wire.Copy })
	claims := w.orphans(n, 16)
	w.copiedAgain(2*time.Minute, n, claims[15])
	// A real link that is dropped loses what it has yet to carry.
	if len(links) == 0 || slices.ContainsFunc(links, func(e *end) bool { return e.closed }) {
		t.Error("the link was dropped while its bytes moved")
	}
}

func TestAWipedNodeThatIsAssumedReadyGetsItsPendingClaimsBack(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	n := w.all[2]
	c := w.orphans(n, 1)[0]
	n.wipe()
	w.lastDiskLoss, w.settled = w.now, 0
	n.startAssuming(true)
	w.within(20*time.Second, "given back", func() error { return unless(n.store.waits(c)) })
}

func TestAnOldPendingClaimOutlivesItsNodesDisk(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 4})
	home := w.all[3]
	c := w.orphans(home, 1)[0]
	w.within(grace, "passed", func() error { return unless(w.mayHaveExpired(c)) })
	w.awaitCut(2 * grace)
	w.awaitCut(2 * grace)
	w.copiedAgain(10*time.Second, home, c)
	home.wipe()
	home.start()
	w.awaitCut(2 * grace)
	w.awaitCut(2 * grace)
	if len(w.pooling(c, nil)) < 2 {
		t.Errorf("the claim is in %d pools", len(w.pooling(c, nil)))
	}
}

// The drained node has the only copy, and that is a cached one.
func TestADrainMakesASecondCopyLast(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 5})
	home := w.all[4]
	c := w.orphans(home, 1)[0]
	holders := w.pooling(c, home)
	for _, other := range append(holders[1:], home) {
		delete(other.store.pool, c)
	}
	w.drain(holders[0], 20*time.Second)
	w.retire(holders[0])
	holders[0].kill()
	w.within(grace, "passed", func() error { return unless(w.mayHaveExpired(c)) })
	w.awaitCut(2 * grace)
	w.awaitCut(2 * grace)
	if len(w.pooling(c, nil)) < 2 {
		t.Errorf("the claim is in %d pools", len(w.pooling(c, nil)))
	}
}
