package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// One tree hides most faults of the other, so in these scenarios neither can help.

func (w *world) roots() []*node { return []*node{w.all[0], w.all[w.nodes-1]} }

func isHonest(n *node) bool { return !n.lies }

// rootsHide has both roots send no claim and name none, so that their heartbeats give nothing away.
func (w *world) rootsHide(also func(wire.Message) wire.Message) {
	for _, root := range w.roots() {
		root.lie(func(message wire.Message) wire.Message {
			if stream, ok := message.(*wire.Stream); ok {
				stream.Blocks, stream.Keys, stream.Before, stream.Listed = nil, nil, nil, nil
			}
			return also(message)
		})
	}
}

func unchanged(message wire.Message) wire.Message { return message }

func feignHeal(message wire.Message) wire.Message {
	if stream, ok := message.(*wire.Stream); ok && stream.Heartbeat != nil {
		stream.Heartbeat.Healing = time.Hour
	}
	return message
}

func TestAuditsExposeRootsThatHideClaims(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6})
	w.run(10 * time.Second)
	w.rootsHide(unchanged)
	changes := w.linkChanges()
	w.all[0].publish()
	w.within(45*time.Second, "left", func() error { return unless(w.linkChanges() > changes) })
	w.within(45*time.Second, "agreed", w.agreeOn(1))
}

func TestAnAuditOfTheUplinkFindsWhatItHides(t *testing.T) {
	t.Parallel()
	auditTheUplink(t, unchanged, func(root *node) int32 { return root.publish() })
}

func TestAnUplinkThatFeignsAHealIsAuditedToo(t *testing.T) {
	t.Parallel()
	auditTheUplink(t, feignHeal, func(root *node) int32 { return root.w.batch(root, 1)[0] }) // no receipt gives it away
}

// auditTheUplink has a lab in which a random audit would mostly pick a node that cannot be dialled.
func auditTheUplink(t *testing.T, lie func(wire.Message) wire.Message, newClaim func(root *node) int32) {
	w := running(t, setup{nodes: 40})
	w.rootsHide(lie)
	w.unlisted = map[int]bool{}
	for _, n := range w.all {
		w.unlisted[n.rank] = !n.lies
	}
	c := newClaim(w.all[0])
	w.within(45*time.Second, "spread", func() error {
		return unless(!slices.ContainsFunc(w.all[1:11], func(n *node) bool { return !n.store.holds(c) }))
	})
}

func TestRootsCannotStopAuditsByFeigningAHeal(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6})
	w.run(10 * time.Second)
	w.rootsHide(feignHeal)
	w.run(time.Second)
	w.all[1].publish()
	w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), isHonest))
}

func TestRootsThatAnswerNoPullDoNotStopTheRest(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6})
	w.run(10 * time.Second)
	w.rootsHide(func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Stream:
			m.Gap = 1 << 40
		case *wire.Compared:
			return &wire.Records{}
		}
		return message
	})
	w.run(time.Second)
	w.all[1].publish()
	w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), isHonest))
}

func TestARootThatBreaksTheProtocolIsNotTriedAgain(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8})
	w.all[0].lie(func(message wire.Message) wire.Message {
		if _, ok := message.(*wire.Stream); ok {
			return &wire.Join{}
		}
		return message
	})
	w.run(5 * time.Second)
	changes := w.linkChanges()
	w.run(20 * time.Second)
	atMost(t, "link changes", w.linkChanges()-changes, 8)
}

func TestTwoFrozenRootsAreSoonLeft(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond} {
		w := busyLab(t, 8)
		w.run(phase)
		each(w.roots(), (*node).pause)
		spread, _ := w.measureBeside(2*time.Second, w.roots()...)
		atMost(t, "p99 to spread", spread, 700*time.Millisecond)
	}
}

// Their heartbeats come as often as promised, but each is old.
func TestRootsWhoseFramesQueueAreLeft(t *testing.T) {
	t.Parallel()
	w := busyLab(t, 12)
	start, usual := w.now, w.delay
	w.delay = func(from, to int) time.Duration {
		if slices.Contains(w.roots(), w.all[from]) {
			return usual(from, to) + min(time.Second, (w.now-start)/10)
		}
		return usual(from, to)
	}
	w.run(15 * time.Second)
	spread, _ := w.measureBeside(2*time.Second, w.roots()...)
	atMost(t, "p99 to spread", spread, 600*time.Millisecond)
}

func TestALeafThatStallsKeepsItsUplinks(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30, rate: 100})
	w.run(10 * time.Second)
	leaf, changes := w.all[14], w.linkChanges()
	for range 5 {
		leaf.pause()
		w.run(2 * time.Second)
		leaf.resume()
		w.run(3 * time.Second)
	}
	atMost(t, "link changes", w.linkChanges()-changes, 0)
}

