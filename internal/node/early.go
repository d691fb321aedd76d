package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

const rebuilding = "the node is rebuilding its indexes"

// earlyAPI takes publishes while the store replays its log. They wait in the pool, flushed but with one copy, and
// the mesh finds them there when it starts, as it does after a crash. Until then this stands in for the mesh.
type earlyAPI struct {
	node  *node
	store atomic.Pointer[store.Store]
	// mesh is set before ended is closed, unless the node could not open.
	mesh  *mesh.Mesh
	ended chan struct{}
}

func (n *node) newEarlyAPI() *earlyAPI { return &earlyAPI{node: n, ended: make(chan struct{})} }

func (e *earlyAPI) start(s *store.Store) {
	n := e.node
	n.Log.Info("replaying the log; until that ends, the node holds publishes as pending and answers no read")
	e.store.Store(s)
	n.gate.publishes.Store(new(n.newAPI(s, retention.NewCollector(s, n.registry.Policy, n.Log), e)))
}

func (e *earlyAPI) link(m *mesh.Mesh) { e.mesh = m }

func (e *earlyAPI) end() {
	e.node.gate.publishes.Store(nil)
	close(e.ended)
}

// Confirm hands a call that has outlasted the replay to the mesh, which may have started before its claims were stored.
func (e *earlyAPI) Confirm(ctx context.Context, ids []claim.ID, blocks []claim.Block, meanwhile func()) []bool {
	if !e.store.Load().Replaying() {
		if <-e.ended; e.mesh != nil {
			return e.mesh.Confirm(ctx, ids, blocks, meanwhile)
		}
	}
	meanwhile()
	return make([]bool, len(ids))
}

func (e *earlyAPI) Status() mesh.Status {
	return mesh.Status{Reason: rebuilding, Connected: 1, Roster: len(e.node.registry.View().Roster())}
}

func (*earlyAPI) Admit(context.Context, int) func()       { return func() {} }
func (*earlyAPI) Now() time.Time                          { return time.Now() }
func (*earlyAPI) ConfirmRecords(context.Context) bool     { return false }
func (*earlyAPI) Drain(context.Context) ([]string, error) { return nil, errors.New(rebuilding) }
func (*earlyAPI) Health() map[string]health.Node          { return nil }
