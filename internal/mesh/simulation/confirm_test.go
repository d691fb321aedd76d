package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func (w *world) storedWithin(limit time.Duration, c int32) {
	w.t.Helper()
	w.run(limit)
	if !w.claims[c].stored {
		w.t.Fatalf("rank %d has no second copy of claim %d after %v", w.claims[c].publisher.rank, c, limit)
	}
}

func TestEveryNodeGetsASecondCopyOnAnotherHost(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{1, 2, 3, 20} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 20, hosts: hosts})
			for _, n := range w.all {
				c := n.publish()
				w.storedWithin(25*time.Millisecond, c)
				w.storedWithin(25*time.Millisecond, n.publish(c))
			}
		})
	}
}

func TestNoSecondCopyWhileTheOtherHostIsAway(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6, hosts: 2})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(5 * time.Second)
	c := w.all[2].publish()
	w.run(time.Minute)
	if w.claims[c].stored {
		t.Fatal("a copy on the same host was taken for a second copy")
	}
	w.heal()
	w.all[2].confirm(c) // a retry
	w.storedWithin(time.Second, c)
}

func TestASecondCopyNeedsTheAncestorsToo(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 2})
	n := w.all[2]
	w.split(w.isolate([]*node{n}))
	w.run(10 * time.Second)
	tip := n.publish()
	for range 200 {
		tip = n.publish(tip)
	}
	w.run(10 * time.Second)
	w.heal()
	w.storedWithin(confirmTimeout, n.publish(tip))
}

func TestAWipedNodePublishesAtOnce(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 7} {
		w := running(t, setup{nodes: 10, rate: 100})
		n := w.all[rank]
		n.wipe()
		n.start()
		w.storedWithin(100*time.Millisecond, n.publish())
		w.converge(5 * time.Second)
	}
}

func TestABatchThatIsSlowToSendGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 2})
	n := w.all[2] // its uplink is on its own host
	w.storedWithin(time.Second, n.publish())
	w.window, w.delay = 1, func(int, int) time.Duration { return 150 * time.Millisecond }
	batch := w.batch(n, 5000)
	n.confirm(batch...)
	w.storedWithin(confirmTimeout, batch[len(batch)-1])
}

// Its peers are each in the middle of a long pull, and have yet to get the claim's ancestors.
func TestASecondCopyInAHealBringsItsAncestors(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	a, b := w.all[0], w.all[1]
	w.split(w.isolate([]*node{a}))
	w.run(6 * time.Second)
	w.fill(b, 30_000)
	tip := b.publish(b.publish(b.publish()))
	a.perBlock = 100 * time.Microsecond
	w.run(3 * time.Second)
	w.heal()
	w.within(5*time.Second, "pulling", func() error { return unless(len(a.store.log) > 0) })
	a.perBlock, a.slowness = 0, 0
	b.tamper = func(message wire.Message) wire.Message { // the pull gets no further
		if _, ok := message.(*wire.Supply); ok {
			return &wire.Records{}
		}
		return message
	}
	w.storedWithin(confirmTimeout, b.publish(tip))
}

func TestAPendingClaimGetsASecondCopy(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	c := w.all[3].publish(w.newClaim(w.all[0], nil))
	w.run(25 * time.Millisecond)
	if !w.claims[c].copied {
		t.Fatal("it has none")
	}
	holders := slices.DeleteFunc(w.awake(), func(n *node) bool { return !n.store.waits(c) })
	atMost(t, "pools that hold it", len(holders), 2)
}

// watchGauge fails if n's gauge is ever 0 while no other disk has one of these claims.
func (w *world) watchGauge(n *node, claims []int32) {
	if n.awake() && n.status().OneCopy == 0 {
		for _, c := range claims {
			if !slices.ContainsFunc(w.all, func(o *node) bool { return o != n && (o.store.durable(c) || o.store.waits(c)) }) {
				w.t.Fatalf("at %v the gauge is 0, and claim %d has one copy", w.now, c)
			}
		}
	}
	w.after(20*time.Millisecond, func() { w.watchGauge(n, claims[len(claims)-min(len(claims), 100):]) })
}

