package api

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// guestLab is a node that passes its calls, and two ready peers. No claim spreads among them. Each peer has one agent, its ann.
type guestLab struct {
	*testNode
	guest  *guest.Guest
	passer *Passer
	peers  map[string]*testNode
	// dead names a peer that takes no more connections.
	dead atomic.Value
}

func newGuestLab(t *testing.T) *guestLab {
	own := enrolled(t)
	l := &guestLab{testNode: own, peers: map[string]*testNode{}}
	for i, name := range []string{"n1", "n2"} {
		own.lab.AddNode(name, fmt.Sprintf("host%d:1", i))
		own.keys[name] = own.lab.AddAgent("of-"+name, name)
	}
	registry := own.lab.Registry()
	l.guest = guest.New(guest.Config{Node: "n0", Registry: registry, Dial: l.dial, Log: slog.New(slog.DiscardHandler)})
	l.passer = NewPasser(l.guest, own.lab.Keyring(registry, "n0"), math.MaxInt)
	for _, name := range []string{"n1", "n2"} {
		peer := &testNode{t: t, lab: own.lab}
		peer.open(name, Config{})
		peer.url = listen(t, peer.server)
		peer.ann, l.peers[name] = client.New(peer.url, own.keys[name].Token, client.RetryFor(0)), peer
	}
	own.open("n0", Config{Wrote: l.guest.Wrote, HasShown: l.guest.HasShown})
	own.mesh.catchingUp.Store(true)
	own.url = listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r = l.passer.Serve(w, r, own.server); r != nil {
			own.server.ServeHTTP(w, r)
		}
	}))
	own.ann, own.bob = client.New(own.url, own.keys["ann"].Token, client.RetryFor(0)), client.New(own.url, own.keys["bob"].Token, client.RetryFor(0))
	l.guest.Begin(false)
	t.Cleanup(l.guest.End)
	return l
}

// open gives a node of a guestLab a store and a server.
func (n *testNode) open(name string, c Config) {
	registry := n.lab.Registry()
	n.disk, n.mesh = disktest.New(), new(fakeMesh)
	n.store = must(store.Open(store.Options{FS: n.disk, Dir: "/data", Node: name, Signers: registry}))
	n.t.Cleanup(func() { _ = n.store.Close() })
	c.Node, c.Store, c.Queries, c.Mesh = name, n.store, query.New(n.store), n.mesh
	c.Registry, c.Keyring = registry, n.lab.Keyring(registry, name)
	c.Collector = retention.NewCollector(n.store, c.Queries, registry.Policy, slog.Default())
	n.server = newServer(c)
}

func listen(t *testing.T, handler http.Handler) (url string) {
	listener := httptest.NewServer(handler)
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	return listener.URL
}

func (l *guestLab) dial(_ context.Context, to identity.Node) (net.Conn, error) {
	if l.dead.Load() == to.Name {
		return nil, net.ErrClosed
	}
	self, _ := l.guest.Registry.View().Node("n0")
	near, far := net.Pipe()
	go l.peers[to.Name].server.ServeGuest(l.t.Context(), far, self)
	return near, nil
}

// standIn returns the peer that calls go to.
func (l *guestLab) standIn() *testNode {
	l.t.Helper()
	if !l.guest.CanPass(l.t.Context(), true) {
		l.t.Fatal("it has no stand-in")
	}
	return l.peers[l.guest.StandIn()]
}

// A cut spares only the claims of the agents of the node that a spell names.
func TestAStandInNotesDatesUnderTheAgentsNode(t *testing.T) {
	l := newGuestLab(t)
	peer := l.standIn()
	l.publish(l.ann, observe("passed", "real"))
	peer.publish(peer.ann, observe("direct", "real"))
	spells := peer.server.Collector.Dates().Tell().Spells
	if len(spells) != 2 || spells[0].Node != "n0" || spells[1].Node != peer.server.Node {
		t.Errorf("its spells are %+v", spells)
	}
}
