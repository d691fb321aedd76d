package cluster

import (
	"errors"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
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
	joining := func(hostPort, host string) ([]byte, error) {
		return newcomer.AddressAfter(identity.Node{}, hostPort, host, true)
	}
	for _, sign := range []func(string, string) ([]byte, error){first.Address, last.Address, joining, retired.Address, revoked.Address} {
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

// `upgrade finalize` goes by that.
func TestANewKeyHasTheReleaseThatItsNameLastRan(t *testing.T) {
	lab := identitytest.NewLab(t)
	address, signErr := lab.AddNode("n", "").AddressAfter(identity.Node{Release: "0.3.0", Level: 2}, "n:7401", "n", false)
	registry := lab.Registry()
	_, addErr := registry.Add(address)
	bundles, records, rekeyErr := newBundles(lab.Authority, []Member{{Name: "n", Peer: "n:7401"}}, registry.View())
	_, err := registry.Add(records...)
	if err := errors.Join(signErr, addErr, rekeyErr, err); err != nil {
		t.Fatal(err)
	}
	if n := registry.View().Roster()[0]; n.Enrolment != bundles[0].key.Enrolment() || n.Release != "0.3.0" || n.Level != 2 {
		t.Errorf("before its new key has run, it has %s and level %d", n.Release, n.Level)
	}
}

func TestTheRetirementThatStrandsAnEphemeralBundleNamesIt(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddNode("first", "first:7401")
	lab.AddNode("second", "second:7401")
	registry := lab.Registry()
	enrol := func(m Member) {
		bundles, records, err := newBundles(lab.Authority, []Member{m}, registry.View())
		if err != nil {
			t.Fatal(err)
		}
		_, err = registry.Add(records...)
		if err := errors.Join(err, registry.Announce(bundles[0].key, m.Name+":7401", m.Name)); err != nil {
			t.Fatal(err)
		}
	}
	enrol(Member{Name: "spot", Ephemeral: true})
	enrol(Member{Name: "later", Peer: "later:7401"})
	if warning := bundlesWithout(registry.View(), []string{"first"}); warning != "" {
		t.Errorf("while it knows one that stays: %s", warning)
	}
	if warning := bundlesWithout(registry.View(), []string{"first", "second"}); !strings.Contains(warning, "spot") {
		t.Errorf("at the last that it knows: %q", warning)
	}
	enrol(Member{Name: "spot", Ephemeral: true})
	if warning := bundlesWithout(registry.View(), []string{"first", "second"}); warning != "" {
		t.Errorf("once it is made again: %s", warning)
	}
}
