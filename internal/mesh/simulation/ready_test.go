package simulation

import (
	"fmt"
	"testing"
	"time"
)

func (w *world) staysCatchingUp(d time.Duration, nodes ...*node) {
	w.t.Helper()
	for until := w.now + d; w.now < until; w.run(50 * time.Millisecond) {
		for _, n := range nodes {
			if n.status().Ready {
				w.t.Fatalf("rank %d is ready at %v", n.rank, w.now)
			}
		}
	}
}

func TestAColdStartNeedsAMajority(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 4, 5, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, setup{nodes: nodes, rate: 10})
			majority := w.sample(nodes/2 + 1)
			for _, n := range majority[1:] {
				n.start()
			}
			w.staysCatchingUp(30*time.Second, majority[1:]...)
			majority[0].start()
			w.within(10*time.Second, "ready", w.allReady)
			w.converge(time.Second)
		})
	}
}

func TestAColdStartGathersFromEveryMember(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 50})
	w.rate = 0
	w.run(4 * time.Second)
	for _, n := range w.all[1:] {
		n.wipe()
	}
	keeper := w.all[w.nodes-1]
	w.all[0].kill()
	keeper.store = w.all[0].store // only a leaf has kept the claims
	w.all[0].store = newStore(w, nil)
	for _, n := range w.all[w.nodes-w.nodes/2-1:] {
		n.start()
	}
	w.within(30*time.Second, "ready", w.allReady)
	w.converge(time.Second)
}

func TestWipedNodesDoNotVouchForEachOther(t *testing.T) {
	t.Run("two of five, cut off", func(t *testing.T) {
		t.Parallel()
		w := running(t, setup{nodes: 5, rate: 50})
		w.rate = 0
		w.run(4 * time.Second)
		w.split(w.isolate(w.all[:2]))
		for _, n := range w.all[:2] {
			n.wipe()
			n.start()
		}
		w.staysCatchingUp(time.Minute, w.all[:2]...)
		w.heal()
		w.converge(10 * time.Second)
	})
	t.Run("two of three, far from the third", func(t *testing.T) {
		t.Parallel()
		w := running(t, setup{nodes: 3, rate: 50})
		w.rate = 0
		w.run(4 * time.Second)
		w.delay = func(from, to int) time.Duration { return time.Duration(1+200*(from/2+to/2)) * time.Millisecond }
		w.all[0].wipe()
		w.all[1].wipe()
		w.startAll(time.Millisecond)
		w.converge(20 * time.Second) // checkReady watches each as it becomes ready
	})
}

func TestAFullPeerIsTheLastResortForBecomingReady(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, rate: 50})
	w.run(4 * time.Second)
	w.all[2].store.full = true
	w.run(time.Second)
	for _, n := range w.all[:2] {
		n.wipe()
		n.start()
		n.publish() // which the full node cannot take
	}
	w.staysCatchingUp(9*time.Second, w.all[:2]...)
	w.within(10*time.Second, "ready", w.allReady) // checkReady holds both to what the full node has
}

func TestAPauseEndsReadinessBeforeAnyTimerRuns(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12, rate: 50})
	for pause, stillReady := range map[time.Duration]bool{8 * time.Second: true, 3 * time.Minute: false} {
		n := w.all[1]
		n.pause()
		w.run(pause)
		if n.status().Ready != stillReady {
			t.Fatalf("after a pause of %v: %+v", pause, n.status())
		}
		if !stillReady {
			n.wasReady, n.owed = false, int32(len(w.claims)-2*w.rate)
		}
		received := w.received()
		n.resume()
		w.run(10 * time.Second)
		atMost(t, "blocks received for each gained", received(), 1.5)
	}
	w.converge(time.Second)
}

