package retention

import (
	"testing"
	"time"
)

func TestARunOfABackupComesBetweenEachSealAndItsDrop(t *testing.T) {
	n := newLoneNode(3, Cut{})
	n.run(2 * testGrace)
	for range 10 {
		n.facts.BackedUpAt = n.facts.Clock
		sealed := n.Sealed(&n.facts)
		if n.run(testGrace * 3 / 4); n.Told().Cut.Horizon > sealed {
			t.Fatalf("a run ended with %d sealed, and %+v came before the next", sealed, n.Told().Cut)
		}
	}
	wantAge(t, "with backups", n.run(0), time.Hour, time.Hour+3*testGrace)
	wantAge(t, "once they stop", n.run(testGrace), time.Hour, time.Hour+5*time.Second)
}
