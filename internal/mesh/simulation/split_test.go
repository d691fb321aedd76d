package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lengthy"
)

func TestSplitsHeal(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, split := range map[string]func(*world) func(from, to int) bool{
		"even":     func(w *world) func(int, int) bool { return w.isolate(w.sample(w.nodes / 2)) },
		"lopsided": func(w *world) func(int, int) bool { return w.isolate(append(w.sample(2), w.all[0])) },
		"one way": func(w *world) func(int, int) bool {
			return func(from, to int) bool { return from%2 == 0 && to%2 == 1 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{rate: 50})
			w.split(split(w))
			w.run(90 * time.Second)
			var small []*node
			for _, n := range w.all {
				side := slices.DeleteFunc(w.awake(), func(o *node) bool { return w.blocked(n.rank, o.rank) || w.blocked(o.rank, n.rank) })
				if s := n.status(); s.Connected != len(side) || s.Ready != (100*len(side) >= 45*w.nodes) {
					t.Fatalf("on a side of %d, rank %d has %+v", len(side), n.rank, s)
				} else if !s.Ready {
					small = append(small, n)
				}
			}
			received := w.received()
			w.heal()
			w.converge(20 * time.Second)
			atMost(t, "blocks received for each gained", received(), 1.5)
			w.within(20*time.Second, "one tree", w.oneTree)
			w.noLapses(small...)
			atMost(t, "publishes refused", w.refused, 0)
		})
	}
}

func TestOneLinkJoinsTwoSides(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	t.Run("between roots", func(t *testing.T) { oneLinkJoins(t, *nodesFlag-1, *nodesFlag-2) })
	t.Run("between leaves", func(t *testing.T) { oneLinkJoins(t, *nodesFlag*3/5, *nodesFlag*3/5+1) })
}

func oneLinkJoins(t *testing.T, a, b int) {
	t.Parallel()
	w := running(t, setup{rate: 20})
	apart := func(from, to int) bool { return from%2 != to%2 }
	w.split(apart)
	w.run(15 * time.Second)
	w.split(func(from, to int) bool { return apart(from, to) && (from != a || to != b) && (from != b || to != a) })
	w.converge(60 * time.Second)
	w.rate = 20
	for range 100 {
		w.run(300 * time.Millisecond)
		if w.all[2].status().Connected != w.nodes {
			t.Fatalf("the two sides do not stay level: %+v", w.all[2].status())
		}
	}
}

func TestRepairAloneAgrees(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 20, noTree: true})
	w.split(w.isolate(w.sample(w.nodes / 2)))
	w.run(15 * time.Second)
	w.heal()
	w.converge(60 * time.Second)
}

func TestClaimsThatWaitOnEachOtherAcrossNodes(t *testing.T) {
	t.Parallel()
	for name, noTree := range map[string]bool{"tree": false, "no tree": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 16, noTree: noTree})
			w.split(func(int, int) bool { return true })
			tip := w.all[0].publish()
			for i := range 40 {
				tip = w.all[(i+1)%w.nodes].publish(tip)
			}
			w.run(10 * time.Second)
			w.heal()
			w.within(60*time.Second, "released", func() error {
				if !w.all[0].store.holds(tip) {
					return errors.New("the tip has not reached rank 0")
				}
				return nil
			})
			w.converge(10 * time.Second)
		})
	}
}

// randomFaults applies a fault every second or two for a while, then ends them all.
func (w *world) randomFaults(d time.Duration) {
	victim, diskLost := w.sample(1)[0], false // a 201 survives the loss of one disk
	lose := []func(){victim.wipe, victim.image()}[w.rand.IntN(2)]
	victim.kill() // so that its peers see its disk move on from the image
	victim.start()
	w.within(10*time.Second, "ready", w.allReady)
	w.run(5*time.Second + 30*time.Millisecond*time.Duration(w.nodes))
	for until := w.now + d; w.now < until; w.run(w.upTo(3 * time.Second)) {
		some := w.sample(1 + w.rand.IntN(max(1, w.nodes/10)))
		if w.rand.IntN(2) == 0 {
			some = append(some, w.all[w.rand.IntN(min(w.nodes, 3))])
		}
		w.all[w.rand.IntN(min(w.nodes, 3))].slewBy(w.rand.Float64()/5 - 0.1)
		some[0].slewBy(w.rand.Float64()/5 - 0.1)
		switch fault := w.rand.IntN(8); {
		case fault == 0:
			w.split(w.isolate(w.sample(1 + w.rand.IntN(w.nodes/2))))
		case fault == 1:
			apart := w.isolate(some)
			w.split(func(from, to int) bool { return from < to && apart(from, to) })
		case fault == 2:
			w.heal()
		case fault == 3 && !diskLost:
			diskLost = true
			lose()
			victim.start()
		default:
			for _, n := range some {
				w.disturb(n, fault)
			}
		}
	}
	w.heal()
	for _, n := range w.all {
		n.resume()
	}
	w.startAll(time.Second)
}

func (w *world) disturb(n *node, fault int) {
	switch {
	case n.machine == nil:
		n.skew = w.upTo(10*time.Minute) - 5*time.Minute
		n.start()
	case fault%2 == 0:
		n.pause()
		w.after(w.upTo(20*time.Second), n.resume)
	default:
		n.kill()
		w.after(w.upTo(20*time.Second), func() {
			if n.machine == nil {
				n.start()
			}
		})
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 3, 5, 16, *nodesFlag} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: nodes, hosts: 1 + nodes/3, rate: 20})
			w.randomFaults(time.Minute)
			w.converge(60 * time.Second)
			w.within(60*time.Second, "one tree", w.oneTree)
		})
	}
}

func TestAThousandNodes(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 1000, rate: 10})
	w.randomFaults(15 * time.Second)
	w.converge(60 * time.Second)
	w.within(60*time.Second, "one tree", w.oneTree)
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	trace := func(seed uint64) uint64 {
		w := running(t, setup{nodes: 21, rate: 20, seed: seed})
		w.randomFaults(30 * time.Second)
		return w.trace
	}
	if first, again, other := trace(5), trace(5), trace(6); first != again || first == other {
		t.Errorf("seed 5 gave traces %x and %x, and seed 6 gave %x", first, again, other)
	}
}

func TestOneLinkIsLeftAsASplitBegins(t *testing.T) {
	t.Parallel()
	for bridge := 1; bridge < 12; bridge += 2 {
		w := running(t, setup{nodes: 12, rate: 100})
		w.split(func(from, to int) bool { return from%2 != to%2 && (min(from, to) != 0 || max(from, to) != bridge) })
		w.run(5 * time.Second)
		w.rate = 0
		w.within(30*time.Second, "agreed", w.agreeOn(len(w.claims)))
	}
}

// A root's only uplink is in the other tree, and in a large lab it takes seconds to find another. A root is also the busiest node.
func TestABusyRootThatHasLostItsUplinkRefusesNothing(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20, hosts: 20, rate: 400})
	w.run(5 * time.Second)
	root := w.all[0]
	w.every(400*time.Millisecond, func() {
		root.pause()
		w.after(200*time.Millisecond, root.resume)
	})
	w.run(5 * time.Second)
	atMost(t, "publishes refused before the split", w.refused, 0)
	w.split(w.isolate(w.all[10:]))
	w.run(12 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}
