package simulation

import "testing"

func TestExpiryGoesOnAfterANodeIsAssumedReady(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 4})
	each(w.all[1:], (*node).kill)
	w.all[1].startAssuming(true)
	w.awaitCut(3 * grace)
}
