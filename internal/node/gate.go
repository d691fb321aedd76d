package node

import (
	"net/http"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/api"
	"tallowreach.example/echomem/internal/identity"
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
	api    http.Handler // nil while shut
	reason string
	opened chan struct{} // closed when the gate next opens
}

func newGate(registry *identity.Registry) *gate {
	g := &gate{registry: registry}
	g.shut("the node is opening its store, which takes long only when it must rebuild the indexes")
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
	api.Unavailable(state.reason, len(g.registry.View().Permanent())).ServeHTTP(w, r)
}
