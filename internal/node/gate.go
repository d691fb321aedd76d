package node

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/api"
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/httpserver"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/progress"
	"tallowreach.example/echomem/internal/web"
)

// gatePatience lets a request wait for a store that is about to open.
const gatePatience = time.Second

// A gate passes requests to the API while the store is open, and refuses them otherwise. A guest's may go to a peer instead.
// Only one goroutine may shut and open it.
type gate struct {
	registry *identity.Registry
	guest    *guest.Guest
	passer   *api.Passer
	state    atomic.Pointer[gateState]
}

type gateState struct {
	api     *api.Server // nil while shut
	reason  string
	rebuild progress.Report
	opened  chan struct{} // closed when the gate next opens
}

func newGate(away *guest.Guest, keyring *identity.Keyring, allowances *limit.Allowances) *gate {
	g := &gate{registry: away.Registry, guest: away, passer: api.NewPasser(away, keyring, allowances, httpserver.ConnectionLimit())}
	g.shut("the node is opening its store")
	return g
}

// shut may be called again, to give another reason.
func (g *gate) shut(reason string) {
	opened := make(chan struct{})
	if state := g.state.Load(); state != nil && state.api == nil {
		opened = state.opened
	}
	g.state.Store(&gateState{reason: reason, opened: opened})
}

// rebuilding notes how far the store has got with its log, while the gate is shut.
func (g *gate) rebuilding(r progress.Report) {
	state := *g.state.Load()
	state.rebuild = r
	g.state.Store(&state)
}

func (g *gate) open(handler *api.Server) { close(g.state.Swap(&gateState{api: handler}).opened) }

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	state := g.state.Load()
	if state.api == nil && !g.guest.Passing() {
		select {
		case <-state.opened:
		case <-time.After(gatePatience):
		case <-r.Context().Done():
		}
		state = g.state.Load()
	}
	if r = g.passer.Serve(w, r, state.api); r == nil {
		return
	} else if state.api != nil {
		state.api.ServeHTTP(w, r)
		return
	}
	if api.IsPage(r) && state.rebuild.Running() { // which needs no store, and reads through a peer
		web.Handler().ServeHTTP(w, r)
		return
	}
	if g.passer.Describe(w, r, state.rebuild) {
		return
	}
	api.Unavailable(state.reason, len(g.registry.View().Permanent()), state.rebuild).ServeHTTP(w, r)
}

// serveGuest is that of a mesh.Config.
func (g *gate) serveGuest(ctx context.Context, conn net.Conn, from identity.Node) {
	if own := g.state.Load().api; own != nil {
		own.ServeGuest(ctx, conn, from)
	} else {
		_ = conn.Close()
	}
}
