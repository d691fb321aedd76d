package identity_test

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addEach adds records one at a time, so that they arrive in the order given.
func addEach(t *testing.T, registry *identity.Registry, records ...[]byte) *identity.View {
	t.Helper()
	for _, record := range records {
		_, err := registry.Add(record)
		noError(t, err)
	}
	return registry.View()
}

func TestAStampTellsTheOrdersOfWithdrawalsApart(t *testing.T) {
	lab := identitytest.NewLab(t)
	agent := lab.AddAgent("ada", "n")
	one, other := lab.Registry(), lab.Registry()
	void, revocation := lab.Void("ada", 5, 9), lab.RevokeAgent("bob")
	a, b := addEach(t, one, void, revocation), addEach(t, other, revocation, void)
	for n, same := range []bool{true, false, true} {
		x, _ := a.WithdrawalStamp(uint64(n))
		if y, ok := b.WithdrawalStamp(uint64(n)); !ok || (x == y) != same {
			t.Errorf("the first %d withdrawals have stamps %x and %x", n, x, y)
		}
	}
	if _, ok := a.WithdrawalStamp(3); ok {
		t.Error("a third withdrawal has a stamp")
	}
	signer, _ := b.Signer(agent.Enrolment())
	if !slices.Equal(signer.Voids, []identity.Void{{Since: 5, Until: 9, Position: 2}}) || signer.RevokedAt != 0 {
		t.Errorf("the voided agent is %+v", signer)
	}
	if supposed, _ := b.IfNodeRevoked("n").Signer(agent.Enrolment()); supposed.RevokedAt != 3 || b.Withdrawals() != 2 {
		t.Errorf("a dry run gives %+v, and leaves %d withdrawals", supposed, b.Withdrawals())
	}
}

func TestTheLatestRetentionHoldsInAnyOrder(t *testing.T) {
	lab := identitytest.NewLab(t)
	registry := lab.Registry()
	id := claim.MakeID(7, [32]byte{1})
	want := identity.Retention{Claims: 9, AtLeast: time.Hour, Step: time.Minute, KeepCount: 2}
	first, second, all := lab.Retain(identity.Retention{Claims: 1, Step: time.Second}), lab.Retain(want), lab.Retain(identity.Retention{})
	view := addEach(t, registry, second, first, lab.Withhold(id))
	if got := view.Policy(); got.Retention != want || !got.Expires() || !view.Withheld(id) || view.Withheld(claim.ID{}) {
		t.Errorf("the policy is %+v", got)
	}
	if addEach(t, registry, all).Policy().Expires() {
		t.Error("claims still expire")
	}
	if _, err := lab.Authority.Retain(identity.Retention{Step: time.Hour}); err == nil {
		t.Error("a policy that keeps nothing is signed")
	}
}

func TestANodeThatHasBeenLevelStaysSoThroughAWipe(t *testing.T) {
	lab := identitytest.NewLab(t)
	key := lab.AddNode("late", "")
	own, peer, wiped := lab.Registry(), lab.Registry(), lab.Registry()
	joining := func(view *identity.View) bool { return view.Roster()[0].Joining }
	noError(t, own.Announce(key, "a:1", "a"))
	if !joining(addEach(t, peer, own.View().Records()...)) {
		t.Fatal("a new node counts at once")
	}
	noError(t, own.Join(key))
	noError(t, wiped.Announce(key, "b:1", "b"))
	if joining(addEach(t, peer, slices.Concat(own.View().Records(), wiped.View().Records())...)) {
		t.Fatal("a wiped node is taken for a new one")
	}
	addEach(t, wiped, peer.View().Records()...)
	noError(t, wiped.Announce(key, "b:1", "b"))
	if now := wiped.View().Roster()[0]; now.Joining || now.Address != "b:1" {
		t.Fatalf("once it has met a peer it is %+v", now)
	}
}

func TestOneHostHasOneSpelling(t *testing.T) {
	hosts := [][]string{
		{"localhost", "LOCALHOST", "localhost.", "127.0.0.1", "::1", "0:0::1"},
		{"2001:db8::a", "2001:0DB8:0:0:0:0:0:A"},
		{"192.0.2.7", "::ffff:192.0.2.7", "::ffff:c000:207"},
		{"rack1.example", "Rack1.Example."},
		{"127.0.0.2"},
	}
	for i, spellings := range hosts {
		for j, others := range hosts {
			for _, spelling := range spellings {
				if same := identity.NormalHost(spelling) == identity.NormalHost(others[0]); same != (i == j) {
					t.Errorf("%s and %s: the same host is %t", spelling, others[0], same)
				}
			}
		}
	}
}

