package node

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestTheHeapLeavesAQuarterOfItsCgroup(t *testing.T) {
	if got := memoryCeiling(256<<20, nil); got != 192<<20 {
		t.Errorf("of 256 MiB it may take %d bytes", got)
	}
	if got := memoryCeiling(0, memlimit.ErrNoLimit); got != math.MaxInt64 {
		t.Errorf("with no limit it may take %d bytes", got)
	}
}
