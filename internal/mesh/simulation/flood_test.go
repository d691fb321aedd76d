package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/links"
)

// fullGate is that of a busy node to which nothing comes back.
type fullGate struct {
	*flow.Gate
	table   *links.Table
	refused int
}

func newFullGate(t *testing.T) *fullGate {
	table, _ := flowOfALeaf(t, 0)
	g := &fullGate{Gate: flow.NewGate(table), table: table}
	g.pass(0)
	return g
}

func (g *fullGate) pass(d time.Duration) {
	g.table.Tick(g.table.Now() + d)
	g.Advance(flow.Share{All: 1, Queues: 1, Lab: 1, Overloaded: true}, flow.Abroad{Claims: 1000})
}

func (g *fullGate) offer(agent string, publishes int) {
	for range publishes {
		if g.Spares(agent, 1) {
			continue
		}
		g.Offer(agent, 1, 0, func(admitted bool) {
			if !admitted {
				g.refused++
			}
		})
	}
}

func TestAFloodIsRefusedSoonerThanABurst(t *testing.T) {
	flood, burst := newFullGate(t), newFullGate(t)
	burst.offer("agent", 1000)
	for range 40 {
		flood.offer("agent", 10)
		flood.pass(10 * time.Millisecond)
		burst.offer("agent", 2)
		burst.pass(10 * time.Millisecond)
	}
	if flood.refused == 0 || burst.refused > 0 {
		t.Errorf("after 400 ms, %d of a flood are refused, and %d of a burst", flood.refused, burst.refused)
	}
}

func TestOnlyABusyAgentIsShedAndOnlyWhileTheQueueIsFull(t *testing.T) {
	g := newFullGate(t)
	sheds := func(agent string) bool { return g.Sheds(g.table.Now(), agent) }
	g.offer("quiet", 1)
	g.offer("busy", 1000)
	if sheds("busy") {
		t.Error("a claim is shed before any has been refused")
	}
	g.pass(1100 * time.Millisecond)
	g.offer("busy", 1)
	if !sheds("busy") || sheds("quiet") || sheds("new") {
		t.Errorf("shed: the busy agent %v, the quiet one %v, a new one %v", sheds("busy"), sheds("quiet"), sheds("new"))
	}
	g.pass(time.Second)
	if sheds("busy") {
		t.Error("a claim is shed though none waits")
	}
}

// A quiet agent's claim waits behind whatever the window lets queue.
func TestAFloodOfAFastLabLeavesShortQueues(t *testing.T) {
	t.Parallel()
	const capacity = 20_000
	w := running(t, setup{nodes: 4})
	w.run(5 * time.Second)
	each(w.all, func(n *node) { n.perBlock = time.Second / capacity })
	w.rate, w.batches = capacity/20, 100
	w.run(6 * time.Second)
	before, queued := len(w.claims), 0
	for range 300 {
		w.run(10 * time.Millisecond)
		for _, n := range w.all {
			queued += len(w.claims) - len(n.store.log)
		}
	}
	atMost(t, "the work that waits for a node", time.Duration(queued/(300*w.nodes))*time.Second/capacity, 65*time.Millisecond)
	atMost(t, "capacity unused", 1-float64(len(w.claims)-before)/3/capacity, 0.1)
}