func TestATokenIsFoundInText(t *testing.T) {
	lab := identitytest.NewLab(t)
	own, foreign := lab.AddAgent("ada", "here").Token, lab.AddAgent("bob", "there").Token
	keyring := lab.Keyring(lab.Registry(), "here")
	for text, want := range map[string]bool{own: true, "Bearer " + own + ".": true, "XX" + own + "22": true, own[1:]: false, foreign: false} {
		if keyring.HoldsToken(text) != want {
			t.Errorf("HoldsToken(%q) is not %t", text, want)
		}
	}
}

func TestAPolicyKeepsTheValuesOfOneThatItsSignerMissed(t *testing.T) {
	old := identity.Retention{Claims: 10, Step: time.Second, KeepCount: 2, Grace: time.Minute}
	newer := identity.Retention{Claims: 1000, AtLeast: time.Hour, Step: time.Minute, KeepCount: 1, Grace: time.Hour}
	const onlyClaims, onlyGrace = 0b11110, 0b01111
	for name, c := range map[string]struct {
		seen, missed, want identity.Retention
		unset              identity.Unset
	}{
		"claims":           {old, newer, identity.Retention{Claims: 20, AtLeast: time.Hour, Step: time.Minute, KeepCount: 1, Grace: time.Hour}, onlyClaims},
		"grace":            {old, newer, identity.Retention{Claims: 1000, AtLeast: time.Hour, Step: time.Minute, KeepCount: 1, Grace: time.Second}, onlyGrace},
		"it knew of none":  {identity.Retention{}, old, identity.Retention{Claims: 20, Step: time.Second, KeepCount: 2, Grace: time.Minute}, onlyClaims},
		"ended meanwhile":  {old, identity.Retention{}, identity.Retention{}, onlyGrace},
		"ended, then anew": {old, identity.Retention{}, identity.Retention{Claims: 20, AtLeast: 24 * time.Hour, Step: time.Hour, KeepCount: 2, Grace: time.Hour}, onlyClaims},
	} {
		lab := identitytest.NewLab(t)
		behind, ahead := lab.Registry(), lab.Registry()
		first, missed := lab.Retain(c.seen), lab.Retain(c.missed)
		last, err := lab.Authority.Amend(addEach(t, behind, first).Policy(), identity.Retention{Claims: 20, Grace: time.Second}, c.unset)
		noError(t, err)
		signed, got := addEach(t, behind, last).Policy(), addEach(t, behind, missed).Policy()
		if got.Retention != c.want || got != addEach(t, ahead, missed, last, first).Policy() {
			t.Errorf("%s: got %+v and %+v, want %+v", name, got, ahead.Policy(), c.want)
		}
		if got.Loosened <= signed.Issued {
			t.Errorf("%s: a cut under %+v outlasts %+v", name, signed, got)
		}
	}
}

func TestAPolicyTakesNothingFromOneOlderThanItsSignerKnew(t *testing.T) {
	lab := identitytest.NewLab(t)
	whole, part := lab.Registry(), lab.Registry()
	first, second := lab.Retain(identity.Retention{Claims: 1, Step: time.Second}), lab.Retain(identity.Retention{Claims: 1, AtLeast: time.Hour, Step: time.Second})
	last, err := lab.Authority.Amend(addEach(t, whole, first, second).Policy(), identity.Retention{Claims: 2}, 0b11110)
	noError(t, err)
	if got, want := addEach(t, part, first, last).Policy(), addEach(t, whole, last).Policy(); got != want || got.AtLeast != time.Hour {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAPolicyThatMissedTheEndOfAnotherKeepsItsValues(t *testing.T) {
	month := identity.Retention{Claims: 100, AtLeast: 720 * time.Hour, Step: 2 * time.Hour, KeepCount: 1, Grace: 3 * time.Hour}
	raised := month
	raised.Claims = 200
	for unset, want := range map[identity.Unset]identity.Retention{0b11110: raised, 0b11011: {}} {
		lab := identitytest.NewLab(t)
		behind, whole := lab.Registry(), lab.Registry()
		first, end := lab.Retain(month), lab.Retain(identity.Retention{})
		last, err := lab.Authority.Amend(addEach(t, behind, first).Policy(), identity.Retention{Claims: 200, Step: time.Hour}, unset)
		if err != nil {
			t.Fatal(err)
		}
		if got := addEach(t, whole, first, end, last).Policy().Retention; got != want {
			t.Errorf("the policy is %+v, want %+v", got, want)
		}
	}
}

func TestALooseningFromTheFutureMakesNoNewClaimOld(t *testing.T) {
	lab := identitytest.NewLab(t)
	policy := identity.Retention{Claims: 10, Step: time.Hour}
	first := lab.Retain(policy)
	policy.Claims++
	view, now := addEach(t, lab.Registry(), first, lab.Retain(policy)), time.Now().Add(-time.Hour)
	if got, want := view.Loosened(now), uint64(now.Add(-time.Minute).UnixMicro()); got != want {
		t.Errorf("claims before %d may have expired, want %d", got, want)
	}
}
