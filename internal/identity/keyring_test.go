package identity_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestKeyringTellsWorkingEndedAndRevokedTokensApart(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddNode("here", "here:1")
	kept, moved, revoked := lab.AddAgent("kept", "here"), lab.AddAgent("moved", "here"), lab.AddAgent("revoked", "here")
	registry := lab.Registry()
	keyring := lab.Keyring(registry, "here")
	elsewhere := lab.AddAgent("moved", "there")
	add(t, registry, elsewhere.Record(), lab.RevokeAgent("revoked"))

	if key, err := keyring.Lookup(kept.Token); err != nil || key.Name() != "kept" || key.Key.Seed() != kept.Key.Seed() {
		t.Errorf("a working token gave %v, %v", key, err)
	}
	for token, want := range map[string]error{
		"": identity.ErrUnknownToken, moved.Token: identity.ErrUnknownToken, elsewhere.Token: identity.ErrUnknownToken,
		revoked.Token: identity.ErrRevoked,
	} {
		if _, err := keyring.Lookup(token); !errors.Is(err, want) {
			t.Errorf("token %q gave %v, want %v", token, err, want)
		}
	}
	add(t, registry, lab.RevokeNode("here"))
	if _, err := keyring.Lookup(kept.Token); !errors.Is(err, identity.ErrRevoked) {
		t.Errorf("an agent of a revoked node gave %v", err)
	}
}

func TestKeyringFollowsItsFolder(t *testing.T) {
	lab, dir := identitytest.NewLab(t), t.TempDir()
	registry := lab.Registry()
	keyring := identity.OpenKeyring(dir, registry, "here")
	put := func(file string, key *identity.AgentKey) *identity.AgentKey {
		if err := os.WriteFile(filepath.Join(dir, file), key.File(), 0o600); err != nil {
			t.Fatal(err)
		}
		return key
	}
	stray := put("stray.key", lab.AddAgent("stray", "there"))
	foreign := put("foreign.key", identitytest.NewLab(t).AddAgent("foreign", "here"))
	late := put("late.key", lab.AddAgent("late", "here"))

	if _, err := keyring.Lookup(late.Token); err != nil {
		t.Errorf("a key copied in gave %v", err)
	}
	if _, known := registry.Signer(late.Enrolment()); !known {
		t.Error("its enrolment did not reach the registry")
	}
	if err := os.Remove(filepath.Join(dir, "late.key")); err != nil {
		t.Fatal(err)
	}
	if err := keyring.Reload(); err == nil || !strings.Contains(err.Error(), "stray.key") || !strings.Contains(err.Error(), "foreign.key") {
		t.Errorf("Reload gave %v, want both bad files named", err)
	}
	for _, key := range []*identity.AgentKey{stray, foreign, late} {
		if _, err := keyring.Lookup(key.Token); !errors.Is(err, identity.ErrUnknownToken) {
			t.Errorf("%s gave %v", key.Name(), err)
		}
	}
}

func TestADamagedKeyFileIsReportedWithItsRemedy(t *testing.T) {
	lab, dir := identitytest.NewLab(t), t.TempDir()
	content := lab.AddAgent("a", "here").File()
	content[0] ^= 1
	if err := os.WriteFile(filepath.Join(dir, "a.key"), content, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := identity.OpenKeyring(dir, lab.Registry(), "here").Reload(); err == nil || !strings.Contains(err.Error(), "enrol agent NAME --node NODE --replace") {
		t.Errorf("Reload gave %v", err)
	}
}
