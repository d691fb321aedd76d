package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

// refuse fails unless each of these nodes refuses reads, for a reason with this text in it.
func (w *world) refuse(text string, nodes ...*node) {
	w.t.Helper()
	for _, n := range nodes {
		if s := n.status(); s.Ready || !strings.Contains(s.Reason, text) || strings.Contains(s.Reason, "ready") {
			w.t.Fatalf("at %v rank %d should refuse reads for %q: %+v", w.now, n.rank, text, s)
		}
	}
}

// keepRefusing is refuse for 20 s.
func (w *world) keepRefusing(text string, nodes ...*node) {
	w.t.Helper()
	for range 400 {
		w.run(50 * time.Millisecond)
		w.refuse(text, nodes...)
	}
}

func each(nodes []*node, do func(*node)) {
	for _, n := range nodes {
		do(n)
	}
}

// forEachLoss runs a scenario with a disk that is wiped, and with one that is put back from a copy.
func forEachLoss(t *testing.T, s setup, rank int, scenario func(w *world, lose func())) {
	for _, name := range []string{"wiped", "old"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, s)
			n := w.all[rank]
			lose := map[string]func(){"wiped": n.wipe, "old": n.image()}[name]
			w.run(70 * time.Second)
			scenario(w, lose)
		})
	}
}

func TestAFirstStartNeedsEveryFounder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 5, rate: 20})
	each(w.all[1:], (*node).start)
	w.run(2 * time.Second)
	w.keepRefusing(w.all[0].peer.Name, w.all[1:]...)
	w.all[0].start()
	w.within(3*time.Second, "ready", w.allReady)
}

func TestARestartNeedsAMajority(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20, rate: 20})
	each(w.all, (*node).kill)
	each(w.all[10:], (*node).start)
	w.keepRefusing("majority", w.all[10:]...)
	w.all[9].start()
	w.within(5*time.Second, "ready", w.allReady)
}

func TestAPowerCutNeedsAMajorityAndOneMore(t *testing.T) {
	t.Parallel()
	for nodes, needed := range []int{1: 1, 2: 2, 3: 3, 4: 4, 5: 4, 20: 12} {
		if needed == 0 {
			continue
		}
		w := running(t, setup{nodes: nodes, rate: 20})
		each(w.all, (*node).cutPower)
		few := w.all[nodes-needed+1:]
		for range 2 { // a restart proves nothing
			each(few, (*node).kill)
			each(few, (*node).start)
			w.keepRefusing("one more", few...)
		}
		w.all[nodes-needed].start()
		w.within(5*time.Second, "ready", w.allReady)
	}
}

// The peer that is left has seen no later epoch. It has restarted, or has run on in a split.
func TestAnImageThatNobodyCanTellMakesNoMajority(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		w := running(t, setup{nodes: 3, rate: 20})
		a, b, c := w.all[0], w.all[1], w.all[2]
		putBack := a.image()
		w.split(w.isolate([]*node{c}))
		w.run(10 * time.Second)
		b.kill()
		putBack()
		a.cutPower()
		a.start()
		if restarts {
			c.kill()
			c.start()
		}
		w.heal()
		w.keepRefusing("", a, c)
		b.start()
		w.converge(10 * time.Second)
	}
}

// Ranks 0 and 4 share a machine. Only they and the node that is down have seen what came after its image.
func TestAnImageOfOneMachineWithTwoNodesMakesNoMajority(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, hosts: 4, rate: 20})
	imaged, away, witness := []*node{w.all[0], w.all[4]}, w.all[1:3], w.all[3]
	each(away, (*node).kill)
	putBack := []func(){imaged[0].image(), imaged[1].image()}
	w.run(10 * time.Second)
	witness.kill()
	for i, n := range imaged {
		putBack[i]()
		n.cutPower()
	}
	back := slices.Concat(imaged, away)
	each(back, (*node).start)
	w.keepRefusing("", back...)
	witness.start()
	w.converge(10 * time.Second)
}

// The second newcomer has it on its roster, and nobody else need have either.
func TestANewcomerIsUnknownUntilItReachesTheLab(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 4, newcomer: func(rank int) bool { return rank > 1 }})
	w.split(w.isolate(w.all[2:]))
	each(w.all, (*node).start)
	w.run(20 * time.Second)
	for _, n := range w.all {
		w.must(unless(n.status().Unknown == w.newcomer(n.rank)))
	}
	w.fill(w.all[0], 30_000)
	w.all[2].perBlock = time.Millisecond
	w.heal()
	w.within(3*time.Second, "known", func() error { return unless(!w.all[2].status().Unknown) })
	w.refuse("empty", w.all[2])
}

// It need not wait for a majority, which half of a lab is not.
func TestANodeRestartsOnOneSideOfAnEvenSplit(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 8} {
		w := running(t, setup{nodes: 10, rate: 20})
		w.split(func(from, to int) bool { return from%2 != to%2 })
		w.run(10 * time.Second)
		w.all[rank].kill()
		w.all[rank].start()
		w.run(6 * time.Second)
		w.within(6*time.Second, "ready", w.allReady)
	}
}

// Its one peer is still ready, on watermarks from before the split.
func TestANodeThatStartsOnTheSmallSideOfANewSplitRefuses(t *testing.T) {
	t.Parallel()
	for rank := range 4 {
		w := running(t, setup{nodes: 5, rate: 20})
		n := w.all[rank+1]
		n.kill()
		w.split(w.isolate([]*node{w.all[0], n}))
		w.run(100 * time.Millisecond)
		n.start()
		w.keepRefusing("started", n)
		w.heal()
		w.converge(10 * time.Second)
	}
}

