package node

import (
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestANoteLagsOnlyWhereAnotherMachineIsAwaited(t *testing.T) {
	lab := identitytest.NewLab(t)
	want := func(lags bool, when string) {
		t.Helper()
		if got := awaitsAnotherMachine(lab.Registry().View(), "a"); got != lags {
			t.Errorf("%s: %v", when, got)
		}
	}
	lab.AddNode("a", "one.example:1")
	want(false, "alone")
	lab.AddNode("b", "one.example:2")
	want(false, "beside a node on its own host")
	newcomer := lab.AddNode("c", "")
	want(false, "before another has an address")
	joining, err := newcomer.AddressAfter(identity.Node{}, "two.example:1", "two.example", true)
	if err != nil {
		t.Fatal(err)
	}
	lab.Keep(joining)
	want(false, "while that is joining")
	lab.AddNode("d", "three.example:1")
	want(true, "with a node on another host")
	lab.Retire("d")
	want(false, "once that has retired")
}
