package simulation

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

// slowTo makes each node take d to ingest so many claims.
func (w *world) slowTo(d time.Duration, claims int) {
	for _, n := range w.all {
		n.perBlock = d / time.Duration(claims)
	}
}

func mostBlocks(sent []traffic) int {
	return slices.MaxFunc(sent, func(a, b traffic) int { return a.blocks - b.blocks }).blocks
}

// halvesLacking returns a lab in which the even and the odd ranks each lack so many claims, which take 8 s to ingest.
func halvesLacking(t *testing.T, s setup, missing int) *world {
	w := running(t, s)
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(8 * time.Second)
	w.fill(w.all[w.nodes-2], missing)
	w.fill(w.all[w.nodes-1], missing)
	w.run(5 * time.Second)
	w.slowTo(8*time.Second, missing)
	return w
}

// Sweeps find the other side at once in a lab of this size, and fall on its nodes at random.
func TestNoNodeServesManyInALargeHeal(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const missing = 12_000
	w := halvesLacking(t, setup{nodes: 120, rate: 10}, missing)
	sent, received := w.countTraffic(), w.received()
	w.heal()
	w.converge(15 * time.Second)
	atMost(t, "blocks sent for each missing", float64(mostBlocks(sent))/missing, 3)
	atMost(t, "blocks received for each gained", received(), 1.1)
	w.noLapses()
}

// In a small lab the trees join before the sweeps have brought every node a peer.
func TestEveryNodeStartsToPullAsASplitHeals(t *testing.T) {
	t.Parallel()
	const missing = 12_000
	var all time.Duration
	for seed := range uint64(12) {
		w := halvesLacking(t, setup{nodes: 16, rate: 10, seed: *seedFlag*10 + seed}, missing)
		w.heal()
		all += w.within(3200*time.Millisecond, "pulling", func() error {
			return unless(!slices.ContainsFunc(w.all, func(n *node) bool { return len(n.store.log) < missing*11/10 }))
		})
	}
	atMost(t, "the mean time until all pull", all/12, 2100*time.Millisecond)
}

// The tree hears of a heal, and only a third of the lab can have the backlog.
func TestASearchWastesNoTimeOnLevelPeers(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	for _, n := range w.all[20:] {
		n.kill()
	}
	w.run(10 * time.Second)
	w.all[0].input(w.all[0].machine.Released)
	dials := w.dials
	w.within(2*time.Second, "ten asked by each", func() error { return unless(w.dials-dials >= 20*10) })
}

// Every neighbour is pulling too, so none is asked.
func TestAHealGoesOnWhenItsLinksBreak(t *testing.T) {
	t.Parallel()
	t.Run("under load", func(t *testing.T) { breakLinksInAHeal(t, *seedFlag, false) })
	for seed := range uint64(4) {
		t.Run("unaided", func(t *testing.T) { breakLinksInAHeal(t, *seedFlag+seed, true) })
	}
}

// If the node is unaided, no new tree link, live claim or dial from a peer starts a pull for it.
func breakLinksInAHeal(t *testing.T, seed uint64, unaided bool) {
	t.Parallel()
	const missing = 12_000
	w := halvesLacking(t, setup{nodes: 16, rate: 10, seed: seed}, missing)
	w.slowTo(20*time.Second, missing)
	if unaided {
		w.rate = 0
	}
	w.heal()
	w.run(7 * time.Second)
	n := w.all[15]
	w.unlisted = map[int]bool{n.rank: unaided}
	for _, o := range w.all {
		for _, e := range w.endsTo(n, o) {
			if unaided && e.purpose != wire.Tree || !unaided && o != n.uplink() {
				e.lose(errReset)
			}
		}
	}
	w.run(time.Second)
	held := len(n.store.log)
	w.within(5*time.Second, "pulling", func() error { return unless(len(n.store.log) > held+1000) })
}

func TestFourNodesEachServeOne(t *testing.T) {
	t.Parallel()
	const missing, heals = 12_000, 16
	uneven := 0
	for seed := range uint64(heals) {
		w := halvesLacking(t, setup{nodes: 4, rate: 10, seed: *seedFlag*heals + seed}, missing)
		sent := w.countTraffic()
		w.heal()
		w.converge(16 * time.Second)
		if mostBlocks(sent) > missing*3/2 {
			uneven++
		}
	}
	atMost(t, "heals in which one node served two", uneven, 3)
}

// However young they are, the trees must not carry them as well.
func TestWhatANodeTookAloneIsOnlyPulled(t *testing.T) {
	t.Parallel()
	const claims = 3000
	w := running(t, setup{nodes: 2})
	alone, other := w.all[0], w.all[1]
	other.kill()
	w.run(time.Second)
	w.batch(alone, claims)
	other.start()
	w.converge(time.Second)
	w.run(time.Second)
	atMost(t, "blocks received", other.blocksReceived, claims)
}

func TestOneNodesBacklogReachesAllSoon(t *testing.T) {
	t.Parallel()
	const claims = 30_000
	w := running(t, setup{nodes: 24, rate: 10})
	n := w.all[23]
	w.split(w.isolate([]*node{n}))
	w.run(8 * time.Second)
	w.batch(n, claims)
	w.slowTo(8*time.Second, claims)
	w.heal()
	w.converge(50 * time.Second)
	w.noLapses(n)
}

