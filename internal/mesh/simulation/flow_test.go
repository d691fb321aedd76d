package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// In a whole lab these rules matter on some seeds only. Here each is given the figures that it acts on.

const flowStart = time.Hour

type readyAge time.Duration

func (a readyAge) ReadyAge() time.Duration { return time.Duration(a) }

// flowOfALeaf returns the window of a node with one uplink.
func flowOfALeaf(t *testing.T, watermarks time.Duration) (*links.Table, *flow.Window) {
	return flowAmong(t, 2, watermarks)
}

// hear gives a leaf's window a heartbeat from its uplink.
func hear(table *links.Table, window *flow.Window, heartbeat wire.Heartbeat) {
	window.Hear(table.All()[0], links.Heard{Heartbeat: &heartbeat, At: table.Now()})
}

func flowAmong(t *testing.T, nodes int, watermarks time.Duration) (*links.Table, *flow.Window) {
	lab := identitytest.NewLab(t)
	for i := 2; i < nodes; i++ {
		lab.AddNode(fmt.Sprint("n", i), fmt.Sprint("127.0.0.3:", i))
	}
	lab.AddNode("up", "127.0.0.1:1")
	self := lab.AddNode("leaf", "127.0.0.2:1")
	table := links.New(flowStart, links.Config{Name: "leaf", Enrolment: self.Enrolment(), Registry: lab.Registry(), Rand: rand.New(rand.NewPCG(1, 1))})
	table.Conditions.Established = true
	up, _ := table.Roster().View.Node("up")
	window := flow.New(table, readyAge(watermarks))
	window.Add(table.Dial(up, wire.Tree), 0, true)
	return table, window
}

func TestASlowTripNarrowsTheWindowButInAHeal(t *testing.T) {
	for _, healing := range []bool{false, true} {
		table, window := flowOfALeaf(t, 0)
		if healing {
			table.Conditions.Heal = links.Healing
		}
		if share := window.Share(flow.Standing{Trip: 2 * time.Second}); (share.All == 1) != healing {
			t.Errorf("healing: %v, and the share is %v", healing, share.All)
		}
	}
}

func TestOldWatermarksNarrowTheWindowOnlyAfterAnOverload(t *testing.T) {
	table, window := flowOfALeaf(t, 3*time.Second)
	atMost(t, "the window closed before an overload", 1-window.Share(flow.Standing{}).All, 0)
	window.Share(flow.Standing{Needs: 5 * time.Second})
	table.Tick(flowStart + time.Second)
	share := window.Share(flow.Standing{})
	atMost(t, "the window closed by queues", 1-share.Queues, 0)
	atMost(t, "the window open after one", share.All, 0.1)
}

func TestInAHealPublishesGiveWayOnlyToReadsThatAQueuePutsAtRisk(t *testing.T) {
	const young, old, queue = 2 * time.Second, 4 * time.Second, 300 * time.Millisecond
	for _, c := range []struct {
		watermarks, behind time.Duration
		givesWay           bool
	}{{young, queue, false}, {old, 0, false}, {old, queue, true}} {
		table, window := flowOfALeaf(t, c.watermarks)
		table.Conditions.Heal, table.Conditions.Split = links.Healing, true
		hear(table, window, wire.Heartbeat{Lab: c.behind})
		gate := flow.NewGate(table)
		gate.Advance(window.Share(flow.Standing{}), flow.Abroad{})
		if taken := fill(gate); (taken == 0) != c.givesWay {
			t.Errorf("watermarks of %v and a queue of %v: %d publishes were taken", c.watermarks, c.behind, taken)
		}
	}
}

func TestANodeThatIsCatchingUpGivesWayWhenItsUplinkDoes(t *testing.T) {
	for _, watermarks := range []time.Duration{time.Second, 3 * time.Second} {
		table, inner := flowOfALeaf(t, watermarks)
		leaf, _ := table.Roster().View.Node("up")
		child, heartbeat := table.Dial(leaf, wire.Tree), wire.Heartbeat{}
		inner.Add(child, 0, false)
		hear(table, inner, wire.Heartbeat{Lab: 300 * time.Millisecond})
		want := inner.Share(flow.Standing{}).All
		inner.Tell(child, &heartbeat)

		table, window := flowOfALeaf(t, time.Hour)
		table.Conditions.Established, table.Conditions.Pulling, table.Conditions.Split = false, true, true
		heartbeat.Ready = true
		hear(table, window, heartbeat)
		if got := window.Share(flow.Standing{}).All; got != want {
			t.Errorf("its uplink's watermarks are %v old: its share is %v, and that one's %v", watermarks, got, want)
		}
	}
}

