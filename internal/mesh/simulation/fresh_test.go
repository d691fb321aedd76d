package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// askFresh begins a fresh read on a node, and returns whether that may be answered yet.
func (n *node) askFresh() (granted func() bool) {
	var ask uint64
	n.input(func(now time.Duration) { ask = n.machine.Poll(now) })
	return func() bool { return n.status().Polled >= ask }
}

// freshRead returns how long a poll takes, and wants the node then to hold all that 45% of the lab held as it asked.
func (w *world) freshRead(n *node) time.Duration {
	w.t.Helper()
	began, logs := w.now, make([][]int32, w.nodes)
	for i, other := range w.all {
		logs[i] = other.store.log
	}
	for granted := n.askFresh(); !granted(); w.run(time.Millisecond) {
		if w.now-began > 3*time.Second {
			w.t.Fatalf("at %v, rank %d has waited 3 s for a poll", w.now, n.rank)
		}
	}
	held, whole := make([]bool, len(w.claims)), 0
	for _, c := range n.store.log {
		held[c] = true
	}
	for _, log := range logs {
		if !slices.ContainsFunc(log, func(c int32) bool { return !held[c] }) {
			whole++
		}
	}
	if 100*whole < 45*w.nodes {
		w.t.Fatalf("at %v, rank %d answers with all that only %d nodes held", w.now, n.rank, whole)
	}
	return w.now - began
}

// freshReads makes some, on random nodes that are awake.
func (w *world) freshReads(count int) {
	w.t.Helper()
	took := make([]time.Duration, count)
	for i := range took {
		w.run(w.upTo(500 * time.Millisecond))
		awake := w.awake()
		took[i] = w.freshRead(awake[w.rand.IntN(len(awake))])
	}
	slices.Sort(took)
	w.t.Logf("fresh reads took %v at the median, and %v at most", took[count/2], took[count-1])
}

func TestAFreshReadHasAllThatEnoughNodesHeld(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	w.freshReads(15)
	slow := w.all[w.nodes/2]
	slow.slowness = 300 * time.Millisecond
	for range 10 {
		w.freshRead(slow)
	}
}

func TestFreshReadsGoOnBesideAFrozenRoot(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	w.roots()[0].pause()
	w.freshReads(10)
}

func TestFreshReadsOnEveryNodeSharePolls(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 100})
	heartbeats, polling := 0, 0
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if frame, is := message.(*wire.Stream); is && frame.Heartbeat != nil {
				heartbeats++
				if frame.Heartbeat.Poll != nil {
					polling++
				}
			}
			return message
		}
	}
	count := func() float64 {
		heartbeats, polling = 0, 0
		w.run(3 * time.Second)
		t.Logf("%.1f heartbeats a second from each node", float64(heartbeats)/3/float64(w.nodes))
		return float64(heartbeats)
	}
	readEvery := func(period time.Duration) float64 {
		defer w.every(period, func() { each(w.all, func(n *node) { n.askFresh() }) })()
		w.freshReads(5)
		return count()
	}
	count()
	few := readEvery(100 * time.Millisecond)
	atMost(t, "heartbeats for ten times the reads", readEvery(10*time.Millisecond), 2*few)
	w.run(5 * time.Second)
	count()
	atMost(t, "polls once nobody reads", polling, 0)
}

// The node cannot know that it was paused, so it answers a plain read. Frames that waited for it, a grant among them, look new.
func TestAMachineThatResumesWithItsClocksUnmovedMakesNoFreshRead(t *testing.T) {
	t.Parallel()
	const pause = 12 * time.Second
	w := running(t, setup{nodes: 5})
	n := w.all[2]
	earlier := n.askFresh()
	w.run(10 * time.Millisecond)
	n.askFresh()
	n.pause()
	w.run(pause)
	others := slices.Concat(w.all[:2], w.all[3:])
	each(others, (*node).pause)
	n.zero, n.skew, n.paused = n.zero-pause, n.skew-pause, false
	granted := n.askFresh()
	if !n.status().Ready {
		t.Fatal("it knew of the pause")
	}
	n.resume()
	w.run(10 * time.Second)
	if !earlier() || granted() {
		t.Fatalf("the read from before the pause is granted: %t, and the one from after it: %t", earlier(), granted())
	}
	each(others, (*node).resume)
	w.converge(20 * time.Second)
	w.freshRead(n)
}

func TestTheSmallSideOfASplitMakesNoFreshRead(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20})
	small := w.all[:8]
	w.split(w.isolate(small))
	granted := small[3].askFresh()
	w.run(20 * time.Second)
	if granted() {
		t.Fatal("8 nodes of 20 were enough")
	}
	w.freshRead(w.all[15])
}

// Alone it is over 45% of the lab, and its watermark of the other node looks young.
func TestAFreshReadInALabOfTwoHearsFromAPeerThatItCounts(t *testing.T) {
	t.Parallel()
	const pause = 12 * time.Second
	w := running(t, setup{nodes: 2})
	n, peer := w.all[0], w.all[1]
	w.freshRead(n)
	w.run(time.Second)
	w.split(w.isolate([]*node{n}))
	n.pause()
	peer.publish()
	w.run(pause)
	w.liars++ // its clock is one, so its plain reads are not held to the truth
	n.zero, n.skew, n.paused = n.zero-pause, n.skew-pause, false
	granted := n.askFresh()
	n.resume()
	w.within(5*time.Second, "granted", func() error { return unless(granted()) })
	if s := n.status(); !s.Ready || s.Connected != 1 {
		t.Fatalf("it answers without its peer's claim, at %+v", s)
	}
}
