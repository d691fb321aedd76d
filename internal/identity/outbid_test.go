package identity_test

import (
	"testing"

	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestANodeThatStartsFromItsBundleIsNeverSeenInItsOldZone(t *testing.T) {
	lab := identitytest.NewLab(t)
	key := lab.AddNode("n", "")
	registry := lab.Registry()
	key.Zone = "east"
	old, err := key.Address("old.invalid:1", "old.invalid")
	if err != nil {
		t.Fatal(err)
	}
	key.Zone = "west"
	if err := registry.Announce(key, "new.invalid:1", "new.invalid"); err != nil {
		t.Fatal(err)
	}
	registry.Outbid(key)
	changes := 0
	registry.OnChange(func() {
		changes++
		if n, _ := registry.View().Node("n"); n.Zone != "west" || n.Address != "new.invalid:1" || n.Joining {
			t.Errorf("a view has %+v", n)
		}
	})
	if _, err := registry.Receive(old); err != nil || changes != 1 {
		t.Fatalf("%d changes: %v", changes, err)
	}
}
