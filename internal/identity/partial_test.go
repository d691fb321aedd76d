package identity_test

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// A handshake brings a peer's enrolment and nothing else.
func TestANewKeyAloneChangesNobodysPlace(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e"}
	for history, before := range map[string]func(*identitytest.Lab){
		"none has left":  func(*identitytest.Lab) {},
		"some have left": func(lab *identitytest.Lab) { lab.Retire("a"); lab.RevokeNode("b") },
		"all are retired": func(lab *identitytest.Lab) {
			for _, name := range names {
				lab.Authority.Follow(lab.Registry().View())
				lab.Retire(name)
			}
		},
	} {
		lab := identitytest.NewLab(t)
		for _, name := range names {
			lab.AddNode(name, name+":1")
		}
		before(lab)
		registry := lab.Registry()
		lab.Authority.Follow(registry.View())
		want := rosterNames(registry)
		for _, name := range slices.Concat(names, names) {
			add(t, registry, lab.AddNode(name, "").Record())
			if got := rosterNames(registry); !slices.Equal(got, want) {
				t.Fatalf("%s: with a new key for %s the roster is %v, want %v", history, name, got, want)
			}
			for _, n := range registry.View().Roster() {
				if n.Address != n.Name+":1" || n.Joining || !registry.View().Admits(n.Enrolment) {
					t.Fatalf("%s: with a new key for %s the roster has %+v", history, name, n)
				}
			}
		}
	}
}

// Records travel in several frames if they are many, and the link may break after any.
func TestNoPartOfAPeersRecordsLeavesANodeAlone(t *testing.T) {
	lab := identitytest.NewLab(t)
	for _, name := range []string{"away", "rekeyed", "retired", "revoked"} {
		lab.AddNode(name, name+":1")
	}
	old, peer := slices.Clone(lab.Records()), lab.Registry()
	was := peer.View()
	lab.AddNode("rekeyed", "rekeyed:1")
	lab.AddNode("new1", "new1:1")
	lab.AddNode("new2", "new2:1")
	lab.Retire("retired")
	lab.RevokeNode("revoked")
	add(t, peer, lab.Records()...)
	differing, err := peer.View().Differing(was.Summary())
	if err != nil {
		t.Fatal(err)
	}
	for _, records := range [][][]byte{differing, peer.View().Since(was)} {
		away := identity.NewRegistry(lab.Authority.Public())
		add(t, away, old...)
		for i, record := range records {
			add(t, away, record)
			if len(away.View().Roster()) < 4 {
				t.Fatalf("after %d records the roster is %v, though the lab had four nodes and has four", i+1, rosterNames(away))
			}
		}
		if away.View().Digest() != peer.View().Digest() {
			t.Error("some records were not sent")
		}
	}
}
