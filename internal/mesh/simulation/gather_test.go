package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// relay has random nodes among some relay a claim from one to the next.
func (w *world) relay(c int32, depth int, among []*node) {
	for range depth {
		c = among[w.rand.IntN(len(among))].publish(c)
		w.run(5 * time.Millisecond)
	}
	w.run(confirmTimeout)
}

func TestAWaitingChainThatCrossesNodesIsReleasedAtOnce(t *testing.T) {
	t.Parallel()
	for name, far := range map[string]int{"a leaf": 8, "the first root": 0} {
		t.Run("from "+name, func(t *testing.T) {
			t.Parallel()
			w := inZones(t, setup{nodes: 9}, 3, true)
			w.split(w.isolate(w.all[far : far+1]))
			first := w.all[far].publish()
			w.run(8 * time.Second)
			w.relay(first, 2000, w.all[1:8])
			w.heal()
			w.converge(20 * time.Second)
		})
	}
}

func TestAChainWhoseParentIsPublishedLateIsReleasedAtOnce(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 9}, 3, true)
	first := w.newClaim(w.all[8], nil)
	w.relay(first, 2000, w.all)
	w.all[8].ingest(first)
	w.all[8].confirm(first)
	w.converge(15 * time.Second)
}

func TestClaimsWhoseParentNeverComesAreLentOnce(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 9}, 3, true)
	n, other, asked := w.all[3], w.all[6], 0 // both are in the root's zone, so it has no second copy of theirs
	c := w.orphans(n, 1)[0]
	comeBack := func() {
		other.kill()
		w.run(2 * time.Second)
		other.start()
		w.run(10 * time.Second)
	}
	comeBack()
	w.must(unless(w.all[0].store.waits(c)))
	n.tamper = func(message wire.Message) wire.Message {
		if m, is := message.(*wire.Confirm); is && len(m.IDs) > len(m.Pending) {
			asked++
		}
		return message
	}
	comeBack()
	atMost(t, "questions to the root", asked, 0)
}

func TestARootWhosePoolIsHalfFullBorrowsNothing(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 9}, 3, true)
	w.all[0].poolHalfFull = true
	c := w.orphans(w.all[3], 1)[0]
	w.all[6].kill()
	w.run(2 * time.Second)
	w.all[6].start()
	w.run(10 * time.Second)
	w.must(unless(!w.all[0].store.waits(c)))
}

// A restart has the large pools lent, which puts the next round a minute off. The heal then leaves only the chain in them.
func TestAChainIsLentOnceTheRestOfALargePoolHasGone(t *testing.T) {
	t.Parallel()
	w := inZones(t, setup{nodes: 5}, 3, true)
	far, near := w.all[4], w.all[1:4]
	w.split(w.isolate([]*node{far}))
	first := far.publish()
	w.run(8 * time.Second)
	for _, n := range near {
		for range 60_000 {
			n.ingest(w.newClaim(n, []int32{first}))
		}
	}
	w.all[0].kill()
	w.all[0].start()
	w.run(10 * time.Second)
	beforeChain := len(w.claims)
	w.relay(first, 2000, near)
	w.heal()
	w.within(45*time.Second, "all but the chain everywhere", w.agreeOn(beforeChain))
	w.converge(15 * time.Second)
}
