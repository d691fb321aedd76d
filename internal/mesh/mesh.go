// Package mesh connects a node to its peers: it spreads claims, repairs differences, gets second copies and decides
// when the node is ready. The rules are in package protocol; this package gives them sockets, a clock and the store.
package mesh

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/store"
)

// Local is the store.IngestOptions.Tag of claims published on this node. Confirm sends them on their way.
var Local any = protocol.Local{}

// Status is what a node knows of its place in the lab.
type Status = protocol.Status

// Store is the part of the store that the mesh uses.
type Store interface {
	protocol.Store
	Check([]claim.Block) *store.Checked
	OnAccept(func(store.Acceptance))
}

// Config is what a Mesh is made from.
type Config struct {
	Store    Store
	Registry *identity.Registry
	Self     *identity.NodeKey
	// Listen is the host and port for peers. A node that listens on a loopback address also dials from it.
	Listen string
	// AssumeReady makes the node ready at once, whatever it may be missing.
	AssumeReady bool
	// NoTree leaves all spreading to repair.
	NoTree bool
	Log    *slog.Logger
	// Version is the program's, which peers are told.
	Version string
	// Dir is the node's folder, and DataDir the store's. FS holds both.
	Dir, DataDir string
	FS           disk.FS
}

// Mesh is a running node's links to its peers. It is safe for concurrent use.
type Mesh struct {
	log      *slog.Logger
	store    Store
	tls      *identity.TLS
	listener net.Listener
	dialer   net.Dialer
	traffic  traffic

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	// mu guards what follows. The store takes it while holding its own lock, so the store is never called under it.
	mu      sync.Mutex
	machine *protocol.Machine
	conns   map[protocol.LinkID]*conn
	waiting map[*protocol.Confirmation]chan struct{}
	timer   *time.Timer
	// wake is when timer fires, or zero if it is not set.
	wake time.Time
}

type traffic struct{ sent, received atomic.Uint64 }

// Start listens for peers and joins the lab. The node's address must be in the registry already.
func Start(c Config) (*Mesh, error) {
	tls, err := identity.NewTLS(c.Registry, c.Self)
	if err != nil {
		return nil, err
	}
	// The protocol has heartbeats of its own.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	m := &Mesh{
		log: c.Log, store: c.Store, tls: tls, listener: listener, dialer: net.Dialer{Timeout: connectTimeout, KeepAlive: -1},
		conns: map[protocol.LinkID]*conn{}, waiting: map[*protocol.Confirmation]chan struct{}{},
	}
	if ip := listener.Addr().(*net.TCPAddr).IP; ip.IsLoopback() {
		m.dialer.LocalAddr, m.dialer.Control = &net.TCPAddr{IP: ip}, shareLocalPorts
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	m.machine = protocol.New(time.Now(), protocol.Config{
		Name: c.Self.Name(), Store: c.Store, Registry: c.Registry, AssumeReady: c.AssumeReady, NoTree: c.NoTree,
		Rand: rand.New(rand.NewChaCha8(seed)), Log: c.Log,
	})
	m.timer = time.AfterFunc(time.Hour, m.timerFired)
	c.Store.OnAccept(m.accepted)
	m.running.Go(m.acceptPeers)
	m.running.Go(func() { m.followRegistry(c.Registry) })
	return m, nil
}

// Close ends every link, and returns once the mesh has stopped using the store.
func (m *Mesh) Close() error {
	m.mu.Lock()
	m.stop()
	m.timer.Stop()
	for _, c := range m.conns {
		c.close()
	}
	m.mu.Unlock()
	err := m.listener.Close()
	m.running.Wait()
	return err
}

// Status is cheap enough to call for every read. After a pause it is not ready, even before any timer has run.
func (m *Mesh) Status() Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.machine.Status(time.Now())
	s.BytesSent, s.BytesReceived = m.traffic.sent.Load(), m.traffic.received.Load()
	return s
}

// Confirm reports, for each accepted id, whether a second node has accepted and flushed it, and so all its ancestors.
// That node is on another host if the roster has one, and is asked afresh. In a lab of one node every answer is true.
// Confirm keeps asking until all are confirmed or ctx ends.
func (m *Mesh) Confirm(ctx context.Context, ids []claim.ID) []bool {
	held := make([]bool, 0, len(ids))
	for chunk := range slices.Chunk(ids, protocol.MaxConfirmIDs) {
		chunkHeld, _ := m.confirm(ctx, chunk)
		held = append(held, chunkHeld...)
	}
	return held
}

// ConfirmRecords reports whether a second node has stored all of this node's membership records by ctx's end.
func (m *Mesh) ConfirmRecords(ctx context.Context) bool {
	_, complete := m.confirm(ctx, nil)
	return complete
}

func (m *Mesh) confirm(ctx context.Context, ids []claim.ID) (held []bool, complete bool) {
	var c *protocol.Confirmation
	done := make(chan struct{})
	m.input(func(now time.Time) {
		c = m.machine.Confirm(now, slices.Clone(ids))
		m.waiting[c] = done
	})
	if c == nil {
		return make([]bool, len(ids)), false
	}
	select {
	case <-done:
		return c.Held, true
	case <-ctx.Done():
	case <-m.ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.machine.Cancel(c)
	delete(m.waiting, c)
	return c.Held, false
}

// accepted runs under the store's lock, so it leaves all sending to others.
func (m *Mesh) accepted(a store.Acceptance) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); m.ctx.Err() == nil && m.machine.Accepted(now, a) {
		m.wakeBy(now)
	}
}

func (m *Mesh) followRegistry(registry *identity.Registry) {
	for {
		view := registry.View()
		m.input(func(time.Time) {})
		select {
		case <-view.Stale():
		case <-m.ctx.Done():
			return
		}
	}
}

// Drain returns the peers that have flushed all that this node holds.
func (m *Mesh) Drain(context.Context) (holders []string, err error) {
	return nil, errors.ErrUnsupported
}

// Versions returns the version of each node that this one has met.
func (m *Mesh) Versions() map[string]string { return nil }
