package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// interleave splits the even ranks from the odd, and gives each side so many claims, whose ids alternate.
func (w *world) interleave(claims int) {
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(8 * time.Second)
	for range claims / 1000 {
		w.all[0].confirm(w.batch(w.all[0], 1000)...)
		w.all[1].confirm(w.batch(w.all[1], 1000)...)
		w.run(100 * time.Millisecond)
	}
	w.run(5 * time.Second)
}

func (n *node) has(claims int) func() error {
	return func() error { return unless(len(n.store.log) >= claims) }
}

func seemBusy(message wire.Message) wire.Message {
	if m, ok := message.(*wire.Compared); ok && m.Heartbeat != nil {
		m.Heartbeat.Busy = true
	}
	return message
}

func hideGaps(message wire.Message) wire.Message {
	if m, ok := message.(*wire.Stream); ok {
		m.Gap = 0
	}
	return message
}

// leavesASlowNodeAlone heals a split in which the last node is far slower than the rest. After before, it wants the others to
// make at most three comparisons in 20 s.
func leavesASlowNodeAlone(t *testing.T, seed uint64, before func(w *world, slow *node)) *world {
	const missing = 12_000
	w := running(t, setup{nodes: 16, seed: seed})
	w.interleave(missing)
	w.slowTo(4*time.Second, missing)
	slow := w.all[15]
	slow.perBlock, slow.slowness = 10*slow.perBlock, 500*time.Millisecond
	w.heal()
	before(w, slow)
	asked := 0
	for _, n := range w.all[:15] {
		n.tamper = func(message wire.Message) wire.Message {
			if m, ok := message.(*wire.Compare); ok {
				asked += len(m.Request)
			}
			return message
		}
	}
	w.run(20 * time.Second)
	atMost(t, "bytes of the others' requests", asked, 3*2*missing*8) // at 8 bytes an id
	return w
}

// The slow node would have to hash every id that it holds for each comparison, and none would find anything.
func TestNodesThatHaveHealedLeaveASlowOneToFinish(t *testing.T) {
	t.Parallel()
	leavesASlowNodeAlone(t, *seedFlag, func(w *world, _ *node) { w.run(15 * time.Second) }).converge(40 * time.Second)
}

// The claims that only the slow node has are the newest, so a comparison would find them after all that it lacks.
func TestNodesThatHaveHealedWaitForASlowOnesLiveClaims(t *testing.T) {
	t.Parallel()
	leavesASlowNodeAlone(t, *seedFlag, func(w *world, slow *node) {
		w.run(5 * time.Second)
		w.keep(slow, 5000)
	}).converge(60 * time.Second)
}

// On some seeds the slow node's claims reach the others early, a few hundred at a time, and each part starts a new search.
func TestASlowNodeIsNotCrowdedWithComparisons(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 10} {
		leavesASlowNodeAlone(t, seed, func(w *world, slow *node) {
			w.run(5 * time.Second)
			w.keep(slow, 5000)
		}).converge(60 * time.Second)
	}
}

// justAfterABacklog returns two nodes with many claims of all ages, the last of which the second has this moment pulled.
func justAfterABacklog(t *testing.T) (w *world, peer, n *node) {
	w = running(t, setup{nodes: 2, backdated: true})
	peer, n = w.all[0], w.all[1]
	w.fill(peer, 20_000)
	w.run(10 * time.Second)
	w.keep(peer, 5000)
	w.within(time.Second, "pulled", n.has(25_000))
	return w, peer, n
}

// So lie the claims that a heal releases from pools. They cost as much to find as a peer that is far behind does to compare with.
func TestAFewScatteredClaimsDoNotWaitAfterABacklog(t *testing.T) {
	t.Parallel()
	w, peer, n := justAfterABacklog(t)
	w.keep(peer, 50)
	w.within(time.Second, "pulled", n.has(25_050))
}

func TestAPeerThatIsFarBehindIsSparedAfterABacklog(t *testing.T) {
	t.Parallel()
	w, peer, n := justAfterABacklog(t)
	asked := 0
	n.tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compare); ok {
			asked += len(m.Request)
		}
		return hideGaps(message)
	}
	w.keep(n, 2000)
	w.keep(peer, 1)
	w.run(2 * time.Second)
	atMost(t, "bytes of requests", asked, 1000)
	w.within(3*time.Second, "pulled", n.has(27_001))
}

// The peer's one new claim lies behind the 20,000 that it lacks.
func TestABusyPeerIsSparedAnExpensiveComparison(t *testing.T) {
	t.Parallel()
	w, peer, n := justAfterABacklog(t)
	w.run(10 * time.Second)
	asked := 0
	peer.tamper, n.tamper = seemBusy, func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compare); ok {
			asked += len(m.Request)
		}
		return hideGaps(message)
	}
	w.keep(n, 20_000)
	w.backdated = false
	w.keep(peer, 1)
	w.run(400 * time.Millisecond)
	atMost(t, "bytes of requests", asked, 64<<10)
	peer.tamper = nil
	w.within(5*time.Second, "pulled", n.has(45_001))
}

