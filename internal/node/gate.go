package node

import (
	"net/http"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/api"
)

// gatePatience lets a request wait for a store that is about to open.
const gatePatience = time.Second

// A gate passes requests to the API while the store is open, and refuses them otherwise.
type gate struct{ state atomic.Pointer[gateState] }

type gateState struct {
	api    http.Handler  // nil while shut
	opened chan struct{} // closed when this shut state ends
}

func newGate() *gate {
	g := new(gate)
	g.shut()
	return g
}

// shut and open must alternate.
func (g *gate) shut() { g.state.Store(&gateState{opened: make(chan struct{})}) }

func (g *gate) open(handler http.Handler) { close(g.state.Swap(&gateState{api: handler}).opened) }

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	state := g.state.Load()
	if state.api == nil {
		select {
		case <-state.opened:
			state = g.state.Load()
		case <-time.After(gatePatience):
		case <-r.Context().Done():
		}
	}
	if state.api != nil {
		state.api.ServeHTTP(w, r)
		return
	}
	api.Unavailable("the node is opening its store, which takes long only when it must rebuild the indexes").ServeHTTP(w, r)
}
