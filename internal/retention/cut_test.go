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
		if got := Propose(Task{Policy: policy, Cut: last, Clock: 2000 * second}, 0, cheap, count); got != next {
			t.Errorf("%s: the cut is %+v, and should be %+v", what, got, next)
		}
		return next
	}
	at := func(horizon, round, far uint64) Cut {
		return Cut{Policy: 1, Horizon: horizon * second, Round: round, Far: far * second}
	}
	cut := want("at first, when no old claim has been judged", Cut{}, false, at(950, 0, 0))
	cut = want("once all have been kept", cut, false, at(950, 1, 900))
	held = held[880:]
	cut = want("with 20 kept from before it", cut, true, at(950, 2, 920))
	held = held[20:]
	want("at the total", cut, true, cut)
	for i := range uint64(12) {
		want("a little over it", cut, false, cut)
		held = append(held, (1000+i)*second)
	}
	cut = want("over it by a tenth of what is held", cut, false, at(962, 0, 920))
	want("and still so after that cut", cut, false, at(962, 1, 932))
}

// A lab that is restored on new disks has lived only to its policy's date. The lone claims since then will go once it has lived longer.
func TestClaimsThatAreOldOnlyByTheClockTakeNoRoomInTheTotal(t *testing.T) {
	policy := identity.Policy{Retention: identity.Retention{Claims: 50, Step: time.Second, Bound: identity.Bound{Total: 100}}, Issued: 1}
	look := Task{Policy: policy, Cut: Cut{Policy: 1, Horizon: 20 * second}, Clock: 1000 * second, Unlived: 980 * time.Second}
	if got := Propose(look, 0, true, func(before uint64) uint64 { return before / second }); got != look.Cut {
		t.Errorf("with 20 old claims kept, the next cut is %+v", got)
	}
}