func TestALoneWaiterIsRefusedSoonOnlyWhileOthersAre(t *testing.T) {
	for _, others := range []bool{false, true} {
		table, _ := flowOfALeaf(t, 0)
		gate, closed, refused := flow.NewGate(table), flow.Share{Refused: others}, false
		gate.Advance(closed, flow.Abroad{Claims: 1})
		gate.Offer("", 1, 0, func(admitted bool) { refused = !admitted })
		table.Tick(flowStart + 1100*time.Millisecond)
		gate.Advance(closed, flow.Abroad{Claims: 1})
		if refused != others {
			t.Errorf("others refuse: %v, and it is refused: %v", others, refused)
		}
	}
}

// fill offers a gate single claims until one is not let in, and returns how many were.
func fill(gate *flow.Gate) (taken int) {
	for admitted := true; admitted; taken++ {
		admitted = false
		ticket := gate.Offer("agent", 1, 0, func(yes bool) { admitted = yes })
		defer gate.Leave(ticket)
	}
	return taken - 1
}

// All that wait in the lab would otherwise go at once, before any news of them could come back.
func TestANarrowedWindowReopensSlowly(t *testing.T) {
	table, _ := flowOfALeaf(t, 0)
	gate, open := flow.NewGate(table), flow.Share{All: 1, Queues: 1, Lab: 1}
	whole := fill(gate)
	gate.Advance(flow.Share{}, flow.Abroad{})
	table.Tick(flowStart + 50*time.Millisecond)
	gate.Advance(open, flow.Abroad{})
	atMost(t, "claims taken at once", fill(gate), whole/2)
	table.Tick(flowStart + 500*time.Millisecond)
	gate.Advance(open, flow.Abroad{})
	atMost(t, "room that is still closed", whole-fill(gate), 0)
}

func TestAHealEndsTheRefusalsOfAnEarlierOverload(t *testing.T) {
	table, _ := flowOfALeaf(t, 0)
	gate := flow.NewGate(table)
	gate.Advance(flow.Share{}, flow.Abroad{Claims: 1})
	gate.Offer("agent", 1, 0, func(bool) {})
	table.Tick(flowStart + 7*time.Second)
	gate.Advance(flow.Share{}, flow.Abroad{Claims: 1})
	before := gate.Refusing()
	gate.Advance(flow.Share{All: 1, Queues: 1, Lab: 1, Wider: time.Second}, flow.Abroad{})
	if !before || gate.Refusing() {
		t.Errorf("it refuses before the heal: %v, and in it: %v", before, gate.Refusing())
	}
}

func TestAfterAnOverloadTheWindowShrinksSooner(t *testing.T) {
	table, window := flowOfALeaf(t, 0)
	slow := flow.Standing{Trip: 700 * time.Millisecond}
	atMost(t, "the window closed before an overload", 1-window.Share(slow).All, 0)
	window.Share(flow.Standing{Needs: 5 * time.Second})
	table.Tick(flowStart + time.Second)
	atMost(t, "the window open after one", window.Share(slow).All, 0.8)
}

func TestANodeThatHearsNoTreeGoesByItsOwnStore(t *testing.T) {
	table, _ := flowOfALeaf(t, 0)
	peer, _ := table.Roster().View.Node("up")
	window, child := flow.New(table, readyAge(0)), table.Dial(peer, wire.Tree)
	window.Add(child, 0, false)
	window.Hear(child, links.Heard{Heartbeat: &wire.Heartbeat{Behind: []wire.Behind{{Steps: 100, Nodes: 5}}}})
	atMost(t, "the window closed", 1-window.Share(flow.Standing{Leads: [...]bool{true, true}}).All, 0)
}

// Its own claims have come back, and the others' that the same wave named have yet to be stored.
func TestANodeOfABusyLabIsNotTakenForItsMainSender(t *testing.T) {
	table, _ := flowAmong(t, 60, 0)
	gate := flow.NewGate(table)
	gate.Advance(flow.Share{All: 1, Queues: 1, Lab: 1}, flow.Abroad{Back: 4, Lab: 1000})
	atMost(t, "claims taken", fill(gate), 10)
}