func TestTheGaugeCountsClaimsWithOneCopyAcrossARestart(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	n := w.all[2]
	w.split(w.isolate([]*node{n}))
	claims := append(w.batch(n, 20_000), w.newClaim(n, []int32{w.newClaim(w.all[0], nil)}))
	n.ingest(claims[20_000])
	n.confirm(claims...)
	w.run(3 * time.Second)
	if n.status().OneCopy != 20_001 {
		t.Errorf("the gauge is %d", n.status().OneCopy)
	}
	w.watchGauge(n, claims)
	n.kill()
	n.start()
	w.all[0].perBlock, w.all[1].perBlock = 100*time.Microsecond, 100*time.Microsecond
	w.run(3 * time.Second)
	w.heal()
	w.within(20*time.Second, "cleared", func() error { return unless(n.status().OneCopy == 0) })
	w.run(time.Second)
}

func TestACopyIsVoidOnceItsHolderComesBackWiped(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	n, holder := w.all[1], w.all[0]
	claims := w.batch(n, 20_000)
	n.confirm(claims...)
	w.storedWithin(time.Second, claims[0])
	holder.wipe()
	holder.perBlock = 200 * time.Microsecond
	holder.start()
	w.within(2*time.Second, "pulling", func() error { return unless(len(holder.store.log) > 0) })
	w.watchGauge(n, claims)
	w.within(20*time.Second, "cleared", func() error { return unless(n.status().OneCopy == 0) })
}

func TestAHandoverGoesToANewHostEachTime(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 9, hosts: 3, rate: 100})
	n := w.all[4]
	orphan := n.publish(w.newClaim(w.all[0], nil))
	var holders []identity.Node
	for range 2 {
		held, done := slices.Clone(n.store.log), false
		var holder *identity.Node
		n.input(func(now time.Duration) { holder = &n.machine.Handover(now, holders, func() { done = true }).Holder })
		w.within(5*time.Second, "handed over", func() error { return unless(done) })
		holders = append(holders, *holder)
		if s := w.byName[holder.Name].store; !s.waits(orphan) || slices.ContainsFunc(held, func(c int32) bool { return !s.durable(c) }) {
			t.Errorf("%s has not flushed everything", holder.Name)
		}
	}
	if a, b := holders[0].Host, holders[1].Host; a == b || a == n.peer.Host || b == n.peer.Host {
		t.Errorf("from %s to %s and %s", n.peer.Host, a, b)
	}
	if n.machine.Handover(n.clock(), holders, nil) != nil {
		t.Error("a third handover began, with no host left")
	}
}

func TestAHolderThatLacksWhatItIsSentIsPassedOver(t *testing.T) {
	t.Parallel()
	for nodes, rank := range map[int]int{20: 19, 30: 15} { // a root, and a leaf of both trees
		w := running(t, setup{nodes: nodes})
		n := w.all[rank]
		w.holderFor(n).tamper = func(message wire.Message) wire.Message {
			if answer, ok := message.(*wire.Confirmed); ok {
				clear(answer.Held)
			}
			return message
		}
		w.storedWithin(500*time.Millisecond, n.publish())
	}
}

// The first holder takes the pool, and stops before it has the log.
func TestAHandoverStartsAgainWithAnotherHolder(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	n := w.all[2]
	orphan, done := w.newClaim(n, []int32{w.newClaim(w.all[0], nil)}), false
	n.ingest(orphan)
	var first, second *node
	for i, o := range w.all[:2] {
		o.tamper = func(message wire.Message) wire.Message {
			if answer, ok := message.(*wire.Confirmed); ok && (first == nil || first == o) && slices.Contains(answer.Held, wire.Pooled) {
				answer.Level, first, second = false, o, w.all[1-i]
			} else if ok && first == o {
				answer.Level = false
			}
			return message
		}
	}
	n.input(func(now time.Duration) { n.machine.Handover(now, nil, func() { done = true }) })
	w.within(time.Second, "asked", func() error { return unless(first != nil) })
	w.run(100 * time.Millisecond)
	first.kill()
	w.within(5*time.Second, "handed over", func() error { return unless(done) })
	if !second.store.waits(orphan) {
		t.Error("the holder lacks the pool")
	}
}
