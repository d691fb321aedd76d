package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func atMost[T time.Duration | float64 | int](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Errorf("%s is %v, over %v", what, got, limit)
	}
}

func (w *world) linkChanges() (changes int) {
	for _, n := range w.awake() {
		changes += int(n.status().LinkChanges)
	}
	return changes
}

func (w *world) depth() (deepest int) {
	for _, n := range w.awake() {
		depth := 0
		for ; n.status().Uplink != ""; depth++ {
			n = n.uplink()
		}
		deepest = max(deepest, depth)
	}
	return deepest
}

// received returns a function that gives the most blocks that any node has received, for each that it has since gained.
func (w *world) received() func() float64 {
	blocks, held := make([]int, w.nodes), make([]int, w.nodes)
	for i, n := range w.all {
		blocks[i], held[i] = n.blocksReceived, len(n.store.log)
	}
	return func() (worst float64) {
		for i, n := range w.all {
			worst = max(worst, float64(n.blocksReceived-blocks[i])/float64(len(n.store.log)-held[i]))
		}
		w.t.Logf("at most %.2f blocks received for each gained", worst)
		return worst
	}
}

func TestSteadyLoadSpreadsEachClaimOnce(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	w.run(15 * time.Second)
	changes, received := w.linkChanges(), w.received()
	spread, confirmed := w.measure(10 * time.Second)
	atMost(t, "p99 to spread", spread, 250*time.Millisecond)
	atMost(t, "p99 to a 201", confirmed, 25*time.Millisecond)
	atMost(t, "blocks received for each gained", received(), 1.05)
	atMost(t, "link changes", w.linkChanges()-changes, 0)
	w.converge(time.Second)
}

func TestRoundsDoNotFetchBackdatedClaimsThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30, rate: 700, backdated: true})
	w.run(10 * time.Second)
	received := w.received()
	w.run(10 * time.Second)
	atMost(t, "blocks received for each gained", received(), 1.1)
	w.converge(time.Second)
}

func TestALoneClaimInAQuietLabDoesNotWait(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	for _, n := range append(w.sample(10), w.all[0]) {
		c := n.publish()
		w.run(30 * time.Millisecond)
		if reached := len(w.claims[c].delays); reached != w.nodes-1 {
			t.Errorf("a claim from rank %d has reached %d nodes", n.rank, reached)
		}
		w.run(2 * time.Second)
	}
}

func TestRaggedStartEndsInAShallowTree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{rate: 20})
	w.startAll(20 * time.Second)
	w.within(40*time.Second, "ready", w.allReady)
	w.run(20 * time.Second)
	ideal := 0
	for above := 1; above < w.nodes; above = 10*above + 1 {
		ideal++
	}
	atMost(t, "depth", w.depth(), ideal)
	w.converge(time.Second)
}

func TestATenthOfTheNodesFail(t *testing.T) {
	each := func(fault func(*node)) func(*world, []*node) {
		return func(_ *world, nodes []*node) {
			for _, n := range nodes {
				fault(n)
			}
		}
	}
	for name, c := range map[string]struct {
		fault func(*world, []*node)
		p99   time.Duration
	}{
		"killed":  {each((*node).kill), 500 * time.Millisecond},
		"frozen":  {each((*node).pause), 1500 * time.Millisecond},
		"cut off": {func(w *world, nodes []*node) { w.split(w.isolate(nodes)) }, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{rate: 100})
			failed := append(w.sample(w.nodes/10-1), w.all[0])
			c.fault(w, failed)
			spread, confirmed := w.measure(10 * time.Second)
			atMost(t, "p99 to spread", spread, c.p99)
			atMost(t, "p99 to a 201", confirmed, time.Second)
			w.heal()
			each((*node).resume)(w, failed)
			w.startAll(time.Second)
			w.converge(20 * time.Second)
			w.within(20*time.Second, "one tree", w.oneTree)
		})
	}
}

func TestTwoDistantSitesKeepUp(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	w.run(15 * time.Second)
	w.delay = func(from, to int) time.Duration {
		if from%2 == to%2 {
			return time.Millisecond
		}
		if w.rand.IntN(20) == 0 { // a lost packet, sent again
			return 320 * time.Millisecond
		}
		return 40 * time.Millisecond
	}
	changes := w.linkChanges()
	spread, _ := w.measure(20 * time.Second)
	atMost(t, "p99 to spread", spread, 1500*time.Millisecond)
	atMost(t, "link changes", w.linkChanges()-changes, w.nodes/10)
	w.converge(5 * time.Second)
}

func TestAnOverloadedLabDoesNotFlap(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 50})
	w.run(15 * time.Second)
	changes := w.linkChanges()
	for range 300 {
		for _, n := range w.sample(w.nodes / 20) {
			if n.slowness = 300 * time.Millisecond; !n.paused {
				n.pause()
				w.after(w.upTo(1500*time.Millisecond), n.resume)
			}
		}
		w.run(100 * time.Millisecond)
	}
	w.run(2 * time.Second)
	atMost(t, "link changes", w.linkChanges()-changes, 0)
	w.converge(20 * time.Second)
}

func TestAWithholdingUplinkIsBypassed(t *testing.T) {
	for name, rank := range map[string]int{"top": 0, "inner": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{rate: 50})
			liar := w.all[rank]
			liar.tamper = func(message wire.Message) wire.Message {
				switch m := message.(type) {
				case *wire.Wave:
					return &wire.Wave{Ready: true, Members: m.Members}
				case *wire.Push:
					return &wire.Push{}
				}
				return message
			}
			w.run(30 * time.Second)
			spread, _ := w.measure(10 * time.Second)
			atMost(t, "p99 to spread", spread, 500*time.Millisecond)
			w.converge(20 * time.Second)
		})
	}
}

func TestAFullStoreHoldsNobodyBack(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	w.all[0].store.full, w.all[2].store.full = true, true
	spread, _ := w.measure(10 * time.Second)
	atMost(t, "p99 to spread", spread, 500*time.Millisecond)
	if s := w.all[2].status(); !s.Ready || s.Lag < 10*time.Second {
		t.Errorf("a full node should go on answering, and show its lag: %+v", s)
	}
	w.all[0].store.full, w.all[2].store.full = false, false
	w.converge(10 * time.Second)
	w.within(10*time.Second, "one tree", w.oneTree)
}

func TestImportedClaimsSpreadWithoutARound(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	received, leaf := w.received(), w.all[w.nodes-1]
	for range 500 {
		leaf.ingest(w.newClaim(leaf, w.chooseParents(leaf)), nil)
	}
	w.converge(time.Second)
	atMost(t, "blocks received for each gained", received(), 1)
}

func TestAnIdleLabDialsLittle(t *testing.T) {
	t.Parallel()
	w := running(t, setup{})
	w.run(20 * time.Second)
	before := w.dials
	w.run(time.Minute)
	atMost(t, "dials a node a minute", (w.dials-before)/w.nodes, 15)
}
