package simulation

import (
	"testing"
	"time"
)

// oldOrphan returns a pending claim of a node, and its one other holder, once the horizon has passed it.
func (w *world) oldOrphan(home *node) (int32, *node) {
	c := w.orphans(home, 1)[0]
	for w.horizon <= w.claims[c].id.Clock() {
		w.awaitCut(2 * grace)
	}
	w.run(5 * time.Second)
	return c, w.onlyHolder(c, home)
}

func TestAHolderCopiesAnOldClaimThatStillWaitedOnItsNode(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 5})
	home := w.all[4]
	c, holder := w.oldOrphan(home)
	home.kill()
	w.copiedAgain(20*time.Second, holder, c)
}

func TestAHolderThatWasAwayGoesByNoEarlierWord(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		w := expiring(t, setup{nodes: 10})
		home := w.all[4]
		c, holder := w.oldOrphan(home)
		w.split(w.isolate([]*node{holder}))
		if paused {
			holder.pause()
		}
		delete(home.store.pool, c)
		w.run(time.Minute)
		home.kill()
		w.heal()
		holder.resume()
		w.run(time.Minute)
		atMost(t, "other pools with the claim", len(w.pooling(c, holder)), 0)
	}
}
