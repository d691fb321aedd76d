package simulation

import (
	"testing"
	"time"
)

// The split is longer than the grace, and than claims are kept, but shorter than the two together.
func TestTheGraceForAnAbsentNodeBeginsWhenACutIsDue(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 10})
	w.retain(100, 2*grace)
	w.run(3 * grace)
	w.split(w.isolate(w.all[5:6]))
	w.all[5].second(w.all[0].publish())
	w.run(3*grace - 5*time.Second)
	w.heal()
	w.settle(grace)
}

func TestANodeThatIsBehindKnowsTheCutInForce(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 10})
	behind := w.all[5]
	behind.kill()
	w.awaitCut(3 * grace)
	behind.marking = never
	behind.start()
	w.within(time.Second, "told", func() error {
		return unless(behind.store.cut.Horizon < w.horizon && behind.sealed >= w.horizon)
	})
}
