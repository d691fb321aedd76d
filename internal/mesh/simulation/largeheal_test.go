package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

var backlogFlag = flag.Int("backlog", 0, "the claims that each side lacks in TestWhereALargeHealsTimeGoes, which is otherwise skipped")

// ownWork is what a node on half a core needs for the other side's claims of a ten-minute split.
const ownWork = 18 * time.Second

// afterTenMinutes returns a split lab whose sides each lack so many claims, at a price that makes those ownWork.
// The sides' ids interleave, and a twentieth as many wait in pools, in chains that cross from side to side.
func afterTenMinutes(t *testing.T, s setup, missing int) *world {
	w := running(t, s)
	w.split(func(from, to int) bool { return w.sideOf(from) != w.sideOf(to) })
	w.run(6 * time.Second)
	for i := range 2 * missing {
		n := w.all[i%2*(w.hosts-1)]
		n.skew = -10 * time.Minute * time.Duration(2*missing-i) / time.Duration(2*missing)
		w.newClaim(n, nil)
		n.skew = 0
	}
	for _, n := range w.all {
		for c := w.sideOf(n.rank); c < 2*missing; c += 2 {
			n.store.append(int32(c))
		}
	}
	for len(w.claims) < 2*missing*21/20 {
		c := w.rand.Int32N(int32(2 * missing))
		for range 3 {
			n := w.all[w.rand.IntN(w.nodes)]
			n.skew = -time.Hour // so it lies just after its parent
			if !n.store.holds(c) {
				c = w.newClaim(n, []int32{c})
				n.ingest(c)
			}
			n.skew = 0
		}
	}
	w.timed = func(*node) bool { return false }
	w.run(10 * time.Second)
	for _, n := range w.all {
		w.must(n.store.ids.Tree().Refresh())
		n.perBlock = ownWork / time.Duration(missing)
		n.perID = n.perBlock / 80
		n.store.ids.Scanned.Store(0)
		n.store.ingested, n.store.repeated, n.store.served = 0, 0, 0
	}
	w.rate = 2 * missing / 600
	return w
}

// sideOf returns the side, 0 or 1, that afterTenMinutes puts a rank on.
func (w *world) sideOf(rank int) int { return 2 * (rank % w.hosts) / w.hosts }

// healTimes says when each node began to gain claims, had nine tenths of them, and had all.
type healTimes struct{ began, most, all []time.Duration }

func (w *world) timeEachNode(missing int) healTimes {
	times := healTimes{make([]time.Duration, w.nodes), make([]time.Duration, w.nodes), make([]time.Duration, w.nodes)}
	claims, held, began := int32(len(w.claims)), make([]int32, w.nodes), w.now
	w.heal()
	w.within(3*time.Minute, "healed", func() error {
		for rank, n := range w.all {
			for held[rank] < claims && n.store.holds(held[rank]) {
				held[rank]++
			}
			gained := len(n.store.log) - missing
			for at, reached := range map[*time.Duration]bool{&times.began[rank]: gained > missing/50, &times.most[rank]: gained > missing*9/10, &times.all[rank]: held[rank] == claims} {
				if reached && *at == 0 {
					*at = w.now - began
				}
			}
		}
		return unless(!slices.Contains(times.all, 0))
	})
	return times
}

func TestWhereALargeHealsTimeGoes(t *testing.T) {
	if *backlogFlag == 0 {
		t.Skip("pass -backlog")
	}
	w := afterTenMinutes(t, setup{nodes: *nodesFlag}, *backlogFlag)
	sent, dials := w.countTraffic(), w.dials
	times := w.timeEachNode(*backlogFlag)
	report := func(what string, of func(*node) time.Duration) {
		var all []float64
		for _, n := range w.all {
			all = append(all, of(n).Seconds())
		}
		slowest := all[slices.Index(times.most, slices.Max(times.most))]
		slices.Sort(all)
		fmt.Printf("%-22s %6.1f %6.1f %6.1f %6.1f %8.1f\n", what, all[0], all[len(all)/2], all[len(all)*9/10], all[len(all)-1], slowest)
	}
	fmt.Printf("%-22s %6s %6s %6s %6s %8s\n", "seconds", "least", "median", "p90", "most", "slowest")
	report("began to gain", func(n *node) time.Duration { return times.began[n.rank] })
	report("had nine tenths", func(n *node) time.Duration { return times.most[n.rank] })
	report("had all", func(n *node) time.Duration { return times.all[n.rank] })
	report("storing", func(n *node) time.Duration { return n.perBlock * time.Duration(n.store.ingested-n.store.repeated) })
	report("blocks that came twice", func(n *node) time.Duration { return n.perBlock / 4 * time.Duration(n.store.repeated) })
	report("serving", func(n *node) time.Duration { return n.perBlock / 4 * time.Duration(n.store.served) })
	report("comparing", func(n *node) time.Duration { return n.perID * time.Duration(n.store.ids.Scanned.Load()) })
	comparisons, lapsed := 0, 0
	for rank, n := range w.all {
		comparisons, lapsed = comparisons+sent[rank].comparisons, lapsed+min(n.lapses, 1)
	}
	fmt.Printf("for each node, %d comparisons and %d dials; %d nodes refused reads\n", comparisons/w.nodes, (w.dials-dials)/w.nodes, lapsed)
}

// Claims that leave the pools lie all over the range of ids, so each comparison reads nearly every id.
// One seed's figure varies by more than the rule gains, so this judges the mean of four.
func TestANodeThatHasItsBacklogSeeksNoMorePeers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const seeds = 4
	total := 0.0
	for i := range uint64(seeds) {
		total += dialsAfterTheBacklog(t, *seedFlag+i)
	}
	atMost(t, "dials for each node, which has two uplinks to compare with", total/seeds, 4.75)
}

func dialsAfterTheBacklog(t *testing.T, seed uint64) (forEachNode float64) {
	const missing = 10_000
	w := afterTenMinutes(t, setup{nodes: 40, seed: seed}, missing)
	dials := 0
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if hello, is := message.(*wire.Hello); is && hello.Purpose == wire.Repair && len(n.store.log) >= 2*missing {
				dials++
			}
			return message
		}
	}
	w.timeEachNode(missing)
	w.within(15*time.Second, "one tree", w.oneTree)
	return float64(dials) / float64(w.nodes)
}
