package identity_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func address(t *testing.T, key *identity.NodeKey, hostPort, host string) []byte {
	t.Helper()
	record, err := key.Address(hostPort, host)
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func TestManyReleasesMakeOneChange(t *testing.T) {
	lab := identitytest.NewLab(t)
	var releases [][]byte
	for i := range 20 {
		host := fmt.Sprint("n", i)
		key := lab.AddNode(host, host+":1")
		releases = append(releases, address(t, key, host+":1", host), address(t, key, host+":1", host))
	}
	registry, want, changes := lab.Registry(), lab.Registry(), 0
	registry.OnChange(func() { changes++ })
	add(t, want, releases...)
	for _, record := range slices.Backward(releases) {
		if setAside, err := registry.Receive(record); !setAside || err != nil {
			t.Fatalf("set aside: %t, %v", setAside, err)
		}
	}
	if waiting, err := registry.AddReleases(); waiting || err != nil || changes != 1 || registry.View().Digest() != want.View().Digest() {
		t.Errorf("%d changes, error %v, or other records than Add leaves", changes, err)
	}
}

func TestAnAddressThatComesTooSoonIsTakenInItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := identitytest.NewLab(t)
		key := lab.AddNode("a", "a:1")
		registry := lab.Registry()
		expect := func(want string, wantWaiting bool) func(bool, error) {
			return func(waiting bool, err error) {
				t.Helper()
				if n, _ := registry.View().Node("a"); n.Address != want || waiting != wantWaiting || err != nil {
					t.Errorf("at %s, waiting %t, error %v; want %s, waiting %t", n.Address, waiting, err, want, wantWaiting)
				}
			}
		}
		move := func(to string) []byte { time.Sleep(time.Millisecond); return address(t, key, to, "a") }
		first, second, last := move("a:2"), move("a:3"), move("a:4")
		expect("a:2", false)(registry.Receive(first))
		expect("a:2", true)(registry.Receive(last))
		expect("a:2", true)(registry.Receive(second))
		expect("a:2", true)(registry.AddReleases())
		time.Sleep(2 * time.Second)
		expect("a:4", false)(registry.AddReleases())
	})
}

func TestOnlyASoundReleaseIsSetAside(t *testing.T) {
	lab := identitytest.NewLab(t)
	key, newcomer := lab.AddNode("a", "a:1"), lab.AddNode("b", "")
	for what, record := range map[string][]byte{
		"a move": address(t, key, "a:2", "a"), "a new host": address(t, key, "a:1", "c"), "a first address": address(t, newcomer, "b:1", "b"),
	} {
		registry := lab.Registry()
		before := registry.View()
		if setAside, err := registry.Receive(record); setAside || err != nil || registry.View() == before {
			t.Errorf("%s does not show at once: %t, %v", what, setAside, err)
		}
	}
	forged := address(t, key, "a:1", "a")
	forged[len(forged)-1] ^= 1
	for _, record := range [][]byte{forged, forged[:10], nil} {
		if setAside, err := lab.Registry().Receive(record); setAside || !errors.Is(err, identity.ErrBadRecord) {
			t.Errorf("a bad record of %d bytes: %t, %v", len(record), setAside, err)
		}
	}
}
