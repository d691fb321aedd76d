package simulation

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func unless(holds bool) error {
	if holds {
		return nil
	}
	return errors.New("not yet")
}

// traffic is what one node has sent.
type traffic struct{ blocks, comparisons int }

// countTraffic counts what each rank sends from now on.
func (w *world) countTraffic() []traffic {
	sent := make([]traffic, w.nodes)
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			sent[n.rank].blocks += blocksIn(message)
			if compare, ok := message.(*wire.Compare); ok && compare.First {
				sent[n.rank].comparisons++
			}
			return message
		}
	}
	return sent
}

// batch gives n new claims at one instant, and tells nobody.
func (w *world) batch(n *node, size int) []int32 {
	claims := make([]int32, size)
	for i := range claims {
		claims[i] = w.newClaim(n, nil)
	}
	n.ingest(claims...)
	return claims
}

// fill has n acknowledge many claims, 10,000 a second.
func (w *world) fill(n *node, claims int) {
	for range claims / 1000 {
		n.confirm(w.batch(n, 1000)...)
		w.run(100 * time.Millisecond)
	}
}

// afterALongSplit returns a lab in which each half, the even ranks and the odd, lacks so many claims, and takes 8 s to
// ingest them.
func afterALongSplit(t *testing.T, missing int) *world {
	w := running(t, setup{nodes: 16, rate: 100})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(6 * time.Second)
	w.fill(w.all[14], missing)
	w.fill(w.all[15], missing)
	w.run(5 * time.Second)
	for _, n := range w.all {
		n.perBlock = 8 * time.Second / time.Duration(missing)
	}
	return w
}

func TestALongHealIsSharedOutAndRefusesNothing(t *testing.T) {
	t.Parallel()
	const missing = 30_000
	w := afterALongSplit(t, missing)
	sent, received := w.countTraffic(), w.received()
	w.heal()
	w.converge(14 * time.Second)
	w.within(10*time.Second, "one tree", w.oneTree)
	atMost(t, "blocks received for each gained", received(), 1.3)
	comparisons := 0
	for _, s := range sent {
		atMost(t, "blocks sent for each missing", float64(s.blocks)/missing, 3)
		atMost(t, "comparisons", s.comparisons, 40)
		comparisons += s.comparisons
	}
	atMost(t, "comparisons for each node", float64(comparisons)/float64(w.nodes), 14)
	w.noLapses()
	atMost(t, "publishes refused", w.refused, 0)
}

// The nodes are slow to compare with their neighbours again, long after the last claim has come.
func TestNodesStayReadyUntilWatermarksAreBackAfterAHeal(t *testing.T) {
	t.Parallel()
	w := afterALongSplit(t, 30_000)
	slow := false
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if m, is := message.(*wire.Stream); is && slow && m.Heartbeat != nil {
				m.Heartbeat.Busy = true // so nobody compares with it yet
			}
			return message
		}
	}
	w.heal()
	w.run(4 * time.Second)
	slow = true
	w.run(18 * time.Second)
	slow = false
	w.converge(5 * time.Second)
	w.noLapses()
}

