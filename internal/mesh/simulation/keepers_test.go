package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// holderFor returns the node that n will next ask for a second copy, in a lab with no other traffic.
// It first has n find that all others are slower.
func (w *world) holderFor(n *node) (holder *node) {
	w.run(5 * time.Second)
	answers := map[*node]*int{}
	for _, o := range w.all {
		answers[o] = o.countConfirmed()
	}
	w.storedWithin(25*time.Millisecond, n.publish())
	for _, o := range w.all {
		o.tamper, o.slowness = nil, 10*time.Millisecond
		if *answers[o] > 0 {
			holder, o.slowness = o, 0
		}
	}
	for range 20 {
		w.storedWithin(100*time.Millisecond, n.publish())
	}
	for _, o := range w.all {
		o.slowness = 0
	}
	return holder
}

func neverConfirms(message wire.Message) wire.Message {
	if _, ok := message.(*wire.Confirmed); ok {
		return &wire.Records{}
	}
	return message
}

func TestASecondCopyDespiteItsHolder(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){
		"frozen": (*node).pause,
		"killed": (*node).kill,
		"full":   func(n *node) { n.store.full = true },
		"slow":   func(n *node) { n.thawsAt = n.w.now + time.Second },
		"silent": func(n *node) { n.tamper = neverConfirms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, rank := range []int{0, 1, 19} {
				w := running(t, setup{nodes: 20})
				n := w.all[rank]
				fault(w.holderFor(n))
				w.storedWithin(50*time.Millisecond, n.publish())
				w.storedWithin(10*time.Millisecond, n.publish())
			}
		})
	}
}

func TestASecondCopyDespiteEveryCandidate(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30, hosts: 30})
	w.run(5 * time.Second)
	n := w.all[15] // a leaf of both trees
	for _, e := range n.ends {
		e.other.node.tamper = neverConfirms
	}
	w.storedWithin(500*time.Millisecond, n.publish())
	w.storedWithin(10*time.Millisecond, n.publish())
}

// A Confirm that overtook its claim would be refused, and the claim sent again or offered to a worse peer.
func TestAHolderIsSentEachClaimOnceBeforeItIsAsked(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 1})
	w.run(10 * time.Second)
	leaf, sent := w.all[3], 0
	for _, o := range w.all[:3] {
		o.slowness, o.tamper = 5*time.Millisecond, func(message wire.Message) wire.Message {
			if answer, ok := message.(*wire.Confirmed); ok && slices.Contains(answer.Held, wire.Absent) {
				t.Errorf("at %v a holder was asked about a claim that it had not been sent", w.now)
			}
			return message
		}
	}
	leaf.tamper = func(message wire.Message) wire.Message {
		if confirm, ok := message.(*wire.Confirm); ok {
			blocks, _ := confirm.Blocks.Unpack(nil)
			sent += len(blocks)
		}
		return message
	}
	w.window = 1 // so a link is often still writing when the next claim comes
	var last int32
	for range 500 {
		last = leaf.publish()
		w.run(w.upTo(2 * time.Millisecond))
	}
	w.storedWithin(100*time.Millisecond, last)
	atMost(t, "blocks sent to two keepers for 500 claims", sent, 1000)
}

func TestConfirmsShareAFlush(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 100, hosts: 100})
	n, asked := w.all[99], 0
	for _, o := range w.all[:99] {
		o.slowness = 2 * time.Millisecond
	}
	w.window, n.tamper = 1000, func(message wire.Message) wire.Message {
		if confirm, ok := message.(*wire.Confirm); ok && !confirm.Unasked {
			asked++
		}
		return message
	}
	var last int32
	for range 1000 {
		last = n.publish()
		w.run(time.Millisecond)
	}
	w.storedWithin(100*time.Millisecond, last)
	atMost(t, "flushes for 1,000 claims", asked, 400)
	for _, c := range w.claims {
		atMost(t, "the time to a 201", orNever(c.confirmedIn, c.stored), 24*time.Millisecond)
	}
}

func TestAFewKeepersFlushInGroups(t *testing.T) {
	t.Parallel()
	checkGroupedFlushes(t, everyRank, 0.6)
	checkGroupedFlushes(t, nil, 0.85)
}

func checkGroupedFlushes(t *testing.T, crowded func(rank int) bool, mostFlushes float64) {
	w := running(t, setup{nodes: 60, hosts: 60, crowded: crowded})
	w.run(5 * time.Second)
	var answers []*int
	for _, n := range w.all {
		answers, n.store.syncs = append(answers, n.countConfirmed()), 0
	}
	w.rate = 1000
	_, stored := w.measure(3 * time.Second)
	atMost(t, "p99 to a 201", stored, 20*time.Millisecond)
	flushes, busy := 0, 0
	for i, n := range w.all {
		flushes += n.store.syncs
		if *answers[i] > len(w.claims)/20 {
			busy++
		}
	}
	atMost(t, "nodes that answered for a twentieth of the claims", busy, 1)
	atMost(t, "flushes for each claim, beside its publisher's", float64(flushes)/float64(len(w.claims)), mostFlushes)
}

func TestASpareThatIsNoLongerNeededIsDropped(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30, hosts: 30})
	w.run(time.Minute)
	n, spares := w.all[15], 0
	copyLinks := func() (count int) {
		for _, e := range n.ends {
			if e.purpose == wire.Copy && !e.admitted { // it may itself be a root's spare
				count++
			}
		}
		return count
	}
	for _, o := range w.all {
		o.tamper = neverConfirms
	}
	n.publish()
	w.run(time.Second)
	if spares = copyLinks() - 2; spares < 1 {
		t.Fatal("no spare was dialled")
	}
	for _, o := range w.all {
		o.tamper = nil
	}
	w.within(time.Minute, "left with two copy links", func() error { return unless(copyLinks() == 2) })
}

// lostWith publishes on some nodes for a while, stops them at one instant, and counts the 201s that no other node holds.
func (w *world) lostWith(nodes ...*node) (lost, stored int) {
	for range 200 {
		each(nodes, func(n *node) { n.publish() })
		w.run(w.upTo(2 * time.Millisecond))
	}
	each(nodes, (*node).kill)
	for c, sc := range w.claims {
		if sc.stored {
			stored++
		}
		if sc.stored && len(w.holding(int32(c))) == 0 {
			lost++
		}
	}
	return lost, stored
}

func TestBothRootsAreLostWithoutAny201(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 8, 30} {
		w := running(t, setup{nodes: nodes})
		w.run(5 * time.Second)
		roots := w.roots()
		if lost, stored := w.lostWith(roots[0], roots[1]); lost > 0 || stored < 350 {
			t.Errorf("in a lab of %d, %d of %d were on the roots alone", nodes, lost, stored)
		}
	}
}
