package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// Each scenario here leaves one rule to work alone, where in an ordinary lab others would hide its absence.

func TestPublishesWaitTogetherWhileTwoConfirmsAreUnanswered(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	keeper, n, asked := w.all[0], w.all[1], 0
	w.window, n.tamper = 1000, func(message wire.Message) wire.Message {
		if confirm, is := message.(*wire.Confirm); is && !confirm.Unasked {
			asked++
		}
		return message
	}
	keeper.thawsAt = w.now + 100*time.Millisecond
	var last int32
	for range 90 {
		last = n.publish()
		w.run(time.Millisecond)
	}
	atMost(t, "Confirms sent during one slow flush", asked, 2)
	w.storedWithin(100*time.Millisecond, last)
}

// No watermark crosses between the zones, but second copies still can.
func TestAZoneThatAnswersOnlyOnCopyLinksIsNotLost(t *testing.T) {
	t.Parallel()
	w := placedIn(t, setup{}, true, 0, 0, 1)
	w.firewalled = func(int, int) bool { return true }
	far := w.all[2]
	for _, id := range slices.Sorted(maps.Keys(far.ends)) {
		if e := far.ends[id]; e.purpose != wire.Copy {
			e.lose(errReset)
		}
	}
	for range 100 {
		w.run(100 * time.Millisecond)
		w.must(w.onlyWarned(health.Zones, "", nobody))
	}
	w.storedWithin(time.Second, w.all[0].publish())
}

// The second root's way up the first tree is slow, so the first root gets a few claims as blocks of the second tree.
func TestTheFirstRootSendsOnAFewBlocksFromTheSecondTree(t *testing.T) {
	t.Parallel()
	w := largeLab(t)
	first, second := w.all[0], w.all[w.nodes-1]
	above, usual := second.uplink().rank, w.delay
	w.delay = func(from, to int) time.Duration {
		if from == second.rank && to == above {
			return 400 * time.Millisecond
		}
		return usual(from, to)
	}
	named, blocks := 0, 0
	first.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is {
			named += len(stream.Before)
		}
		return message
	}
	second.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is && len(stream.Before) > 0 {
			blocks += blocksIn(message)
		}
		return message
	}
	for range 20 {
		w.batch(second, 1)
		w.run(100 * time.Millisecond)
	}
	atMost(t, "the fewest blocks in the second tree", 1, blocks)
	atMost(t, "claims that the first root only named", named, 0)
}

// linkedForCopies returns the nodes to which n has opened a copy link.
func (n *node) linkedForCopies() []*node {
	return slices.DeleteFunc(n.w.awake(), func(o *node) bool {
		return !slices.ContainsFunc(n.w.endsTo(n, o), func(e *end) bool { return e.purpose == wire.Copy && !e.admitted })
	})
}

// No keeper is in the two small zones, and each node has failed to dial one of them.
func TestEveryZoneIsLinkedThoughItHasFailedLately(t *testing.T) {
	t.Parallel()
	w := placedIn(t, setup{}, true, append(make([]int, 25), 1, 2, 3, 3, 3)...)
	w.all[25].kill()
	w.unlisted = map[int]bool{25: true}
	w.all[25].start()
	w.run(5 * time.Second)
	w.unlisted = nil
	w.run(15 * time.Second)
	for _, n := range w.zone("zone0") {
		for _, o := range w.all[25:27] {
			if !slices.ContainsFunc(w.endsTo(n, o), func(e *end) bool { return e.purpose == wire.Copy }) { // it may have called back
				t.Errorf("rank %d has no copy link with rank %d", n.rank, o.rank)
			}
		}
	}
}

func TestAChildGoesBackToItsParentInTheHeap(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	w.all[0].kill()
	w.run(2 * time.Second)
	w.all[0].start()
	w.within(time.Minute, "beneath the root", func() error { return unless(w.all[2].uplink() == w.all[0]) })
}

// The child reads nothing, and so the claims of one batch after another are due on its link.
func TestALinkThatIsFarBehindSkipsToTheHead(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	root, listed := w.all[0], 0
	w.window = 1
	w.all[1].pause()
	w.run(time.Second)
	root.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is {
			listed += len(stream.Listed)
		}
		return message
	}
	for range 17 {
		w.batch(root, 10_000)
		root.input(func(time.Duration) {})
	}
	w.all[1].resume()
	w.run(500 * time.Millisecond)
	atMost(t, "claims listed", listed, 0)
}

func TestAWindowThatOnlyOldWatermarksHaveShutLetsInACallerThatWaits(t *testing.T) {
	t.Parallel()
	l, admitted := newGateLab(t), false
	for step := range 1000 {
		l.table.Tick(l.table.Now() + 10*time.Millisecond)
		l.gate.Advance(flow.Share{Queues: 1}, flow.Abroad{})
		if step == 0 {
			l.gate.Offer("", 1000, 0.5, func(in bool) { admitted = in })
		}
	}
	if !admitted {
		t.Error("it is not let in")
	}
}

// Only the keeper that is asked gets its block, and by the second tree that would miss a wave.
func TestAPendingClaimGoesToTheFirstKeeperThoughTheSecondIsQuicker(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	first, n := w.all[0], w.all[2]
	w.delay = func(from, to int) time.Duration {
		if from == first.rank || to == first.rank {
			return 2 * time.Millisecond
		}
		return 500 * time.Microsecond
	}
	w.run(30 * time.Second) // both have been timed again
	c := n.publish(w.newClaim(w.all[1], nil))
	w.run(20 * time.Millisecond)
	if !first.store.waits(c) {
		t.Error("the first keeper lacks it")
	}
}