func TestAnOverloadDuringASplitDoesNotLastThroughItsHeal(t *testing.T) {
	t.Parallel()
	w := afterALongSplit(t, 30_000)
	usual := w.all[0].perBlock
	each(w.all, func(n *node) { n.perBlock = 50 * time.Millisecond })
	w.within(10*time.Second, "overloaded", func() error { return unless(w.refused > 5) })
	each(w.all, func(n *node) { n.perBlock = usual })
	w.run(3 * time.Second)
	w.refused = 0
	w.heal()
	w.run(2 * time.Second)
	delay := w.delay
	w.delay = func(int, int) time.Duration { return 250 * time.Millisecond } // the heal's queues
	w.run(3 * time.Second)
	w.delay = delay
	w.converge(9 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestAHealThatStopsEndsReadiness(t *testing.T) {
	t.Parallel()
	w := afterALongSplit(t, 30_000)
	w.heal()
	w.run(5 * time.Second)
	n := w.all[6]
	w.split(w.isolate([]*node{n}))
	w.run(6 * time.Second)
	w.refuse("1 of 16", n)
}

// The root has a backlog to pull from every one of its children.
func TestAWipedRootFetchesEachBlockOnce(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8, rate: 200})
	w.fill(w.all[5], 30_000)
	w.run(2 * time.Second)
	root := w.all[0]
	root.wipe()
	root.perBlock = 200 * time.Microsecond
	received := root.blocksReceived
	root.start()
	spread, _ := w.measureAmong(5*time.Second, func(n *node) bool { return n != root })
	atMost(t, "p99 to spread among the rest", spread, 250*time.Millisecond)
	w.converge(10 * time.Second)
	atMost(t, "blocks received for each gained", float64(root.blocksReceived-received)/float64(len(root.store.log)), 1.1)
	w.noLapses(root)
}

func TestANodeThatIsFillingPoolsFewLiveClaims(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, rate: 500})
	w.fill(w.all[1], 30_000)
	leaf := w.all[3]
	leaf.wipe()
	leaf.perBlock = 300 * time.Microsecond
	leaf.start()
	w.within(20*time.Second, "ready", w.allReady)
	atMost(t, "claims pooled", leaf.store.pooled, 1500)
}

// pullingFrom returns a wiped node that has begun to pull a backlog from the root, which has lied as it supplied it.
func pullingFrom(t *testing.T, claims int, supply func(*wire.Supply) wire.Message) (w *world, n *node) {
	w = running(t, setup{nodes: 3})
	w.fill(w.all[1], claims)
	w.run(3 * time.Second) // or a new root would repeat them
	supplied := false
	w.all[0].lie(func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Supply); ok {
			supplied = true
			return supply(m)
		}
		return message
	})
	n = w.all[2]
	n.wipe()
	n.start()
	w.within(time.Second, "pulling", func() error {
		if !supplied && n.store.Head() > 0 { // it has chosen the other peer, as it may
			n.wipe()
			n.start()
		}
		return unless(supplied)
	})
	return w, n
}

// No other peer's pull replaces the smaller backlog, which is too small to be worth a turn.
var backlogs = []int{10_000, 1000}

func TestAPullFromAFrozenPeerIsLeftForAnother(t *testing.T) {
	t.Parallel()
	for _, claims := range backlogs {
		w, n := pullingFrom(t, claims, func(*wire.Supply) wire.Message { return &wire.Records{} })
		w.all[0].pause()
		w.within(8*time.Second, "filled", n.has(claims))
	}
}

func TestAPullThatBringsNothingIsLeftForAnother(t *testing.T) {
	t.Parallel()
	for _, claims := range backlogs {
		w, n := pullingFrom(t, claims, func(*wire.Supply) wire.Message { return &wire.Records{} })
		chatter, _ := wire.Append(nil, &wire.CallBack{}, nil) // Records would not count as use of a link
		w.within(35*time.Second, "filled", func() error {
			for _, id := range slices.Sorted(maps.Keys(w.all[0].ends)) {
				if e := w.all[0].ends[id]; e.other != nil && e.other.node == n {
					e.send(chatter)
					e.other.send(chatter) // or the liar would hang up as idle
				}
			}
			return n.has(claims)()
		})
	}
}

func TestAPullThatADiskHoldsUpIsNotBlamedOnThePeer(t *testing.T) {
	t.Parallel()
	for _, claims := range backlogs {
		w := running(t, setup{nodes: 2})
		w.fill(w.all[0], claims)
		w.run(time.Second)
		n := w.all[1]
		n.wipe()
		n.perBlock = 100 * time.Microsecond
		n.start()
		w.within(time.Second, "pulling", n.has(1))
		n.thawsAt = w.now + 25*time.Second
		w.run(25 * time.Second)
		w.within(5*time.Second, "filled", n.has(claims))
		w.within(5*time.Second, "ready", w.allReady)
	}
}
