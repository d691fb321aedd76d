package identity_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func add(t testing.TB, registry *identity.Registry, records ...[]byte) int {
	t.Helper()
	added, err := registry.Add(records...)
	if err != nil {
		t.Fatal(err)
	}
	return added
}

func rosterNames(registry *identity.Registry) []string {
	var names []string
	for _, n := range registry.View().Roster() {
		names = append(names, n.Name)
	}
	return slices.Sorted(slices.Values(names))
}

func TestRosterIsTheAnnouncedLessTheRetiredAndRevoked(t *testing.T) {
	lab := identitytest.NewLab(t)
	keys := map[string]*identity.NodeKey{"silent": lab.AddNode("silent", "")}
	for i, name := range []string{"kept", "retired", "revoked", "rekeyed", "back"} {
		keys[name] = lab.AddNode(name, fmt.Sprintf("host%d:7401", i))
	}
	lab.Retire("retired")
	lab.RevokeNode("revoked")
	lab.AddNode("rekeyed", "host3:7401")
	lab.RevokeNode("back")
	lab.AddNode("back", "host4:7401")
	registry := lab.Registry()

	if got, want := rosterNames(registry), []string{"back", "kept", "rekeyed"}; !slices.Equal(got, want) {
		t.Errorf("roster %v, want %v", got, want)
	}
	if !slices.IsSortedFunc(registry.View().Roster(), func(a, b identity.Node) int { return bytes.Compare(a.Rank[:], b.Rank[:]) }) {
		t.Error("the roster is not in order of rank")
	}
	for name, want := range map[string]bool{"silent": true, "kept": true, "retired": true, "revoked": false, "rekeyed": false, "back": false} {
		if got := registry.View().Admits(keys[name].Enrolment()); got != want {
			t.Errorf("the first key of %s is admitted: %v, want %v", name, got, want)
		}
	}
}

func TestWhatARevocationCovers(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddNode("a", "a:1")
	lab.AddNode("b", "b:1")
	lab.AddNode("c", "c:1")
	first, second := lab.AddAgent("liar", "a"), lab.AddAgent("liar", "b")
	moverBefore, moverAfter := lab.AddAgent("mover", "a"), lab.AddAgent("mover", "b")
	namesake, onRetired := lab.AddAgent("a", "b"), lab.AddAgent("old", "c")
	registry := lab.Registry()
	add(t, registry, lab.Retire("c"))
	add(t, registry, lab.RevokeAgent("liar"))
	add(t, registry, lab.RevokeNode("a"))
	pardoned := lab.AddAgent("liar", "b")
	add(t, registry, pardoned.Record())

	for key, want := range map[*identity.AgentKey]uint64{
		first: 1, second: 1, pardoned: 0, moverBefore: 2, moverAfter: 0, namesake: 0, onRetired: 0,
	} {
		signer, ok := registry.Signer(key.Enrolment())
		if !ok || signer.Origin != key.Name() || signer.RevokedAt != want || signer.Key.Public() != key.Key.Public() {
			t.Errorf("%s: got %+v, %v; want RevokedAt %d", key.Name(), signer, ok, want)
		}
	}
	if got := registry.Withdrawals(); got != 2 {
		t.Errorf("%d revocations, want 2", got)
	}
}

func TestANodesKeyCannotSignClaims(t *testing.T) {
	lab := identitytest.NewLab(t)
	key := lab.AddNode("a", "a:1")
	if _, ok := lab.Registry().Signer(key.Enrolment()); ok {
		t.Error("a node's enrolment passes for an agent's")
	}
}

// randomLab issues a history with re-enrolments, moves, endings and changes of address.
func randomLab(t *testing.T, rng *rand.Rand) (*identitytest.Lab, [][]byte, []claim.EnrolmentID) {
	lab := identitytest.NewLab(t)
	var moves [][]byte
	var enrolments []claim.EnrolmentID
	for range 60 {
		node, agent := fmt.Sprint("n", rng.IntN(5)), fmt.Sprint("a", rng.IntN(8))
		switch rng.IntN(8) {
		case 0, 1:
			move, err := lab.AddNode(node, node+":1").Address(node+":2", "elsewhere")
			if err != nil {
				t.Fatal(err)
			}
			moves = append(moves, move)
		case 2:
			lab.RevokeNode(node)
		case 3:
			lab.Retire(node)
		case 4:
			lab.RevokeAgent(agent)
		default:
			enrolments = append(enrolments, lab.AddAgent(agent, node).Enrolment())
		}
	}
	return lab, slices.Concat(lab.Records(), moves), enrolments
}

func TestStateIsAFunctionOfTheSet(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		lab, records, enrolments := randomLab(t, rng)
		state := func(registry *identity.Registry) any {
			view := registry.View()
			var revoked []bool
			for _, id := range enrolments {
				signer, _ := view.Signer(id)
				revoked = append(revoked, signer.RevokedAt != 0)
			}
			return []any{view.Roster(), view.Nodes(), view.Agents(), view.Digest(), view.MembershipDigest(), revoked}
		}
		inOrder := identity.NewRegistry(lab.Authority.Public())
		add(t, inOrder, records...)

		shuffled := identity.NewRegistry(lab.Authority.Public())
		for range 2 { // an address that outran its enrolment is refused, and comes again
			for _, i := range rng.Perm(len(records)) {
				if _, err := shuffled.Add(records[i], records[i]); err != nil && !errors.Is(err, identity.ErrBadRecord) {
					t.Fatal(err)
				}
			}
		}
		if !reflect.DeepEqual(state(inOrder), state(shuffled)) {
			t.Fatalf("seed %d: the order of arrival changed the state", seed)
		}
	}
}

