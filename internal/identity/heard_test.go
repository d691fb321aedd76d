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
