package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lengthy"
)

// every does something now, and again after each period until mend is called.
func (w *world) every(period time.Duration, do func()) (mend func()) {
	mended := false
	var again func()
	again = func() {
		if !mended {
			do()
			w.after(period, again)
		}
	}
	again()
	return func() { mended = true }
}

// troubles each slow or stop a node, and return what mends it.
var troubles = map[string]func(*node) (mend func()){
	"disk": func(n *node) func() {
		return n.w.every(time.Second, func() { n.thawsAt = n.w.now + 800*time.Millisecond })
	},
	"link": func(n *node) func() { // it could send each claim once, and a little more
		n.perByte = time.Second / time.Duration(n.w.rate*750)
		return func() { n.perByte, n.sentBy = 0, 0 }
	},
	"process": func(n *node) func() {
		return n.w.every(500*time.Millisecond, func() {
			n.pause()
			n.w.after(400*time.Millisecond, n.resume)
		})
	},
	"killed": func(n *node) func() { n.kill(); return n.start },
	"frozen": func(n *node) func() { n.pause(); return n.resume },
}

// measureBeside returns the worst p99 of any other node from publish to accepted, and the p99 to a 201, for d.
// It leaves out the claims that are published on the unwell nodes meanwhile, and their descendants.
func (w *world) measureBeside(d time.Duration, unwell ...*node) (spread, confirmed time.Duration) {
	first := len(w.claims)
	w.acceptedIn = map[[2]int32]time.Duration{}
	w.run(d)
	last := len(w.claims)
	w.run(time.Second)
	tainted, delays := make([]bool, last), make([][]time.Duration, w.nodes)
	var confirms []time.Duration
	for i := int32(max(0, first-w.rate)); int(i) < last; i++ {
		c := &w.claims[i]
		tainted[i] = slices.Contains(unwell, c.publisher) || slices.ContainsFunc(c.parents, func(p int32) bool { return tainted[p] })
		if tainted[i] || int(i) < first {
			continue
		}
		if c.stored || !c.copied {
			confirms = append(confirms, orNever(c.confirmedIn, c.stored))
		}
		for _, n := range w.all {
			delay, has := w.acceptedIn[[2]int32{int32(n.rank), i}]
			if !slices.Contains(unwell, n) {
				delays[n.rank] = append(delays[n.rank], orNever(delay, has))
			}
		}
	}
	for _, d := range delays {
		if len(d) > 0 {
			spread = max(spread, p99(d))
		}
	}
	w.t.Logf("p99 of %d claims: %v to the worst node, %v to a 201", len(confirms), spread, p99(confirms))
	w.acceptedIn = nil
	return spread, p99(confirms)
}

func orNever(d time.Duration, happened bool) time.Duration {
	if happened {
		return d
	}
	return time.Hour
}

// busyLab has waves of the full length, and no claim that cites one which has yet to come.
func busyLab(t *testing.T, nodes int) *world { return busyLabWith(t, nodes, nil) }

func busyLabWith(t *testing.T, nodes int, crowded func(rank int) bool) *world {
	w := running(t, setup{nodes: nodes, hosts: nodes, crowded: crowded})
	w.run(3 * time.Second)
	w.rate, w.citesHeld = 21_000/nodes, true
	w.run(2 * time.Second)
	return w
}

func (w *world) refusedBeside(unwell ...*node) (refused int) {
	for _, n := range w.all {
		if !slices.Contains(unwell, n) {
			refused += n.refused
		}
	}
	return refused
}

func TestASlowNodeSlowsOnlyItself(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range troubles {
		for place, rank := range map[string]int{"first root": 0, "first inner node": 1, "leaf": 20, "second inner node": 40, "second root": 41} {
			t.Run(name+" at the "+place, func(t *testing.T) {
				t.Parallel()
				busyLab(t, 42).slowsOnlyItself(t, rank, trouble, 225*time.Millisecond)
			})
		}
	}
}

func TestASlowRootOfACrowdedLabSlowsOnlyItself(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			busyLabWith(t, 42, everyRank).slowsOnlyItself(t, 0, trouble, 575*time.Millisecond) // a wave, and two waits for it
		})
	}
}

func (w *world) slowsOnlyItself(t *testing.T, rank int, trouble func(*node) (mend func()), within time.Duration) {
	n := w.all[rank]
	mend := trouble(n)
	spread, confirmed := w.measureBeside(4*time.Second, n)
	atMost(t, "p99 to spread", spread, within)
	atMost(t, "p99 to a 201", confirmed, 100*time.Millisecond)
	atMost(t, "publishes refused", w.refusedBeside(n), 0)
	mend()
	w.converge(10 * time.Second)
	w.noLapses(n)
}

// Some nodes have a slow one above them in both trees.
func TestManySlowNodesAreSoonLeavesOfBothTrees(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"disk", "link", "process"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := busyLab(t, 42)
			slow := []*node{w.all[0], w.all[2], w.all[3], w.all[38], w.all[41]}
			for _, n := range slow {
				troubles[name](n)
			}
			w.run(10 * time.Second)
			refused := w.refusedBeside(slow...)
			spread, _ := w.measureBeside(3*time.Second, slow...)
			atMost(t, "p99 to spread", spread, 300*time.Millisecond)
			atMost(t, "publishes refused", w.refusedBeside(slow...)-refused, 0)
			w.noLapses(slow...)
		})
	}
}