func TestOneExchangeOfSummariesLevelsTwoRegistries(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 1))
		lab, records, _ := randomLab(t, rng)
		pair := [2]*identity.Registry{identity.NewRegistry(lab.Authority.Public()), identity.NewRegistry(lab.Authority.Public())}
		for _, record := range records {
			_, _ = pair[rng.IntN(2)].Add(record) // some addresses lack their enrolment
		}
		for from := range pair {
			missing, err := pair[from].View().Differing(pair[1-from].View().Summary())
			if err != nil {
				t.Fatal(err)
			}
			for _, record := range missing {
				add(t, pair[1-from], record)
			}
		}
		if pair[0].View().Digest() != pair[1].View().Digest() {
			t.Fatalf("seed %d: the registries still differ", seed)
		}
		if rest, _ := pair[0].View().Differing(pair[1].View().Summary()); len(rest) != 0 {
			t.Fatalf("seed %d: equal registries offer %d records", seed, len(rest))
		}
	}
	if _, err := identitytest.NewLab(t).Registry().View().Differing([]byte("short")); err == nil {
		t.Error("a short summary was taken")
	}
}

func TestMembershipDigestIgnoresAddressesAndRetirements(t *testing.T) {
	lab := identitytest.NewLab(t)
	key := lab.AddNode("a", "a:1")
	registry := lab.Registry()
	before := registry.View()
	if err := registry.Announce(key, "b:2", "b"); err != nil {
		t.Fatal(err)
	}
	add(t, registry, lab.Retire("a"))
	if view := registry.View(); view.MembershipDigest() != before.MembershipDigest() || view.Digest() == before.Digest() {
		t.Error("want the same membership digest and another full digest")
	}
	add(t, registry, lab.RevokeNode("a"))
	if registry.View().MembershipDigest() == before.MembershipDigest() {
		t.Error("a revocation left the membership digest alone")
	}
}

func TestANodeKeepsOneAddressHoweverOftenItMoves(t *testing.T) {
	lab := identitytest.NewLab(t)
	key := lab.AddNode("a", "a:1")
	registry := lab.Registry()
	for port := 2; port <= 50; port++ {
		if err := registry.Announce(key, fmt.Sprint("a:", port), "a"); err != nil {
			t.Fatal(err)
		}
	}
	view := registry.View()
	if added := add(t, registry, lab.Records()...); added != 0 {
		t.Error("the first address was taken again")
	}
	if err := registry.Announce(key, "a:50", "a"); err != nil || registry.View() != view {
		t.Errorf("announcing the same address changed the view, or failed: %v", err)
	}
	if n, _ := view.Node("a"); n.Address != "a:50" || len(view.Records()) != 2 {
		t.Errorf("address %s among %d records, want a:50 among 2", n.Address, len(view.Records()))
	}
}

func TestANodeThatMovesInALoopCostsOthersLittleAndIsStillFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := identitytest.NewLab(t)
		key := lab.AddNode("a", "a:1")
		own, peers := lab.Registry(), lab.Registry()
		changes := 0
		peers.OnChange(func() { changes++ })
		for port := 2; port < 500; port++ { // for 5 s
			time.Sleep(10 * time.Millisecond)
			if err := own.Announce(key, fmt.Sprint("a:", port), "a"); err != nil {
				t.Fatal(err)
			}
			add(t, peers, own.View().Records()...)
		}
		if changes != 3 {
			t.Errorf("%d changes in 5 s, want 3", changes)
		}
		time.Sleep(2 * time.Second)
		add(t, peers, own.View().Records()...)
		if peers.View().Digest() != own.View().Digest() {
			t.Error("the last address was never taken")
		}
	})
}

func TestAChangeIsSignalledBeforeAddReturns(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("a", "n")
	registry := lab.Registry()
	before := registry.View()
	var seen uint64
	registry.OnChange(func() { seen = registry.Withdrawals() })
	revocation := lab.RevokeAgent("a")
	add(t, registry, revocation)

	select {
	case <-before.Stale():
	default:
		t.Error("the old view is not stale")
	}
	if since := registry.View().Since(before); seen != 1 || len(since) != 1 || !bytes.Equal(since[0], revocation) {
		t.Errorf("the hook saw %d revocations, and Since gave %d records", seen, len(since))
	}
}

func TestEveryAlteredRecordIsRefusedAndTheRestAreKept(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddNode("n", "n:1")
	lab.AddAgent("a", "n")
	lab.RevokeAgent("a")
	records := lab.Records()
	for i, record := range records {
		for bit := range 8 * len(record) {
			altered := bytes.Clone(record)
			altered[bit/8] ^= 1 << (bit % 8)
			registry := identity.NewRegistry(lab.Authority.Public())
			added, err := registry.Add(append([][]byte{altered}, records[:min(i, 1)]...)...)
			if !errors.Is(err, identity.ErrBadRecord) || added != min(i, 1) {
				t.Fatalf("record %d, bit %d: added %d, error %v", i, bit, added, err)
			}
		}
	}
}
