package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// lab is a few nodes in this process, with real sockets, stores and signatures.
type lab struct {
	// keepPlain is that of the stores' options.
	keepPlain func() bool

	*identitytest.Lab
	t  testing.TB
	id claim.LabID
	// nodes are in order of rank.
	nodes []*node
	made  int
	// shunned is the last line in which a node has called a peer misbehaving.
	shunned atomic.Pointer[string]
}

// Write takes a line of a node's log.
func (l *lab) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "misbehaved") {
		l.shunned.Store(&text)
	}
	return l.t.Output().Write(line)
}

type node struct {
	collector    *retention.Collector
	lab          *lab
	key          *identity.NodeKey
	agent        *identity.AgentKey
	address, dir string
	registry     *identity.Registry
	store        *store.Store
	mesh         *Mesh
	// reserved keeps the node's port until it starts.
	reserved net.Listener
	// poolBytes is the budget of its pool, or 0 for the default.
	poolBytes int64
	hasPeers  func() bool
	fs        disk.FS
}

// newLab enrols nodes, and starts none.
func newLab(t testing.TB, nodes int) *lab {
	l := &lab{Lab: identitytest.NewLab(t), t: t}
	l.id = l.Registry().Lab()
	byName := map[string]*node{}
	for i := range nodes {
		byName[fmt.Sprint("n", i)] = l.enrol(fmt.Sprint("n", i))
	}
	for _, peer := range l.Registry().View().Roster() {
		l.nodes = append(l.nodes, byName[peer.Name])
	}
	return l
}

// ownLoopback returns an address for one node, so that no other takes its port while it is stopped. Only Linux has so many.
func ownLoopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

func (l *lab) enrol(name string) *node {
	reserved, err := net.Listen("tcp", ownLoopback()+":0")
	l.must(err)
	n := &node{lab: l, address: reserved.Addr().String(), reserved: reserved}
	n.key, n.agent = l.AddNode(name, n.address), l.AddAgent(name+"-a", name)
	go func() { // a node that is down refuses callers
		for conn, err := reserved.Accept(); err == nil; conn, err = reserved.Accept() {
			_ = conn.Close()
		}
	}()
	l.t.Cleanup(n.stop)
	return n
}

func (l *lab) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// start runs these nodes, and waits until all are ready.
func (l *lab) start(nodes ...*node) {
	l.t.Helper()
	for _, n := range nodes {
		n.start(false)
	}
	for _, n := range nodes {
		l.eventually("ready", func() bool { return n.mesh.Status().Ready })
	}
}

// start runs the node on an empty disk.
func (n *node) start(assumeReady bool) {
	n.dir = n.lab.t.TempDir()
	n.restart(assumeReady)
}

func (n *node) dataDir() string { return filepath.Join(n.dir, "data") }

func (n *node) storeOptions() store.Options {
	kept := manifest.Options{Dir: n.dir, Start: StartOf(n.dir, n.registry.View(), n.key.Name(), false)}
	return store.Options{FS: n.fs, Dir: n.dataDir(), Signers: n.registry, PendingBytes: n.poolBytes, HasPeers: n.hasPeers, KeepPlain: n.lab.keepPlain, Manifest: kept}
}

func (n *node) restart(assumeReady bool) {
	l := n.lab
	if n.registry == nil {
		n.registry = l.Registry()
	}
	var err error
	n.store, err = store.Open(n.storeOptions())
	l.must(err)
	l.t.Cleanup(n.stop) // before its folder is removed
	n.registry.OnChange(n.store.SignersChanged)
	n.collector = retention.NewCollector(n.store, query.New(n.store), n.registry.Policy, slog.New(slog.NewTextHandler(l.t.Output(), nil)))
	n.link(assumeReady)
}

// link starts the mesh on the open store.
func (n *node) link(assumeReady bool) {
	l := n.lab
	var err error
	_ = n.reserved.Close()
	n.mesh, err = Start(Config{
		Store: n.store, Collector: n.collector, Registry: n.registry, Self: n.key, Listen: n.address, AssumeReady: assumeReady,
		Dir: n.dir, DataDir: n.dataDir(), FS: disk.OS,
		Log: slog.New(slog.NewTextHandler(l, nil)).With("node", n.key.Name()),
	})
	l.must(err)
}

func (n *node) stop() {
	_ = n.reserved.Close()
	if n.mesh != nil {
		n.lab.must(n.mesh.Close())
		n.lab.must(n.store.Close())
		n.mesh = nil
	}
}

func (l *lab) eventually(what string, holds func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("never %s", what)
		}
	}
}

// observation returns a new claim, unsigned, with a body of that many bytes.
func (l *lab) observation(agent *identity.AgentKey, bodyBytes int) claim.Claim {
	l.made++
	return claim.Claim{
		Kind: claim.Observe, Lab: l.id, Enrolment: agent.Enrolment(), At: uint64(time.Now().UnixMicro()),
		Subject: fmt.Sprint("subject ", l.made), Body: strings.Repeat("x", bodyBytes),
	}
}

func (l *lab) seal(c claim.Claim, agent *identity.AgentKey) (claim.Block, claim.ID) {
	block, id, err := claim.Seal(c, agent.Key)
	l.must(err)
	return block, id
}

// add ingests new observations.
func (n *node) add(count, bodyBytes int) []claim.ID {
	blocks, ids := make([]claim.Block, count), make([]claim.ID, count)
	for i := range blocks {
		blocks[i], ids[i] = n.lab.seal(n.lab.observation(n.agent, bodyBytes), n.agent)
	}
	_, err := n.store.Ingest(blocks, store.IngestOptions{SignedHere: true})
	n.lab.must(err)
	return ids
}

// publish publishes observations, and fails unless all get a second copy.
func (n *node) publish(count, bodyBytes int) []claim.ID {
	n.lab.t.Helper()
	ids := n.add(count, bodyBytes)
	for i, held := range n.confirm(30*time.Second, ids) {
		if !held {
			n.lab.t.Fatalf("claim %d of %d has no second copy", i, count)
		}
	}
	return ids
}

func (n *node) confirm(timeout time.Duration, ids []claim.ID) (safe []bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for _, safety := range n.mesh.Confirm(ctx, ids, nil, nil) {
		safe = append(safe, safety == copies.Safe)
	}
	return safe
}

func (n *node) digest() (digest [32]byte) {
	n.lab.must(n.store.WithRanges(func(ranges *reconcile.Tree) (err error) {
		digest, _, err = ranges.Digest(0)
		return err
	}))
	return digest
}

// agree waits until the nodes hold the same claims, and that many.
func (l *lab) agree(claims int, nodes ...*node) {
	l.t.Helper()
	for _, n := range nodes {
		l.eventually(fmt.Sprint("agreed on ", claims, " claims"), func() bool {
			return n.store.Stats().Claims == uint64(claims) && n.digest() == nodes[0].digest()
		})
	}
}
