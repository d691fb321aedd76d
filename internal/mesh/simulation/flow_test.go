package simulation

import (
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

type medianAge time.Duration

func (a medianAge) MedianAge() time.Duration { return time.Duration(a) }

// flowOfALeaf returns the window of a node with one uplink.
func flowOfALeaf(t *testing.T, watermarks time.Duration) (*links.Table, *flow.Window) {
	lab := identitytest.NewLab(t)
	lab.AddNode("up", "127.0.0.1:1")
	self := lab.AddNode("leaf", "127.0.0.2:1")
	table := links.New(flowStart, links.Config{Name: "leaf", Enrolment: self.Enrolment(), Registry: lab.Registry(), Rand: rand.New(rand.NewPCG(1, 1))})
	up, _ := table.Roster().View.Node("up")
	window := flow.New(table, medianAge(watermarks))
	window.Add(table.Dial(up, wire.Tree), 0, true)
	return table, window
}

func TestASlowTripNarrowsTheWindowButInAHeal(t *testing.T) {
	for _, healing := range []bool{false, true} {
		_, window := flowOfALeaf(t, 0)
		if share := window.Share(flow.Standing{Trip: 2 * time.Second, Healing: healing}); (share.All == 1) != healing {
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

func TestALoneWaiterIsRefusedSoonOnlyWhileOthersAre(t *testing.T) {
	for _, others := range []bool{false, true} {
		table, _ := flowOfALeaf(t, 0)
		gate, closed, refused := flow.NewGate(table), flow.Share{Refused: others}, false
		gate.Advance(closed, flow.Abroad{Claims: 1})
		gate.Offer("", 1, 0, func(admitted bool) { refused = !admitted })
		table.Tick(flowStart + 1100*time.Millisecond)
		if gate.Advance(closed, flow.Abroad{Claims: 1}); refused != others {
			t.Errorf("others refuse: %v, and it is refused: %v", others, refused)
		}
	}
}
