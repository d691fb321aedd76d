package node

import (
	"net/http"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/api"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/progress"
)

// gatePatience lets a request wait for a store that is about to open.
const gatePatience = time.Second

// A gate passes requests to the API while the store is open, and refuses them otherwise.
// Only one goroutine may shut and open it.
type gate struct {
	registry *identity.Registry
	state    atomic.Pointer[gateState]
}

type gateState struct {
	api     http.Handler // nil while shut
	reason  string
	rebuild progress.Report
	opened  chan struct{} // closed when the gate next opens
}

func newGate(registry *identity.Registry) *gate {
	g := &gate{registry: registry}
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

func (g *gate) open(handler http.Handler) { close(g.state.Swap(&gateState{api: handler}).opened) }

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	state := g.state.Load()
	if state.api == nil {
		select {
		case <-state.opened:
		case <-time.After(gatePatience):
		case <-r.Context().Done():
		}
		state = g.state.Load()
	}
	if state.api != nil {
		state.api.ServeHTTP(w, r)
		return
	}
	api.Unavailable(state.reason, len(g.registry.View().Permanent()), state.rebuild).ServeHTTP(w, r)
}
