package retention

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

func TestTheFarHorizonLeavesRoomForWhatTheLastCutKept(t *testing.T) {
	policy := identity.Policy{Retention: identity.Retention{Claims: 50, Step: time.Second, Bound: identity.Bound{Total: 100}}, Issued: 1}
	var held []uint64
	for i := range uint64(1000) {
		held = append(held, i*second)
	}
	count := func(before uint64) uint64 {
		n, _ := slices.BinarySearch(held, before)
		return uint64(n)
	}
	want := func(what string, last Cut, cheap bool, next Cut) Cut {
		t.Helper()
		if got := Propose(policy, last, 2000*second, 0, cheap, count); got != next {
			t.Errorf("%s: the cut is %+v, and should be %+v", what, got, next)
		}
		return next
	}
	cut := want("at first", Cut{}, false, Cut{1, 950 * second, 0, 900 * second})
	held = held[880:]
	cut = want("with 20 kept from before it", cut, true, Cut{1, 950 * second, 1, 920 * second})
	held = held[20:]
	want("at the total", cut, true, cut)
	for i := range uint64(12) {
		want("a little over it", cut, false, cut)
		held = append(held, (1000+i)*second)
	}
	want("over it by a tenth of what is held", cut, false, Cut{1, 962 * second, 0, 932 * second})
}
