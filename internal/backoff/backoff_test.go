package backoff

import (
	"math"
	"testing"
	"time"
)

func TestAWaitDoublesUpToTheLongest(t *testing.T) {
	p := Policy{First: 3, Longest: 20}
	var wait time.Duration
	for n, want := range []time.Duration{3, 6, 12, 20, 20} {
		wait = p.Next(wait)
		if wait != want || p.Nth(n) != want {
			t.Errorf("wait %d is %d by Next and %d by Nth, not %d", n, wait, p.Nth(n), want)
		}
	}
	if got := p.Nth(math.MaxInt); got != p.Longest {
		t.Errorf("after very many failures the wait is %d", got)
	}
}