func TestEmptyNodesFillFromEachOtherAndSpareTheFounders(t *testing.T) {
	t.Parallel()
	const claims = 30_000
	w := newWorld(t, setup{nodes: 40, rate: 10, newcomer: func(rank int) bool { return rank%16 != 3 }})
	founders := []*node{w.all[3], w.all[19], w.all[35]}
	for _, n := range founders {
		n.start()
	}
	w.run(5 * time.Second)
	w.fill(founders[0], claims)
	w.run(3 * time.Second)
	w.slowTo(8*time.Second, claims)
	sent, backlog, streamed := w.countTraffic(), len(w.claims), 0
	for _, n := range w.all {
		count := n.tamper
		n.tamper = func(message wire.Message) wire.Message {
			if m, is := message.(*wire.Stream); is {
				blocks, _ := m.Blocks.Unpack(nil)
				for _, b := range blocks {
					if int(binary.BigEndian.Uint32(b.Payload)) < backlog {
						streamed++
					}
				}
			}
			return count(message)
		}
	}
	w.startAll(time.Second)
	w.converge(20 * time.Second)
	atMost(t, "the backlog's blocks that went along a tree, for each claim", float64(streamed)/claims, 0.08)
	atMost(t, "blocks sent for each claim", float64(mostBlocks(sent))/claims, 5)
	for _, n := range founders {
		atMost(t, "times that a founder stopped being ready", n.lapses, 0)
	}
}

// Two pullers that crawl have the only full node's turns.
func TestSlowPullersDoNotKeepAnotherOut(t *testing.T) {
	t.Parallel()
	const claims = 30_000
	w := newWorld(t, setup{nodes: 4, newcomer: func(rank int) bool { return rank > 0 }})
	w.all[0].start()
	w.run(time.Second)
	w.batch(w.all[0], claims)
	for _, n := range w.all[1:3] {
		n.perBlock = 4 * time.Millisecond
		n.start()
	}
	w.run(5 * time.Second)
	w.all[3].start()
	w.within(20*time.Second, "filled", func() error { return unless(len(w.all[3].store.log) == claims) })
}

func TestAPeerThatDeclinesIsNotAskedWithoutPause(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.fill(w.all[0], 10_000)
	n, asked, asking := w.all[1], 0, false
	n.wipe()
	n.tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compare); ok {
			if asking = m.Share > 0; asking {
				asked++
			}
		}
		return message
	}
	w.all[0].lie(func(message wire.Message) wire.Message {
		if _, ok := message.(*wire.Compared); ok && asking {
			return &wire.Compared{}
		}
		return message
	})
	n.start()
	w.run(5 * time.Second)
	atMost(t, "turns asked for", asked, 10)
}

// Each branch reaches only the hub, which is idle, and needs 20 s for the backlog by itself. Two at a time would need minutes.
func TestSmallBacklogsOfSlowPullersDoNotQueue(t *testing.T) {
	t.Parallel()
	const claims = 4000
	w := running(t, setup{nodes: 16})
	hub := w.all[0]
	w.delay = func(int, int) time.Duration { return 150 * time.Millisecond }
	w.split(func(from, to int) bool { return from != to })
	w.run(8 * time.Second)
	w.keep(hub, claims)
	for _, n := range w.all[1:] {
		n.perBlock = 20 * time.Second / claims
	}
	w.split(func(from, to int) bool { return from != hub.rank && to != hub.rank })
	w.within(40*time.Second, "agreed", w.agreeOn(claims))
}

// Each branch takes a frame every 2 s, as on a line of 1 Mbit/s, and needs 33 s by itself.
func TestLargeBacklogsOfSlowPullersDoNotQueue(t *testing.T) {
	t.Parallel()
	const claims = 6000
	w := running(t, setup{nodes: 12})
	hub := w.all[0]
	w.delay = func(int, int) time.Duration { return 100 * time.Millisecond }
	w.split(func(from, to int) bool { return from != to })
	w.run(8 * time.Second)
	w.keep(hub, claims)
	for _, n := range w.all[1:] {
		n.perBlock = 33 * time.Second / claims
	}
	w.split(func(from, to int) bool { return from != hub.rank && to != hub.rank })
	w.within(60*time.Second, "agreed", w.agreeOn(claims))
}

// Each node has just dialled the other side in vain, and those dials would take 1.5 s to fail.
func TestASearchDialsAfreshAfterASplit(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	n := w.all[29]
	w.split(w.isolate(w.all[:14]))
	w.run(10 * time.Second)
	pending := func() (dials []*end) {
		return slices.DeleteFunc(slices.Collect(maps.Values(n.ends)), func(e *end) bool { return e.other != nil || e.purpose != wire.Repair })
	}
	w.within(10*time.Second, "dialling", func() error { return unless(len(pending()) > 0) })
	stale := pending()
	w.run(300 * time.Millisecond)
	n.input(n.machine.Released)
	w.run(time.Millisecond)
	if slices.ContainsFunc(stale, func(e *end) bool { return !e.closed }) {
		t.Error("a dial from before the search is still awaited")
	}
}

// Two pullers that lie could otherwise hold a peer's turns for ever.
func TestALongWaitEarnsAThirdTurn(t *testing.T) {
	t.Parallel()
	const claims = 10_000
	w := running(t, setup{nodes: 2})
	w.fill(w.all[0], claims)
	n, share := w.all[1], uint8(0)
	n.wipe()
	n.tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compare); ok {
			share = m.Share
		}
		return message
	}
	w.all[0].lie(func(message wire.Message) wire.Message {
		if _, ok := message.(*wire.Compared); ok && share > 0 && share < 3 {
			return new(wire.Compared)
		}
		return message
	})
	n.start()
	w.within(20*time.Second, "filled", n.has(claims))
}
