package simulation

import (
	"testing"
	"time"
)

// The small side is back in the trees at once, but each side's claims take several graces to cross.
func TestNoCutIsMadeUntilThoseWhoReturnedHaveBeenHeard(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 8})
	large, small := w.all[:5], w.all[5:]
	w.split(w.isolate(small))
	w.run(10 * time.Second)
	w.batch(large[0], 6000)
	w.batch(small[0], 6000)
	small[0].second(large[0].publish())
	w.run(grace)
	w.rate = 0
	for _, n := range w.all {
		n.perBlock = 3 * grace / 6000
	}
	horizon := w.horizon
	w.heal()
	w.run(2 * grace)
	if w.horizon != horizon {
		t.Fatal("a cut was made without the claims of three nodes in eight")
	}
	for _, n := range w.all {
		n.perBlock = 0
	}
	w.settle(4 * grace)
}