// The last node holds old claims that no peer will take, so each comparison that it makes is dear before it finds anything.
func TestANodeThatIsBehindComparesWithBusyPeers(t *testing.T) {
	t.Parallel()
	const missing = 12_000
	w := running(t, setup{nodes: 8, backdated: true})
	w.fill(w.all[0], 20_000)
	w.backdated = false
	w.interleave(missing)
	n := w.all[7]
	w.backdated = true
	w.keep(n, 20_000)
	for _, o := range w.all {
		o.tamper = seemBusy
	}
	n.lie(func(message wire.Message) wire.Message {
		if _, ok := message.(*wire.Compared); ok {
			return &wire.Records{}
		}
		return hideGaps(message)
	})
	w.slowTo(30*time.Second, missing)
	w.heal()
	w.within(15*time.Second, "pulling", n.has(len(n.store.log)+1000))
}

// keep gives n new claims as if they were a backlog, so that they stay off the tree.
func (w *world) keep(n *node, claims int) (blocks []claim.Block) {
	for range claims {
		blocks = append(blocks, w.claims[w.newClaim(n, nil)].block)
	}
	n.takeBacklog(blocks)
	return blocks
}

func (n *node) takeBacklog(blocks []claim.Block) {
	_, err := n.store.Ingest(blocks, store.IngestOptions{Source: spread.Backlog})
	n.w.must(err)
}

// The root, which is asked first, would take two minutes.
func TestASlowPeerIsLeftForAQuickerOne(t *testing.T) {
	t.Parallel()
	const claims = 30_000
	w := running(t, setup{nodes: 3})
	w.fill(w.all[1], claims)
	w.run(time.Second)
	w.all[0].perBlock = 16 * time.Millisecond
	n := w.all[2]
	n.wipe()
	n.start()
	w.within(10*time.Second, "filled", n.has(claims))
}

// The claims are too few to be a backlog by their number. The first peer would take a minute.
func TestASlowPullOfFewLargeClaimsIsLeftToo(t *testing.T) {
	t.Parallel()
	const claims = 3000
	w := running(t, setup{nodes: 3})
	n, slow, quick := w.all[2], w.all[0], w.all[1]
	w.split(w.isolate([]*node{n}))
	w.run(8 * time.Second)
	w.padding = 4000
	w.fill(quick, claims)
	w.run(8 * time.Second)
	slow.perBlock = 80 * time.Millisecond
	w.split(func(from, to int) bool { return from+to == n.rank+quick.rank })
	w.within(30*time.Second, "pulling", n.has(1))
	w.heal()
	w.within(20*time.Second, "filled", n.has(claims))
}

func TestPeersThatAreAllSlowAreSeldomChanged(t *testing.T) {
	t.Parallel()
	const claims = 30_000
	w := running(t, setup{nodes: 5})
	w.fill(w.all[1], claims)
	w.run(time.Second)
	w.slowTo(4*time.Minute, claims)
	n, turns := w.all[4], 0
	n.wipe()
	n.perBlock, n.tamper = 0, func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compare); ok && m.Share > 0 {
			turns++
		}
		return message
	}
	n.start()
	w.within(70*time.Second, "filled", n.has(claims))
	atMost(t, "turns asked for", turns, 8)
}

func TestWhatEveryChildHasLeftOutIsFetchedOnce(t *testing.T) {
	t.Parallel()
	atMost(t, "blocks that the root received", everyChildLeavesOut(t, *seedFlag, 500*time.Microsecond, 0), 60)
	atMost(t, "blocks that the root received from slow children", everyChildLeavesOut(t, *seedFlag, 500*time.Microsecond, 60*time.Millisecond), 60)
	for seed := range uint64(4) { // on slower paths the pulls overlap
		atMost(t, "blocks that the root received", everyChildLeavesOut(t, *seedFlag+seed, 60*time.Millisecond, 0), 99)
	}
}

// everyChildLeavesOut gives all nodes but the root the same 50 claims, and returns how many blocks the root then receives outside waves.
func everyChildLeavesOut(t *testing.T, seed uint64, delay, perBlock time.Duration) int {
	w := running(t, setup{nodes: 9, seed: seed})
	w.run(10 * time.Second)
	root := w.all[0]
	w.delay = func(int, int) time.Duration { return delay }
	blocks, received := w.keep(w.all[1], 50), root.blocksReceived-root.blocksInWaves
	for _, n := range slices.Backward(w.all[1:]) {
		n.takeBacklog(blocks)
		n.publish()
		n.perBlock = perBlock
	}
	w.converge(2 * time.Second)
	return root.blocksReceived - root.blocksInWaves - received
}

