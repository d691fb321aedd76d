package identity_test

import (
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestAFullDiskHeedsARekeyingAndAWithholding(t *testing.T) {
	lab := identitytest.NewLab(t)
	old := lab.AddAgent("a", "n")
	fsys := bundle(t, lab)
	fsys.SetCapacity(fsys.Used())
	registry := open(t, fsys)
	keyring, secret := lab.Keyring(registry, "n"), claim.ID{7: 1, 8: 1}
	for _, record := range [][]byte{lab.AddAgent("a", "elsewhere").Record(), lab.Withhold(secret)} {
		if _, err := registry.Add(record); !disk.IsFull(err) {
			t.Fatalf("a full disk gave %v", err)
		}
	}
	if _, err := keyring.Lookup(old.Token); !errors.Is(err, identity.ErrUnknownToken) {
		t.Errorf("the old token gives %v", err)
	}
	if ids, _ := registry.Withheld(); !slices.Contains(ids, secret) {
		t.Errorf("the withheld claims are %v", ids)
	}
}

func TestARecordThatWasRefusedToItsCallerIsForgotten(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("a", "n")
	fsys := bundle(t, lab)
	fsys.SetCapacity(fsys.Used())
	registry, peers, callers := open(t, fsys), claim.ID{7: 1, 8: 1}, claim.ID{7: 1, 8: 2}
	_, first := registry.Add(lab.Withhold(peers))
	if _, second := registry.AddOrForget(lab.Withhold(callers)); !disk.IsFull(first) || !disk.IsFull(second) {
		t.Fatalf("a full disk gave %v and %v", first, second)
	}
	whileFull, _ := registry.Withheld()
	fsys.SetCapacity(1 << 20)
	if _, err := registry.AddOrForget(lab.AddAgent("b", "n").Record()); err != nil {
		t.Fatal(err)
	}
	if later, _ := registry.Withheld(); !slices.Equal(whileFull, []claim.ID{peers}) || !slices.Equal(later, whileFull) {
		t.Errorf("the withheld claims were %v, and are %v", whileFull, later)
	}
}
