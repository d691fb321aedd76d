package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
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

// Sweeps find the other side at once in a lab of this size, and fall on its nodes at random.
func TestNoNodeServesManyInALargeHeal(t *testing.T) {
	t.Parallel()
	const missing = 12_000
	w := running(t, setup{nodes: 120, rate: 10})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(8 * time.Second)
	w.fill(w.all[118], missing)
	w.fill(w.all[119], missing)
	w.run(5 * time.Second)
	w.slowTo(8*time.Second, missing)
	sent, received := w.countTraffic(), w.received()
	w.heal()
	w.converge(15 * time.Second)
	atMost(t, "blocks sent for each missing", float64(mostBlocks(sent))/missing, 3)
	atMost(t, "blocks received for each gained", received(), 1.1)
	w.noLapses()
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
	sent := w.countTraffic()
	w.startAll(time.Second)
	w.converge(20 * time.Second)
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

// The node holds claims that no peer does, scattered among theirs, as after the others have collected. It keeps them
// to itself here, so each comparison that it makes is dear and finds nothing.
func TestANodeThatReturnsMakesFewDearComparisonsAtOnce(t *testing.T) {
	t.Parallel()
	w := running(t, setup{backdated: true})
	w.fill(w.all[1], 6000)
	w.run(2 * time.Second)
	n := w.all[0]
	w.split(w.isolate([]*node{n}))
	w.run(8 * time.Second)
	w.batch(n, 6000)
	n.slowness = 200 * time.Millisecond
	asked := 0
	n.lie(func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Compare:
			asked += len(m.Request)
		case *wire.Compared:
			return &wire.Records{}
		}
		return message
	})
	w.heal()
	w.run(3 * time.Second)
	t.Log(asked)
	atMost(t, "bytes of its requests", asked, 1<<30)
}

func TestARootThatAnswersNoPullDoesNotStopTheRest(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	w.run(10 * time.Second)
	root := w.all[0]
	root.lie(func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Stream:
			m.Blocks, m.Gap = nil, 1<<40
		case *wire.Compared:
			return &wire.Records{}
		}
		return message
	})
	w.run(time.Second)
	w.all[1].publish()
	w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n != root }))
}
