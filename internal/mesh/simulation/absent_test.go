package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func (s *memStore) Outlived(ids []claim.ID) []claim.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id claim.ID) bool {
		c := s.node.w.byID[id]
		return s.holds(c) || !slices.Contains(s.waited, c)
	})
}

// Unexplained takes any claim that this disk has had, and has no more, for purged.
func (s *memStore) Unexplained(ids []claim.ID) []claim.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id claim.ID) bool {
		c := s.node.w.byID[id]
		return s.holds(c) || s.waits(c) || s.claim(c).publishedAt >= s.node.replacedAt || id.Clock() < s.cut.Horizon
	})
}

func (s *memStore) DiscardCopies(ids []claim.ID) {
	for _, id := range ids {
		if c := s.node.w.byID[id]; s.cached(c) {
			delete(s.pool, c)
		}
	}
}

func (s *memStore) Roomy() bool { return !s.node.cramped }

func (s *memStore) CanBorrow(int) bool { return !s.node.poolHalfFull }

// onlyHolder leaves one copy of a node's pending claim, and returns the node that has it.
func (w *world) onlyHolder(c int32, home *node) *node {
	holders := w.pooling(c, home)
	for _, other := range holders[1:] {
		delete(other.store.pool, c)
	}
	return holders[0]
}

func TestAHolderCopiesThePendingClaimsOfANodeThatIsAway(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12})
	home := w.all[7]
	c := w.orphans(home, 1)[0]
	holder := w.onlyHolder(c, home)
	home.kill()
	w.run(5 * time.Second)
	atMost(t, "pools with the claim, while its node may be restarting", len(w.pooling(c, nil)), 1)
	w.copiedAgain(10*time.Second, holder, c)
	holder.wipe()
	holder.start()
	home.wipe()
	home.start()
	w.within(40*time.Second, "given back", func() error { return unless(home.store.waits(c)) })
}

// Its node lacks both claims, but has accepted only one. The other was on a disk that has been put back.
func TestAHolderThatSleptDiscardsOnlyTheCopyOfWhatHasExpired(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 10})
	home := w.all[4]
	expired, last := w.orphans(home, 1)[0], w.orphans(home, 1)[0]
	holder := w.onlyHolder(expired, home)
	holder.store.hold(last, 0)
	holder.kill()
	delete(home.store.pool, last)
	home.ingest(w.claims[expired].parents...)
	w.within(3*grace, "dropped", func() error { return unless(len(w.holding(expired)) == 0) })
	holder.start()
	w.within(grace, "discarded", func() error { return unless(!holder.store.waits(expired)) })
	w.awaitCut(2 * grace)
	w.must(unless(holder.store.waits(last)))
}

// The image is from the present epoch, so the node cannot know that it has lost anything.
func TestAHolderCopiesWhatARolledBackNodeHasLost(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 12} {
		w := running(t, setup{nodes: nodes})
		home := w.all[nodes/2]
		putBack := home.image()
		c := w.orphans(home, 1)[0]
		holder := w.onlyHolder(c, home)
		putBack()
		home.cutPower()
		home.start()
		w.copiedAgain(15*time.Second, holder, c)
	}
}

func TestAnAbsentNodesCopiesFillNoDisk(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	each(w.all, func(n *node) { n.cramped = true })
	home := w.all[2]
	c := w.orphans(home, 1)[0]
	holder := w.onlyHolder(c, home)
	home.kill()
	w.run(time.Minute)
	if pools := len(w.pooling(c, nil)); pools != 1 || holder.status().OneCopy == 0 {
		t.Errorf("%d pools have the claim, and the gauge is %d", pools, holder.status().OneCopy)
	}
}

func TestWhatMayHaveExpiredGoesToNoOtherPool(t *testing.T) {
	t.Parallel()
	for _, imported := range []bool{false, true} {
		w := expiring(t, setup{nodes: 10})
		home := w.all[4]
		c := w.orphans(home, 1)[0]
		holder := w.onlyHolder(c, home)
		holder.store.adopted[c] = imported
		holder.kill()
		home.ingest(w.claims[c].parents...)
		w.within(3*grace, "dropped", func() error { return unless(len(w.holding(c)) == 0) })
		if !imported {
			home.kill()
		}
		holder.start()
		w.run(3 * time.Minute)
		atMost(t, "other pools with the claim", len(w.pooling(c, holder)), 0)
	}
}
