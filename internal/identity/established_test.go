package identity_test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestAMachineOfALostLabIsCountedOnOnceItRunsInTheNewOne(t *testing.T) {
	lab := identitytest.NewLab(t)
	old := lab.AddNode("old", "old:7401")
	registry := lab.Registry()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	established := func() bool {
		n, _ := registry.View().Node("old")
		return registry.View().Established(n)
	}
	check(registry.Announce(old, "old:7401", "old"))
	time.Sleep(time.Millisecond)
	lab.Authority = lab.Authority.Founding()
	_, err := registry.Add(lab.AddNode("founder", "").Record())
	check(err)
	if established() {
		t.Error("it is counted on before it has run")
	}
	check(registry.Announce(old, "old:7401", "old"))
	if !established() {
		t.Error("a new key would make it a newcomer, for which no drop waits")
	}
	view := registry.View()
	check(registry.Announce(old, "old:7401", "old"))
	if registry.View() != view {
		t.Error("it announces itself again and again")
	}
}
