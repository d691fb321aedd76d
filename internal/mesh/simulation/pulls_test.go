package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

// The node holds claims that no peer does, scattered among theirs, as after the others have collected. It keeps them
// to itself here, so each comparison that it makes is dear and finds nothing.
func TestANodeThatReturnsMakesFewDearComparisonsAtOnce(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 60, backdated: true, noTree: true})
	n := w.all[0]
	shared := w.batch(n, 10_000)
	for _, o := range w.all {
		o.ingest(shared...)
	}
	w.split(w.isolate([]*node{n}))
	w.run(8 * time.Second)
	w.batch(n, 20_000)
	n.slowness = 400 * time.Millisecond
	asked, pulls := 0, 0
	n.lie(func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Compare:
			asked += len(m.Request)
			if m.First {
				pulls++
			}
		case *wire.Compared:
			return &wire.Records{}
		}
		return message
	})
	w.heal()
	w.run(12 * time.Second)
	atMost(t, "bytes of its requests", asked, 4<<20)
	atMost(t, "its pulls", pulls, 100)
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

// With no tree, a node meets many of the other side at once, and all but one of those pulls give way.
func TestAShortHealListsFewIDsTwice(t *testing.T) {
	t.Parallel()
	const missing = 4000
	w := running(t, setup{nodes: 40, noTree: true})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.rate = missing / 11
	w.run(20 * time.Second)
	w.rate = 0
	w.run(10 * time.Second)
	listed := 0
	for _, n := range w.all {
		n.slowness = 100 * time.Millisecond
		n.tamper = func(message wire.Message) wire.Message {
			if m, ok := message.(*wire.Compared); ok {
				listed += len(m.Answer)
			}
			return message
		}
	}
	received := w.received()
	w.heal()
	w.converge(60 * time.Second)
	atMost(t, "blocks received for each gained", received(), 1.5)
	atMost(t, "bytes of answers for each missing claim", listed/missing/w.nodes, 60)
}

// A root sweeps a dead peer, and one that is not ready seeks it as well. Each dial is refused at once.
func TestAPeerThatRefusesLinksIsNotDialledWithoutPause(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	w.all[1].kill()
	w.all[2].kill()
	dials, toJoin := w.dials, w.dialsToJoin
	w.run(time.Minute)
	atMost(t, "dials for each earlier place in a tree", (w.dialsToJoin-toJoin)/2, 130)
	atMost(t, "other dials", w.dials-dials-(w.dialsToJoin-toJoin), 130)
}

// The orphans of a frozen node pull what they missed, and their own children must not wait to do the same.
func TestAShortBreakIsMendedForAWholeSubtree(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 40, rate: 1333})
	w.all[1].pause()
	repaired := w.repaired()
	spread, _ := w.measure(2 * time.Second)
	atMost(t, "p99 to spread", spread, 600*time.Millisecond)
	atMost(t, "claims pulled", w.repaired()-repaired, 300)
}

// The world fails the test if the node becomes ready on the strength of such a pull.
func TestAPeerThatKeepsBackWhatItListedIsLeftForAnother(t *testing.T) {
	t.Parallel()
	w, n := pullingFrom(t, 10_000, func(m *wire.Supply) wire.Message { return &wire.Supply{Last: m.Last} })
	w.within(time.Second, "shunned", func() error {
		toItsKeeper := func(e *end) bool { return e.admitted && e.purpose == wire.Copy } // the liar may dial that again at once
		return unless(w.shunned > 0 && len(slices.DeleteFunc(w.endsTo(n, w.all[0]), toItsKeeper)) == 0)
	})
	w.within(10*time.Second, "filled", func() error { return unless(len(n.store.log) == 10_000) })
}

// endsTo returns one node's ends of its connections to another.
func (w *world) endsTo(from, to *node) (ends []*end) {
	for _, id := range slices.Sorted(maps.Keys(from.ends)) {
		if e := from.ends[id]; e.other != nil && e.other.node == to {
			ends = append(ends, e)
		}
	}
	return ends
}

func TestAPeerThatFetchesWithoutTakingIsCutOff(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, noTree: true})
	server, n := w.all[0], w.all[1]
	var fetch wire.Fetch
	for _, c := range w.batch(server, 10_000) {
		fetch.Prefixes = append(fetch.Prefixes, wire.PrefixOf(w.claims[c].id))
	}
	slices.SortFunc(fetch.Prefixes, func(a, b wire.Prefix) int { return slices.Compare(a[:], b[:]) })
	frame, err := wire.Append(nil, &fetch, nil)
	w.must(err)
	n.pause()
	e := w.endsTo(n, server)[0]
	for range 20 {
		e.send(frame)
	}
	w.within(time.Second, "cut off", func() error { return unless(e.other.closed) })
}

func TestWithNoTreeANodeThatCannotBeDialledIsPulledFrom(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, noTree: true})
	w.unlisted = map[int]bool{2: true}
	w.all[2].kill()
	w.all[2].start()
	w.all[2].ingest(w.newClaim(w.all[2], nil))
	w.within(5*time.Second, "agreed", w.agreeOn(len(w.claims)))
}

// No ready node dials a root that is catching up, so it must find a living peer itself.
func TestARestartedRootSoonFindsItsOnlyLivingPeer(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	w.all[2].kill()
	for range 10 {
		w.all[0].kill()
		w.run(time.Second)
		w.all[0].start()
		w.within(2*time.Second, "ready", w.allReady)
	}
}

func TestANodeAmongFrozenPeersHoldsFewConnections(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 300})
	for _, n := range w.all[1:] {
		n.pause()
	}
	most, copyLinks := 0, w.all[0].connections(wire.Copy)
	for range 30 {
		w.run(time.Second)
		most = max(most, len(w.all[0].ends)-w.all[0].connections(wire.Copy))
		atMost(t, "copy links, beside those that it had as a keeper", w.all[0].connections(wire.Copy)-copyLinks, 6)
	}
	atMost(t, "connections", most, 90)
}

func TestAnIdleRepairLinkIsDropped(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	w.run(3 * time.Minute)
	ends := 0
	for _, n := range w.all {
		ends += n.connections(wire.Repair)
	}
	atMost(t, "repair connections for each node", ends/w.nodes, 3)
}

// Until the trees have joined, many leaves meet the three nodes, and find the same few claims released from their pools.
func TestALopsidedHealSendsFewClaimsUpTwice(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := running(t, setup{nodes: 100, rate: 50, seed: 5})
	w.split(w.isolate(append(w.sample(2), w.all[0])))
	w.run(90 * time.Second)
	received := w.received()
	w.heal()
	w.converge(20 * time.Second)
	atMost(t, "blocks received for each gained", received(), 1.45)
}

// Each child must find out for itself, by an audit of its own or of a peer's.
func TestEveryChildLeavesARootThatWithholds(t *testing.T) {
	t.Parallel()
	kept := 0
	for seed := range uint64(10) {
		w := running(t, setup{nodes: 30, rate: 50, seed: *seedFlag*10 + seed})
		w.all[0].lie(func(message wire.Message) wire.Message {
			if stream, ok := message.(*wire.Stream); ok {
				stream.Blocks = nil
			}
			return message
		})
		w.run(22 * time.Second)
		kept += w.all[0].status().Children
	}
	atMost(t, "children kept in ten labs", kept, 11)
}
