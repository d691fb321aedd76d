package hugepages

import (
	"slices"
	"testing"
	"time"
)

func TestPassesFollowTheUseOfCPUAndGrowRare(t *testing.T) {
	const start = 3 * time.Second
	var s Schedule
	var passes []time.Duration
	for used := time.Duration(0); used < time.Minute; used += 25 * time.Millisecond {
		if s.Due(start + used) {
			passes = append(passes, used)
		}
		if s.Due(start + used) {
			t.Fatalf("a pass is due at %v with no CPU used since the last look", used)
		}
	}
	first, last := []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 475 * time.Millisecond}, len(passes)-1
	if !slices.Equal(passes[:len(first)], first) || passes[last]-passes[last-1] != mostGap {
		t.Errorf("passes came at %v", passes)
	}
}
