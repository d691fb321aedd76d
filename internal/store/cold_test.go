package store

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk"
)

func TestOnlyPageFaultsMakeLookupsCold(t *testing.T) {
	var c coldness
	c.faults.Store(disk.MajorFaults() + 1000)
	c.note(time.Second, 256, leastCold)
	if c.cold() {
		t.Fatal("slow lookups with no page fault count as cold")
	}
	c.faults.Add(-1000)
	c.note(time.Second, 256, leastCold)
	if !c.cold() {
		t.Fatal("slow lookups with page faults count as warm")
	}
	for quick := range slowPiece + 1 {
		if c.cold() != (quick < slowPiece) {
			t.Fatalf("after %d quick pieces, cold is %t", quick, c.cold())
		}
		c.note(time.Microsecond, 256, leastCold)
	}
}
