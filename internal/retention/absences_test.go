package retention

import (
	"testing"
	"time"
)

func TestACutNamesTheHorizonAtWhichTheLongestAbsenceBegan(t *testing.T) {
	n := newLoneNode(30, Cut{})
	var leftAt time.Duration
	n.facts.Level, n.facts.OldestWatermark = AbsenceLevel, func() time.Duration {
		if n.facts.Away == 0 {
			return n.facts.Now
		}
		return leftAt
	}
	want := func(what string, horizon uint64) {
		t.Helper()
		if got := n.away(&n.facts); got != horizon {
			t.Errorf("%s, resolves stay from %d, and should from %d", what, got, horizon)
		}
	}
	n.run(2 * testGrace)
	want("with none away", 0)
	first := n.Told().Cut.Horizon
	n.facts.Away, leftAt = 1, n.facts.Now-time.Nanosecond
	n.run(time.Minute)
	second, secondAt := n.Told().Cut.Horizon, n.facts.Now-time.Nanosecond
	n.run(time.Minute)
	want("after two minutes", first)
	leftAt = secondAt
	want("once only a later absence is left", second)

	cut := n.Told().Cut
	cut.Far, cut.Away = cut.Horizon, second
	n.Machine, leftAt = NewMachine(n.facts.Now, cut), 0
	want("after a restart", second)
	n.facts.Level = KeepLevel
	want("beside release 0.5.0, which counts nodes", 1)
}