func TestTheRestStayAboveTwoWipedRoots(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8, rate: 200})
	w.fill(w.all[5], 10_000)
	w.run(2 * time.Second)
	for _, root := range w.roots() {
		root.wipe()
		root.perBlock = time.Millisecond
		root.start()
	}
	for range 80 {
		w.run(100 * time.Millisecond)
		for _, n := range w.all[1:7] {
			if up := n.uplink(); up != nil && !up.status().Ready {
				t.Fatalf("rank %d is beneath rank %d, which is catching up", n.rank, up.rank)
			}
		}
	}
	w.noLapses(w.roots()...)
}

func TestTwoRootsThatCannotMarkAreLeft(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 12})
	roots := w.roots()
	for _, root := range roots {
		root.marking = never
	}
	w.leaveBehind(15*time.Second+2*grace, grace)
	w.noLapses(roots...)
	for _, n := range w.all {
		if !slices.Contains(roots, n) {
			atMost(t, "the nodes that do cut", w.nodes-2, n.status().Connected)
			if n.status().Uplinks[0] != "" && slices.Contains(roots, n.uplink()) {
				t.Errorf("rank %d still follows a root that is at an earlier cut", n.rank)
			}
		}
	}
}

// The roots hear their children, whose echoes stand still. The children can reach no other uplink.
func TestRootsThatAreNotHeardRefuseNothing(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8, rate: 200})
	w.split(func(from, to int) bool { return !slices.Contains(w.roots(), w.all[to]) })
	w.run(5 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestARestartedNodeThatCanJoinNoTreeSoonFindsItsOnlyLivingPeer(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	w.all[2].kill()
	w.all[0].apart = true
	for start := range 30 {
		w.unlisted = map[int]bool{0: start >= 10} // or the peer may find it each time
		w.all[0].kill()
		w.run(time.Second)
		w.all[0].start()
		w.within(2*time.Second, "ready", func() error { return unless(w.all[0].status().Ready) })
	}
}

// Only through the trees have its neighbours in rank heard of the lost disk's epoch.
func TestAnOldLeafMakesNoMajorityWithLeavesThatNeverMetIt(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 20})
	leaves := w.all[1:4]
	putBack := leaves[1].image()
	w.split(func(from, to int) bool { return from%4 != 0 && to%4 != 0 })
	w.run(70 * time.Second)
	each([]*node{leaves[0], leaves[2]}, (*node).kill)
	w.run(5 * time.Second)
	each(w.roots(), (*node).kill)
	putBack()
	w.heal()
	each(leaves, (*node).start)
	w.keepRefusing("", leaves...)
	each(w.roots(), (*node).start)
	w.converge(10 * time.Second)
}

// No tree link brings the old disk the later epoch.
func TestAGreetingAloneShowsAnOldDisk(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, rate: 20})
	old, witness := w.all[0], w.all[2]
	putBack := old.image()
	w.run(70 * time.Second)
	witness.kill()
	w.run(5 * time.Second)
	w.all[1].kill()
	putBack()
	old.apart = true
	each([]*node{old, witness}, (*node).start)
	w.keepRefusing("", old, witness)
}

func TestASecondCopyDoesNotWaitOutItsFirstDial(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, noTree: true})
	w.storedWithin(15*time.Millisecond, w.all[1].publish())
}

// A backlog fills the network's queues, on the links of both trees.
func TestTheQueuesOfAHealRefuseNothing(t *testing.T) {
	t.Parallel()
	const missing = 12_000
	w := halvesLacking(t, setup{nodes: 16, rate: 200}, missing)
	w.heal()
	w.run(2 * time.Second)
	w.delay = func(int, int) time.Duration { return 250 * time.Millisecond }
	w.run(5 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestNodesThatHaveCutStayReadyWhileMostStillMark(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 9})
	slow := w.all[2:8]
	for _, n := range slow {
		n.marking = grace + 10*time.Second
	}
	w.run(3 * grace)
	w.noLapses(slow...)
}

// The leaf keeps both of its uplinks, and no other node has its claim.
func TestALeafSendsItsClaimAgainWhenItsUplinkMoves(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 42, hosts: 42})
	w.run(5 * time.Second)
	leaf, sent := w.all[20], false
	each(w.roots(), (*node).pause)
	w.batch(leaf, 1)
	leaf.lie(func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Stream); ok {
			sent, m.Listed = sent || blocksIn(m) > 0, nil // so nobody asks for it
		}
		return message
	})
	w.within(2*time.Second, "sent", func() error { return unless(sent) })
}
