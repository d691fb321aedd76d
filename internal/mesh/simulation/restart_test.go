package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// runUntilReady returns as soon as n answers.
func (w *world) runUntilReady(n *node, limit time.Duration) {
	w.t.Helper()
	for start := w.now; !n.status().Ready; w.run(100 * time.Microsecond) {
		if w.now-start > limit {
			w.t.Fatalf("rank %d is not ready within %v: %+v", n.rank, limit, n.status())
		}
	}
}

func TestARestartedRootCoversEveryNodeWhenItFirstAnswers(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: nodes, rate: 50})
			for range 20 {
				root := w.all[0]
				root.kill()
				w.run(2*time.Second + w.upTo(time.Second))
				root.start()
				w.runUntilReady(root, 1500*time.Millisecond)
				if s := root.status(); s.Connected != nodes {
					t.Fatalf("at %v it answers from outside the tree: %+v", w.now, s)
				}
			}
			w.converge(time.Second)
		})
	}
}

func TestAnyMajorityRestartsAndNoFewer(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 3, 4, 5, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: nodes, rate: 10})
			each(w.all, (*node).kill)
			majority := w.sample(nodes/2 + 1)
			var away []int32 // the last claims may have both copies on the nodes that stay stopped
			for c := w.settled; int(c) < len(w.claims); c++ {
				if w.claims[c].stored && !slices.ContainsFunc(majority, func(n *node) bool { return n.store.holds(c) }) {
					away, w.claims[c].stored = append(away, c), false
				}
			}
			each(majority[1:], (*node).start)
			w.keepRefusing("majority", majority[1:]...)
			majority[0].start()
			w.within(10*time.Second, "ready", w.allReady)
			w.converge(time.Second)
			for _, c := range away {
				w.claims[c].stored = true
			}
			w.startAll(time.Second)
			w.within(10*time.Second, "ready", w.allReady)
			w.converge(time.Second)
		})
	}
}

func TestWipedNodesRefillFromTheOneLeafThatWasNot(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 50})
	w.rate = 0
	w.run(4 * time.Second)
	keeper := w.all[w.nodes-1]
	keeper.kill()
	each(w.all[:w.nodes-1], (*node).wipe)
	each(w.all, (*node).start)
	w.within(30*time.Second, "ready", w.allReady)
	w.converge(time.Second)
}

func TestAPausedNodeFetchesWhatItMissedOnce(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12, rate: 50})
	for _, pause := range []time.Duration{8 * time.Second, 3 * time.Minute} {
		n := w.all[1]
		n.pause()
		w.run(pause)
		n.wasReady, n.owed = false, int32(len(w.claims)-2*w.rate)
		received := w.received()
		n.resume()
		w.run(10 * time.Second)
		atMost(t, "blocks received for each gained", received(), 1.5)
	}
	w.converge(time.Second)
}

func TestANodeIsKilledWhileItCatchesUp(t *testing.T) {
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
