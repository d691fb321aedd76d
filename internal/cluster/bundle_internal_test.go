package cluster

import (
	"testing"

	"tallowreach.example/echomem/internal/identity/identitytest"
)

// Drops do not wait for a node that is joining, and the fractions for readiness leave it out.
func TestANewKeyIsJoiningOnlyIfTheLabDidNotCountOnTheOld(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddNode("lost", "lost:7401")
	lab.Authority = lab.Authority.Founding()
	first, last := lab.AddNode("first", ""), lab.AddNode("last", "")
	newcomer, retired, revoked := lab.AddNode("newcomer", ""), lab.AddNode("retired", ""), lab.AddNode("revoked", "")
	lab.Retire("retired")
	lab.RevokeNode("revoked")
	registry := lab.Registry()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, sign := range []func(string, string) ([]byte, error){first.Address, last.Address, newcomer.JoiningAddress, retired.Address, revoked.Address} {
		address, err := sign("host:7401", "host")
		check(err)
		_, err = registry.Add(address)
		check(err)
	}

	before := registry.View()
	for name, want := range map[string]bool{"first": false, "last": false, "lost": true, "newcomer": true, "retired": true, "revoked": true} {
		_, records, err := newBundles(lab.Authority, []Member{{Name: name, Peer: name + ":7401"}}, before)
		check(err)
		_, err = registry.Add(records...)
		check(err)
		if got, _ := registry.View().Node(name); got.Address == "" || got.Joining != want {
			t.Errorf("rekeyed, %s is at %q and joining: %v, want %v", name, got.Address, got.Joining, want)
		}
	}
}
