package client

import (
	"testing"
	"time"
)

func TestASlowReplyShiftsTheClockOnlyAsFarAsItProves(t *testing.T) {
	asked := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ node, took, want time.Duration }{
		{-time.Second, 4 * time.Second, time.Second},
		{-time.Second, time.Millisecond, time.Second + time.Millisecond},
		{time.Second, 4 * time.Second, 0},
		{5 * time.Second, 4 * time.Second, -time.Second},
	} {
		if got := aheadOf(asked.Add(c.node).Format(time.RFC3339), asked, asked.Add(c.took)); got != c.want {
			t.Errorf("a node at %v, in a call of %v, puts this clock %v ahead, not %v", c.node, c.took, got, c.want)
		}
	}
}

func TestASlowComparisonIsKeptButNotForLong(t *testing.T) {
	for roundTrip, want := range map[time.Duration]time.Duration{0: time.Minute, 300 * time.Millisecond: 50 * time.Second, 5 * time.Second: 3 * time.Second} {
		if got := lifeOf(roundTrip); got != want {
			t.Errorf("one that took %v is kept for %v, not %v", roundTrip, got, want)
		}
	}
}