func TestKilledDuringCatchUp(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 3000})
	w.run(3 * time.Second)
	w.rate = 10
	n := w.all[3]
	n.wipe()
	n.slowness = 50 * time.Millisecond
	for n.start(); len(n.store.log) == 0 || n.store.log[0] != 0 && len(n.store.log) < 3000; {
		w.run(time.Millisecond)
	}
	if n.status().Ready || len(n.store.log) >= int(w.settled) {
		t.Fatalf("the node should be part of the way: %d of %d", len(n.store.log), w.settled)
	}
	n.kill()
	n.start()
	w.converge(10 * time.Second)
}

func TestAPeerFrozenInMidExchangeIsLeftBehind(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 3000})
	w.run(3 * time.Second)
	w.rate = 0
	w.run(6 * time.Second)
	n := w.all[3]
	n.wipe()
	w.split(func(from, to int) bool { return from == 3 && to != 0 || to == 3 && from != 0 })
	for n.start(); len(n.store.log) == 0; {
		w.run(100 * time.Microsecond)
	}
	w.all[0].pause()
	w.split(w.isolate(w.all[:1]))
	w.within(10*time.Second, "ready", w.allReady)
}

// runUntilReady returns as soon as n answers, and says how long that took.
func (w *world) runUntilReady(n *node, limit time.Duration) time.Duration {
	w.t.Helper()
	start := w.now
	for ; !n.status().Ready; w.run(100 * time.Microsecond) {
		if w.now-start > limit {
			w.t.Fatalf("rank %d is not ready within %v: %+v", n.rank, limit, n.status())
		}
	}
	return w.now - start
}

func TestALateTopIsInTheTreeWhenItFirstAnswers(t *testing.T) {
	for _, nodes := range []int{3, 4, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: nodes, rate: 50})
			for range 20 {
				top := w.all[0]
				top.kill()
				w.run(2*time.Second + w.upTo(time.Second))
				top.start()
				w.runUntilReady(top, 1500*time.Millisecond)
				if s := top.status(); s.Connected != nodes {
					t.Fatalf("at %v it answers from outside the tree: %+v", w.now, s)
				}
			}
			w.converge(time.Second)
		})
	}
}

func TestNodesThatAnswerAfterARaggedColdStartAreOneTree(t *testing.T) {
	t.Parallel()
	for i := range uint64(200) {
		w := newWorld(t, setup{nodes: 3 + int(i%3), seed: *seedFlag<<16 + i})
		w.startAll(50 * time.Millisecond)
		for _, n := range w.all {
			w.runUntilReady(n, 3*time.Second)
		}
		c := w.all[w.nodes-1].publish()
		if w.run(30 * time.Millisecond); len(w.claims[c].delays) != w.nodes-1 {
			t.Fatalf("in start %d, a claim has reached %d of %d peers", i, len(w.claims[c].delays), w.nodes-1)
		}
	}
}

func TestAMajorityIsPreferredForBecomingReady(t *testing.T) {
	for _, nodes := range []int{4, 5, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: nodes, rate: 50})
			n, apart := w.all[1], w.isolate(w.all[:1]) // rank 0 is its parent, and so the first that it finds
			n.kill()
			w.split(func(from, to int) bool { return apart(from, to) && from != n.rank && to != n.rank })
			w.run(10 * time.Second)
			c := w.all[2].publish()
			w.run(time.Second)
			n.start()
			if w.runUntilReady(n, 3*time.Second); !n.store.holds(c) {
				t.Error("it answers without a claim that the majority holds")
			}
		})
	}
}

func TestAMinorityWillDoForBecomingReady(t *testing.T) {
	for name, c := range map[string]struct {
		lose  func(w *world, majority []*node)
		limit time.Duration
	}{
		"the rest are cut off": {func(w *world, majority []*node) { w.split(w.isolate(majority)) }, 2100 * time.Millisecond},
		"the rest are stopped": {func(_ *world, majority []*node) {
			for _, n := range majority {
				n.kill()
			}
		}, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 30, rate: 50})
			c.lose(w, w.all[3:])
			w.run(10 * time.Second)
			n := w.all[1]
			n.wipe()
			n.start()
			w.runUntilReady(n, c.limit)
		})
	}
}