// passesNoBacklogOn has the root find so many claims at a peer that it is level with, as after a short break.
func (w *world) passesNoBacklogOn(t *testing.T, claims int, tamper func(wire.Message) wire.Message) {
	w.run(10 * time.Second)
	root, peer := w.all[0], w.all[1]
	blocks, streamed := w.keep(peer, claims), 0
	for _, n := range w.all[1:] {
		n.lie(tamper)
	}
	root.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is {
			streamed += max(blocksIn(message), len(stream.Keys)) + len(stream.Before) + len(stream.Listed)
		}
		return message
	}
	peer.ingest(w.newClaim(peer, []int32{int32(len(w.claims) - 1)})) // an orphan at the root
	w.within(2*time.Second, "pulled", root.has(len(blocks)))
	w.run(time.Second)
	atMost(t, "claims that the root sent or named", streamed, 10)
}

func TestPartOfAPeersBacklogIsNotPassedOn(t *testing.T) {
	t.Parallel()
	running(t, setup{nodes: 3}).passesNoBacklogOn(t, 1000, func(message wire.Message) wire.Message { return seemBusy(hideGaps(message)) })
}

func TestABacklogThatAPeerHasJustFinishedIsNotPassedOn(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	w.after(9*time.Second, func() { w.all[1].input(w.all[1].machine.Released) })
	w.passesNoBacklogOn(t, 1000, func(message wire.Message) wire.Message { return message })
}

func TestANodeThatIsNotReadyPassesNoBacklogOn(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 4 * time.Second, 8 * time.Second} { // it seeks a turn now and then, which has the same effect
		w := running(t, setup{nodes: 8})
		each(w.all[3:], (*node).kill)
		w.run(wait)
		w.passesNoBacklogOn(t, 5000, hideGaps)
	}
}

// Counts alone do not show how much the two lack, for each holds as many as the other.
func TestAPullThatIsDeclinedHasListedFewIDs(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.interleave(30_000)
	listed, asked := 0, false
	w.all[0].tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compared); ok && !asked {
			listed += len(m.Answer)
		}
		return message
	}
	w.all[1].tamper = func(message wire.Message) wire.Message {
		m, ok := message.(*wire.Compare)
		asked = asked || ok && m.Share > 0
		return message
	}
	w.heal()
	w.converge(5 * time.Second)
	atMost(t, "ids listed before it asked for a turn", listed/34, 10_000)
}

// Rank 0 stays a tree of its own, and only rank 2 meets it.
func TestWhatFollowsABacklogFromAnotherTreeIsNotSentUp(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	other, n := w.all[0], w.all[2]
	w.split(w.isolate([]*node{other}))
	w.run(8 * time.Second)
	w.batch(other, 200)
	w.unlisted, other.apart = map[int]bool{0: true}, true
	w.split(func(from, to int) bool { return from+to == 1 })
	w.within(5*time.Second, "pulled", n.has(200))
	w.batch(other, 10)
	sent := 0
	n.tamper = func(message wire.Message) wire.Message {
		if _, is := message.(*wire.Stream); is {
			sent += blocksIn(message)
		}
		return message
	}
	w.converge(3 * time.Second)
	atMost(t, "blocks sent up", sent, 0)
}

// The other tree hides a short break of one uplink, so these claims are hidden from both.
func TestAShortBreaksClaimsArePulledByFewNodes(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20})
	w.run(10 * time.Second)
	peer, repaired := w.all[10], w.repaired()
	w.keep(peer, 1000)
	peer.lie(hideGaps)
	peer.ingest(w.newClaim(peer, []int32{int32(len(w.claims) - 1)})) // an orphan at its uplinks
	w.within(3*time.Second, "agreed", w.agreeOn(len(w.claims)))
	atMost(t, "claims pulled", w.repaired()-repaired, 4000)
}

// It lacks those claims because it has dropped them, and this node cannot follow it until they have compared.
func TestAPeerAtALaterCutIsNotSpared(t *testing.T) {
	t.Parallel()
	w, peer, n := justAfterABacklog(t)
	n.tamper, peer.tamper = hideGaps, func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compared); ok && m.Heartbeat != nil {
			m.Heartbeat.Cuts = new(wire.Cuts)
			m.Heartbeat.Cuts.Cut.Round = 1
		}
		return message
	}
	w.keep(n, 2000)
	w.keep(peer, 1)
	w.within(2*time.Second, "pulled", n.has(27_001))
}

// The first backlog shows the hub that its store is slow.
func TestSmallBacklogsTakeTurnsAtASlowPeer(t *testing.T) {
	t.Parallel()
	const claims = 1000
	w := running(t, setup{nodes: 8})
	hub := w.all[0]
	hub.perBlock = 4 * time.Millisecond
	w.keep(hub, claims)
	w.within(20*time.Second, "agreed", w.agreeOn(claims))
	w.run(4 * time.Second)
	sent := w.countTraffic()
	w.keep(hub, claims)
	w.within(20*time.Second, "agreed", w.agreeOn(2*claims))
	atMost(t, "blocks that the hub has sent for each", float64(sent[hub.rank].blocks)/claims, 4)
}
