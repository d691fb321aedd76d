package api

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/publish"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// guestLab is a node that passes its calls, and two ready peers, with no sockets. No claim spreads among them.
type guestLab struct {
	t      *testing.T
	lab    *identitytest.Lab
	guest  *guest.Guest
	passer *Passer
	own    *labNode
	// standIn is the peer that is greeted first, and second the other.
	standIn, second *labNode
	// line, if set, wraps the guest's end of each new connection.
	line func(net.Conn) net.Conn
}

// A labNode has one agent.
type labNode struct {
	*server
	t       *testing.T
	mesh    *fakeMesh
	token   string
	handler http.Handler
	dead    atomic.Bool
}

// inGuestLab runs a test in virtual time.
func inGuestLab(t *testing.T, test func(*testing.T, *guestLab)) {
	synctest.Test(t, func(t *testing.T) {
		l, tokens := &guestLab{t: t, lab: identitytest.NewLab(t)}, map[string]string{}
		for i, name := range []string{"guest", "stand-in", "second"} {
			l.lab.AddNode(name, fmt.Sprintf("host%d:1", i))
			tokens[name] = l.lab.AddAgent("of-"+name, name).Token
		}
		registry := l.lab.Registry()
		l.guest = guest.New(guest.Config{Node: "guest", Registry: registry, Dial: l.dial, Log: slog.New(slog.DiscardHandler)})
		l.passer = NewPasser(l.guest, l.lab.Keyring(registry, "guest"), limit.NewAllowances(0, 0), math.MaxInt)
		l.standIn, l.second = l.open(Config{Node: "stand-in"}, tokens), l.open(Config{Node: "second"}, tokens)
		l.own = l.open(Config{Node: "guest", Wrote: l.guest.Wrote, Guest: l.guest}, tokens)
		l.passer.Follow(l.own.Store.Manifest().Record)
		l.own.mesh.catchingUp.Store(true)
		l.own.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r = l.passer.Serve(w, r, l.own.server); r != nil {
				l.own.ServeHTTP(w, r)
			}
		})
		l.guest.Begin(false)
		defer time.Sleep(time.Minute) // for greetings and packets to end
		defer l.guest.End()
		test(t, l)
	})
}

func (l *guestLab) open(c Config, tokens map[string]string) *labNode {
	n, registry := &labNode{t: l.t, mesh: new(fakeMesh), token: tokens[c.Node]}, l.lab.Registry()
	c.Store = must(store.Open(store.Options{FS: disktest.New(), Dir: "/data", Node: c.Node, Signers: registry}))
	l.t.Cleanup(func() { _ = c.Store.Close() })
	c.Queries, c.Mesh, c.Registry, c.Keyring = query.New(c.Store), n.mesh, registry, l.lab.Keyring(registry, c.Node)
	c.Collector = retention.NewCollector(c.Store, c.Queries, registry.Policy, slog.Default())
	n.server = newServer(c)
	n.handler = n.server
	return n
}

func (l *guestLab) dial(_ context.Context, to identity.Node) (net.Conn, error) {
	peer := l.standIn
	if to.Name == "second" {
		peer = l.second
		time.Sleep(time.Millisecond)
	}
	if peer.dead.Load() || to.Name == "holder" {
		return nil, net.ErrClosed
	}
	self, _ := l.guest.Registry.View().Node("guest")
	near, far := net.Pipe()
	go peer.ServeGuest(l.t.Context(), far, self)
	if l.line != nil {
		near = l.line(near)
	}
	return &mortalConn{near, &peer.dead}, nil
}

type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (c *mortalConn) Write(p []byte) (int, error) {
	if c.dead.Load() {
		_ = c.Close()
	}
	return c.Conn.Write(p)
}

func (n *labNode) do(ctx context.Context, method, path string, body io.Reader) rawReply {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, path, body)
	r.Header.Set("Authorization", "Bearer "+n.token)
	n.handler.ServeHTTP(w, r)
	return replyOf(w.Result())
}

func (n *labNode) get(path string) rawReply { return n.do(n.t.Context(), http.MethodGet, path, nil) }

