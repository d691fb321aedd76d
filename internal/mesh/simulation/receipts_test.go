package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// throughout runs for d, and makes a check ten times a second.
func (w *world) throughout(d time.Duration, check func()) {
	for until := w.now + d; w.now < until; w.run(100 * time.Millisecond) {
		check()
	}
}

// coversAtLeast returns a check that each of some nodes is ready, and covers so many.
func (w *world) coversAtLeast(least int, nodes ...*node) func() {
	return func() {
		for _, n := range nodes {
			if s := n.status(); !s.Ready || s.Connected < least {
				w.t.Fatalf("at %v rank %d covers %d, and should be ready with %d: %+v", w.now, n.rank, s.Connected, least, s.Verdict)
			}
		}
	}
}

// answersOnlyAt45Percent is a check.
func (w *world) answersOnlyAt45Percent() {
	for _, n := range w.awake() {
		if s := n.status(); s.Ready && 100*s.Connected < 45*s.Roster {
			w.t.Fatalf("at %v rank %d answers at %d of %d", w.now, n.rank, s.Connected, s.Roster)
		}
	}
}

func TestEachNodeCoversItsOwnSideThroughAHeal(t *testing.T) {
	t.Parallel()
	w := afterALongSplit(t, 30_000)
	w.heal()
	w.throughout(15*time.Second, w.coversAtLeast(8, w.all...))
	w.converge(time.Second)
}

// besideASlowNode returns a lab in which all have healed but one of the even ranks, which needs 15 s more, and the last claim of its backlog.
func besideASlowNode(t *testing.T) (w *world, slow *node, last int32) {
	w = afterALongSplit(t, 30_000)
	w.rate, slow, last = 0, w.all[8], w.all[15].publish()
	for range 3 {
		last = w.all[15].publish(last)
	}
	w.run(12 * time.Second)
	each(w.all, func(n *node) { n.perBlock = 0 })
	slow.perBlock = time.Millisecond * 2 / 3
	w.heal()
	w.within(10*time.Second, "healed but for one", w.agreeAmong(len(w.claims), func(n *node) bool { return n != slow }))
	if slow.store.holds(last) {
		t.Fatal("the slow node has its backlog already")
	}
	return w, slow, last
}

func TestAClaimThatCitesTheBacklogComesWithItsAncestors(t *testing.T) {
	t.Parallel()
	w, slow, last := besideASlowNode(t)
	cites := w.all[2].publish(last)
	w.throughout(6*time.Second, w.coversAtLeast(8, w.all...))
	if !slow.store.holds(cites) || len(slow.store.log) == len(w.all[2].store.log) {
		t.Errorf("the slow node should hold claim %d ahead of its backlog, and has %d of %d", cites, len(slow.store.log), len(w.all[2].store.log))
	}
}

func TestANodeThatLacksAClaimOfItsSideRefusesReadsAndStopsNoOther(t *testing.T) {
	t.Parallel()
	w, slow, last := besideASlowNode(t)
	slow.tamper = func(message wire.Message) wire.Message {
		if get, is := message.(*wire.Get); is {
			get.IDs = nil
		}
		return message
	}
	w.all[2].publish(last)
	w.throughout(6*time.Second, w.answersOnlyAt45Percent)
	w.refuse("7 of 16", slow)
	slow.tamper = nil
	w.within(3*time.Second, "ready", w.allReady)
	w.converge(30 * time.Second)
	w.noLapses(slow)
}

// Its receipt for the last claim is lost with its process.
func TestReceiptsDoNotCoverWhatANodeAcknowledgedBeforeItRestarted(t *testing.T) {
	t.Parallel()
	w, slow, last := besideASlowNode(t)
	n := w.all[2]
	n.machine.Acknowledge([]claim.ID{w.claims[last].id})
	n.kill()
	n.start()
	w.throughout(6*time.Second, w.answersOnlyAt45Percent)
	w.coversAtLeast(15, n)()
	w.refuse("7 of 16", slow)
}

func TestABacklogBehindASlowLinkStopsNoWatermarks(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12, rate: 20})
	away, rest := w.all[5], append(w.all[:5:5], w.all[6:]...)
	w.split(w.isolate([]*node{away}))
	w.run(6 * time.Second)
	w.fill(away, 10_000)
	w.run(5 * time.Second)
	away.perByte = 4 * time.Microsecond
	each(rest, func(n *node) { n.perBlock = 200 * time.Microsecond })
	w.heal()
	w.throughout(40*time.Second, w.coversAtLeast(11, rest...))
	away.perByte = 0
	w.throughout(away.sentBy-w.now, w.coversAtLeast(11, rest...)) // what the slow link has queued
	w.converge(20 * time.Second)
}