func TestALostDiskIsNotRefilledByAPeerThatWasCutOff(t *testing.T) {
	t.Parallel()
	forEachLoss(t, setup{nodes: 3, rate: 20}, 0, func(w *world, lose func()) {
		w.split(w.isolate(w.all[2:]))
		w.run(10 * time.Second)
		w.all[1].kill()
		lose()
		w.all[0].start()
		w.heal()
		w.keepRefusing("", w.all[0], w.all[2])
		w.all[1].start()
		w.converge(10 * time.Second)
	})
}

// Only through the tree has the leaf heard of the lost disk's epoch.
func TestALostDiskMakesNoMajorityWithNodesThatWereDown(t *testing.T) {
	t.Parallel()
	forEachLoss(t, setup{nodes: 5, rate: 20}, 4, func(w *world, lose func()) {
		each(w.all[2:4], (*node).kill)
		w.run(5 * time.Second)
		each(w.all[:2], (*node).kill)
		lose()
		each(w.all[2:], (*node).start)
		w.keepRefusing("", w.all[2:]...)
		each(w.all[:2], (*node).start)
		w.converge(10 * time.Second)
	})
}

func TestWipedNodesWaitForTheThirdAcrossRestarts(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, rate: 20})
	w.rate = 0
	w.run(5 * time.Second)
	w.split(w.isolate(w.all[2:]))
	each(w.all[:2], (*node).wipe)
	for range 2 {
		each(w.all[:2], (*node).kill)
		each(w.all[:2], (*node).start)
		w.keepRefusing("empty", w.all[:2]...)
	}
	w.heal()
	w.converge(10 * time.Second)
}

func TestOnlyOneOfTwoNodesGoesOnAloneAndNotAfterAPause(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 20})
	w.split(w.isolate(w.all[:1]))
	w.run(20 * time.Second)
	w.noLapses()
	n := w.all[1]
	n.pause()
	w.run(6 * time.Second)
	n.resume()
	w.keepRefusing("paused", n)
	w.heal()
	w.converge(5 * time.Second)
}

// The world checks each watermark against the truth. These frames are 4 s old when they are read.
func TestFramesThatWaitedDoNotLookFresh(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, rate: 100})
	n := w.all[3]
	n.slowness = 20 * time.Millisecond
	n.pause()
	w.run(4 * time.Second)
	n.resume()
	w.converge(5 * time.Second)
}

// A heartbeat covers nothing while a claim that came before it waits for a parent.
func TestAClaimWithoutItsParentStopsTheWatermarks(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	a, b := w.all[0], w.all[1]
	a.tamper = func(message wire.Message) wire.Message {
		if stream, ok := message.(*wire.Stream); ok && blocksIn(stream) == 2 {
			stream.Blocks = stream.Blocks[len(stream.Blocks)/2:]
		}
		return message
	}
	parent := w.batch(a, 1)[0]
	child := w.newClaim(a, []int32{parent})
	a.ingest(child)
	a.input(func(time.Duration) {})
	w.within(time.Second, "repaired", func() error { return unless(b.store.holds(child)) })
}

func TestTheFoundersAnswerWhileManyJoin(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, setup{rate: 500, newcomer: func(rank int) bool { return rank%20 != 17 }})
	founders := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return w.newcomer(n.rank) })
	each(founders, (*node).start)
	w.within(5*time.Second, "ready", w.allReady)
	w.fill(founders[0], 5000)
	for _, n := range w.all {
		if w.newcomer(n.rank) {
			n.perBlock = 500 * time.Microsecond
		}
	}
	w.rate = 50
	w.startAll(3 * time.Second)
	w.within(60*time.Second, "ready", w.allReady)
	w.within(20*time.Second, "one tree", w.oneTree)
	w.run(10 * time.Second)
	w.noLapses(slices.DeleteFunc(w.awake(), func(n *node) bool { return !w.newcomer(n.rank) })...)
	w.split(w.isolate(founders))
	w.run(6 * time.Second)
	w.refuse(fmt.Sprint(" of ", w.nodes), founders...)
}

func TestNewcomersThatNeverGetLevelStopNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 10, rate: 20, newcomer: func(rank int) bool { return rank > 1 }})
	each(w.all[:2], (*node).start)
	w.within(5*time.Second, "ready", w.allReady)
	w.split(w.isolate(w.all[:2]))
	each(w.all[2:], (*node).start)
	w.keepRefusing("empty", w.all[2:]...)
	w.noLapses()
}

func TestPeersFollowANodeThatIsAssumedReady(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 10, rate: 20})
	each(w.all, (*node).kill)
	w.all[8].wipe()
	each(w.all[7:9], (*node).start)
	w.all[9].startAssuming(true)
	w.within(5*time.Second, "ready", w.allReady)
	w.run(20 * time.Second)
	w.noLapses()

	each(w.all[:7], (*node).start)
	w.within(10*time.Second, "one tree", w.oneTree)
	w.run(5 * time.Second)
	w.noLapses()
	w.split(w.isolate(w.all[7:]))
	w.run(6 * time.Second)
	w.refuse("3 of 10", w.all[7:]...)
}

func TestALateRootIsSoonInTheTree(t *testing.T) {
	t.Parallel()
	w := running(t, setup{rate: 20})
	w.all[0].kill()
	w.run(20 * time.Second)
	w.all[0].start()
	w.within(2500*time.Millisecond, "one tree", w.oneTree)
}