func (n *labNode) post(request string) rawReply {
	return n.do(n.t.Context(), http.MethodPost, PublishPath, strings.NewReader(request))
}

func batchRequestOf(items []string) string { return `{"claims":[` + strings.Join(items, ",") + `]}` }

func (n *labNode) batch(items []string) rawReply {
	return n.do(n.t.Context(), http.MethodPost, PublishPath+"/batch", strings.NewReader(batchRequestOf(items)))
}

// publish returns the id of a claim that the node must take.
func (n *labNode) publish(request string) string {
	n.t.Helper()
	reply := n.post(request)
	if reply.status/100 != 2 {
		n.t.Fatalf("%s got %s", request, reply.text)
	}
	return reply.json["id"].(string)
}

// sighting is a request to observe, with any more fields as pairs of name and text.
func sighting(subject string, more ...string) string {
	request := fmt.Sprintf(`{"kind":"observe","subject":%q,"verdict":"real"`, subject)
	for pair := range slices.Chunk(more, 2) {
		request += fmt.Sprintf(",%q:%q", pair[0], pair[1])
	}
	return request + "}"
}

func sightings(n, bodyBytes int) (requests []string) {
	for i := range n {
		requests = append(requests, sighting(fmt.Sprint("crash ", i), "body", strings.Repeat("x", bodyBytes)))
	}
	return requests
}

func onParent(kind, parent string) string {
	return fmt.Sprintf(`{"kind":%q,"parents":[%q]}`, kind, parent)
}

func wantVia(t *testing.T, r rawReply, status int, via string) {
	t.Helper()
	if got := r.header.Get(client.ViaHeader); r.status != status || got != via {
		t.Errorf("got %d via %q, want %d via %q: %.300s", r.status, got, status, via, r.text)
	}
}

// A cut spares only the claims of the agents of the node that a spell names.
func TestAStandInNotesDatesUnderTheAgentsNode(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.own.publish(sighting("passed"))
		l.standIn.publish(sighting("direct"))
		if spells := l.standIn.Collector.Dates().Tell().Spells; len(spells) != 2 || spells[0].Node != "guest" || spells[1].Node != "stand-in" {
			t.Errorf("its spells are %+v", spells)
		}
	})
}

// An empty node hears of every past restore at once, and of its end only when it is full.
func TestAGuestThatIsHeldPassesCallsToAPeerThatIsNot(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.own.mesh.status.Store(&mesh.Status{Held: true, Roster: 3})
		wantVia(t, l.own.get("/v1/findings"), http.StatusOK, "stand-in")
		for _, peer := range []*labNode{l.standIn, l.second} {
			peer.mesh.status.Store(&mesh.Status{Ready: true, Held: true, Roster: 3})
		}
		wantVia(t, l.own.get("/v1/findings"), http.StatusServiceUnavailable, "")
	})
}

func TestNoNodeStandsInForAKeptDiskOnceAnotherHasLeft(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.lab.AddNode("holder", "elsewhere:1")
		l.guest.Registry = l.lab.Registry()
		l.guest.End()
		l.guest.Begin(true)
		l.lab.Retire("holder")
		for _, peer := range []*labNode{l.standIn, l.second} {
			peer.Registry = l.lab.Registry()
		}
		wantVia(t, l.own.get("/v1/findings"), http.StatusServiceUnavailable, "")
		l.guest.End()
		l.guest.Begin(false)
		time.Sleep(time.Minute)
		wantVia(t, l.own.get("/v1/findings"), http.StatusOK, "stand-in")
	})
}

// The clocks of a paused virtual machine stand still, so on waking it takes what it held before for a moment old.
func TestAStandInWhoseClockIsBehindTakesAGuestForYounger(t *testing.T) {
	const age = time.Minute
	for behind, want := range map[time.Duration]time.Duration{-time.Hour: age, 0: age, time.Second: age - time.Second, time.Hour: 0} {
		now := time.Now()
		v := visit{Guest: publish.Guest{Age: age}, received: now, clock: now.Round(0).Add(behind)}
		if got := now.Sub(v.started()); got != want {
			t.Errorf("%v behind, it takes the guest to be %v old", behind, got)
		}
	}
}
