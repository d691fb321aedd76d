package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// streamsFrom counts, for each rank, the Streams that it sends from now on.
func (w *world) streamsFrom() []int {
	sent := make([]int, w.nodes)
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if _, ok := message.(*wire.Stream); ok {
				sent[n.rank]++
			}
			return message
		}
	}
	return sent
}

// countConfirmed counts the Confirms that n answers from now on.
func (n *node) countConfirmed() *int {
	answers := 0
	n.tamper = func(message wire.Message) wire.Message {
		if answer, ok := message.(*wire.Confirmed); ok && len(answer.Held) > 0 {
			answers++
		}
		return message
	}
	return &answers
}

// Each frame wakes a node, which costs as much as several claims do.
func TestABusyLabWakesEachNodeSeldom(t *testing.T) {
	t.Parallel()
	checkWakeUps(t, everyRank, 115)
	checkWakeUps(t, nil, 215)
}

func checkWakeUps(t *testing.T, crowded func(rank int) bool, mostFrames int) {
	w := running(t, setup{nodes: 111, hosts: 111, rate: 1000, crowded: crowded})
	w.run(2 * time.Second)
	sent := w.streamsFrom()
	w.run(3 * time.Second)
	for _, n := range w.all[1:11] {
		// 67 long waves to its children or 170 short ones, and up to 40 frames up.
		atMost(t, fmt.Sprint("frames a second from rank ", n.rank), sent[n.rank]/3, mostFrames)
	}
}

func TestABurstSpreadsNoSlowerThanSteadyLoad(t *testing.T) {
	t.Parallel()
	checkBurstSpreads(t, everyRank, 140*time.Millisecond)
	checkBurstSpreads(t, nil, 75*time.Millisecond)
}

func checkBurstSpreads(t *testing.T, crowded func(rank int) bool, within time.Duration) {
	w := running(t, setup{nodes: 30, rate: 1000, crowded: crowded})
	for _, n := range w.all {
		n.perBlock = 30 * time.Microsecond
	}
	w.run(time.Second)
	w.rate = 4000
	w.after(time.Second, func() { w.rate = 0 })
	spread, _ := w.measure(time.Second)
	atMost(t, "p99 to spread", spread, within)
}

func TestADeepTreeSpreadsWithinAWaveAndAPush(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 250, rate: 100})
	w.run(5 * time.Second) // until every makeshift uplink is left
	spread, _ := w.measure(4 * time.Second)
	atMost(t, "p99 to spread", spread, 68*time.Millisecond)
}

func TestAWaveIsPassedOnWithoutReadingTheLog(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 21, hosts: 21})
	w.run(5 * time.Second)
	for range 10 {
		w.all[0].confirm(w.batch(w.all[0], 200)...)
		w.run(200 * time.Millisecond)
	}
	readers := slices.DeleteFunc(slices.Clone(w.all[1:]), func(n *node) bool { return n.store.reads == 0 })
	atMost(t, "nodes beside the root that read their logs", len(readers), 1) // its holder of second copies
}

func TestAFirstStartIsQuickAndQuiet(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 300})
	sent := w.streamsFrom()
	w.startAll(50 * time.Millisecond)
	w.within(1100*time.Millisecond, "one tree", w.oneTree)
	total := 0
	for _, frames := range sent {
		total += frames
	}
	atMost(t, "frames a node", total/w.nodes, 40)
}

func TestAFirstStartDoesNotFlap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newWorld(t, setup{nodes: 60, seed: *seedFlag + seed})
		w.delay = func(from, to int) time.Duration { return time.Duration(1+(from+to)%2*40) * time.Millisecond }
		w.startAll(time.Second)
		w.within(10*time.Second, "one tree", w.oneTree)
		w.noLapses()
	}
}

func TestWatermarksAreYoungInADeepTree(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 300})
	oldest := time.Duration(0)
	for range 50 {
		w.run(100 * time.Millisecond)
		for _, n := range w.all {
			oldest = max(oldest, n.clock()-n.status().Oldest)
		}
	}
	atMost(t, "the oldest watermark", oldest, 1800*time.Millisecond)
}

// No batch is too large for a link, but together they are.
func TestASlowChildSkipsWhatPilesUp(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.window = 1
	w.all[1].pause()
	for range 25 {
		w.batch(w.all[0], 10_000)
		w.run(20 * time.Millisecond)
	}
	w.all[1].resume()
	w.within(20*time.Second, "agreed", w.agreeOn(len(w.claims)))
	atMost(t, "claims that came along a tree", len(w.claims)-w.repaired(), 230_000)
}

func TestASlowChildSkipsAFloodAndPullsIt(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.batch(w.all[0], 210_000)
	w.within(20*time.Second, "agreed", w.agreeOn(len(w.claims)))
	if w.repaired() == 0 {
		t.Error("the flood went along the tree, ahead of every live claim")
	}
}

func TestAWaveThatIsALittleLateIsWaitedFor(t *testing.T) {
	t.Parallel()
	checkLateWaves(t, everyRank, 38)
	checkLateWaves(t, nil, 106)
}

func checkLateWaves(t *testing.T, crowded func(rank int) bool, mostWaves int) {
	w := running(t, setup{nodes: 21, hosts: 21, rate: 1000, crowded: crowded})
	w.delay = func(from, _ int) time.Duration {
		if from == 0 {
			return w.upTo(40 * time.Millisecond)
		}
		return time.Millisecond
	}
	waves := 0
	w.all[2].tamper = func(message wire.Message) wire.Message {
		if stream, ok := message.(*wire.Stream); ok && stream.Heartbeat != nil && stream.Heartbeat.Next > 0 {
			waves++
		}
		return message
	}
	w.run(6 * time.Second)
	atMost(t, "waves passed on in 6 s", waves, mostWaves)
}

func TestAnIdleLeafWakesOnlyForItsUplinks(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.run(5 * time.Second)
	inputs := w.inputs
	w.run(time.Minute)
	atMost(t, "inputs a minute", w.inputs-inputs, 450*wire.Trees)
}

func TestLiveClaimsDoNotPileUpInThePoolOfANodeThatIsFilling(t *testing.T) {
	t.Parallel()
	w, n := pullingFrom(t, 10_000, func(*wire.Supply) wire.Message { return &wire.Records{} })
	tip := int32(0)
	for range 1000 {
		tip = w.all[1].publish(tip)
		w.run(2 * time.Millisecond)
	}
	atMost(t, "claims pooled", n.store.pooled, 100)
}

// Half of the leaves share their uplink's host.
func TestTheRootGetsFewClaimsTwice(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 100, hosts: 20, rate: 200})
	w.run(3 * time.Second)
	received := w.received()
	w.run(5 * time.Second)
	atMost(t, "blocks received for each gained", received(), 1.15)
}
