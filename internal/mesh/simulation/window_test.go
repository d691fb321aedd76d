package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// flood offers n so many single claims at once.
func (n *node) flood(claims int) {
	for range claims {
		n.offer(1, func() {})
	}
}

// stutter pauses n for most of each second, as on a machine that is short of processor.
func (n *node) stutter() (mend func()) {
	return n.w.every(time.Second, func() {
		n.pause()
		n.w.after(700*time.Millisecond, n.resume)
	})
}

func TestTheWindowHoldsBeforeATreeIsHeard(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 16})
	each(w.all, (*node).kill)
	each(w.all, (*node).start)
	each(w.all, func(n *node) { n.flood(100) })
	atMost(t, "claims taken at once", len(w.claims), 256)
	w.run(time.Millisecond)
	atMost(t, "claims taken before any link is open", len(w.claims), 256)
	w.within(time.Second, "ready", w.allReady)
	w.within(2*time.Second, "all taken", func() error { return unless(len(w.claims) == 1600) })
}

// Its peers answer, so it is not cut off. They are as starved as it is, and have yet to make a tree.
func TestAStarvedNodeKeepsItsWindowUntilTheLabHasFormed(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 16})
	each(w.all, (*node).kill)
	n, isOpen := w.all[3], func(e *end) bool { return e.other != nil }
	for _, o := range w.all[:5] {
		o.apart = true
		o.start()
	}
	w.within(20*time.Second, "linked", func() error { return unless(slices.ContainsFunc(slices.Collect(maps.Values(n.ends)), isOpen)) })
	n.stutter()
	w.every(10*time.Millisecond, func() {
		if n.awake() {
			n.flood(10)
		}
	})
	w.run(10 * time.Second)
	atMost(t, "claims taken, of 3,000", len(w.claims), 160)
}

func TestANodeThatStartsCutOffTakesEveryPublish(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3, 60} {
		for _, starved := range []bool{false, true} {
			t.Run(fmt.Sprint(nodes, " nodes, starved ", starved), func(t *testing.T) {
				t.Parallel()
				w := running(t, setup{nodes: nodes})
				n, offered := w.all[nodes-1], 0
				n.kill()
				w.split(w.isolate([]*node{n}))
				n.start()
				if starved {
					n.stutter()
				}
				stop := w.every(2*time.Millisecond, func() {
					if n.awake() {
						offered++
						n.flood(1)
					}
				})
				w.run(8 * time.Second)
				stop()
				w.run(time.Second)
				atMost(t, "publishes not taken", offered-len(w.claims), 0)
			})
		}
	}
}

func TestANodeWhoseNetworkFlapsRefusesNothing(t *testing.T) {
	t.Parallel()
	for rank := range 3 {
		w := running(t, setup{nodes: 3})
		n := w.all[rank]
		w.every(50*time.Millisecond, func() { n.flood(1) })
		w.every(time.Second, func() { n.offer(800, func() {}) })
		for range 4 {
			w.run(4 * time.Second)
			for range 6 {
				w.split(w.isolate([]*node{n}))
				w.run(300*time.Millisecond + w.upTo(700*time.Millisecond))
				w.heal()
				w.run(50*time.Millisecond + w.upTo(350*time.Millisecond))
			}
		}
		atMost(t, "publishes refused", w.refused, 0)
	}
}

// A node's equal part of the lab's burst is two claims, here as in any larger lab.
func TestABurstFromAnIdleNodeOfALargeLabIsTakenQuickly(t *testing.T) {
	t.Parallel()
	checkBurstIsTaken(t, everyRank)
	checkBurstIsTaken(t, nil)
}

func checkBurstIsTaken(t *testing.T, crowded func(rank int) bool) {
	for _, others := range []int{0, 300} {
		w := running(t, setup{nodes: 128, rate: others, crowded: crowded})
		w.citesHeld = true
		w.run(2 * time.Second)
		n, taken := w.all[70], 0
		for range 1000 {
			n.offer(1, func() { taken++ })
		}
		w.within(time.Second, "taken", func() error { return unless(taken == 1000) })
		atMost(t, "publishes refused", w.refused, 0)
	}
}

func TestFarSitesAreNotHeldBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 30})
	apart := [3][3]time.Duration{{1, 30, 140}, {30, 1, 110}, {140, 110, 1}}
	w.delay = func(from, to int) time.Duration { return apart[from%3][to%3] * time.Millisecond / 2 }
	w.startAll(time.Second)
	w.within(60*time.Second, "one tree", w.oneTree)
	w.run(10 * time.Second)
	w.rate, w.citesHeld = 2000, true
	spread, _ := w.measure(3 * time.Second)
	atMost(t, "p99 to spread", spread, 400*time.Millisecond)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestRefusalsEndSoonAfterAnOverload(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	w.slowTo(time.Second, 1000)
	w.rate, w.citesHeld = 5000, true
	w.run(4 * time.Second)
	w.rate = 600
	w.run(3 * time.Second)
	refused := w.refused
	w.run(5 * time.Second)
	atMost(t, "publishes refused", w.refused-refused, 0)
}

// The next wave is 450 ms away, since the root stores nothing to send.
func TestARootTellsAtOnceThatItIsFarBehind(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 10})
	w.run(3 * time.Second)
	root := w.all[0]
	var waveAt, toldAt time.Duration
	root.tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Stream); ok && m.Heartbeat != nil && m.Heartbeat.Next > 0 {
			waveAt = w.now
			if toldAt == 0 && m.Heartbeat.Lab > 200*time.Millisecond {
				toldAt = w.now
			}
		}
		return message
	}
	for waveAt == 0 {
		w.run(time.Millisecond)
	}
	start := w.now
	root.thawsAt = start + time.Second
	w.every(2*time.Millisecond, func() { w.all[5].publish() })
	w.run(time.Second)
	atMost(t, "the time until it told", orNever(toldAt-start, toldAt != 0), 150*time.Millisecond)
}
