package mesh

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/store"
)

// derive has the node take claims that cite a parent, each with a body.
func (n *node) derive(parent claim.ID, bodies ...string) []claim.ID {
	blocks, ids := make([]claim.Block, len(bodies)), make([]claim.ID, len(bodies))
	for i, body := range bodies {
		c := n.lab.observation(n.agent, 0)
		c.Kind, c.Parents, c.Body = claim.Derive, []claim.ID{parent}, body
		blocks[i], ids[i] = n.lab.seal(c, n.agent)
	}
	_, err := n.store.Ingest(blocks, store.IngestOptions{})
	n.lab.must(errors.Join(err, n.store.Sync()))
	return ids
}

// unpublished returns the id of a claim that no node holds.
func (l *lab) unpublished() claim.ID {
	agent := l.nodes[0].agent
	_, id := l.seal(l.observation(agent, 1), agent)
	return id
}

func (n *node) pools(id claim.ID) bool {
	held, err := n.store.Held([]claim.ID{id})
	n.lab.must(err)
	return held[0] == store.Pending
}

// spoil changes a text in one of a stopped node's logs.
func (n *node) spoil(log, text string) {
	files, err := filepath.Glob(filepath.Join(n.dataDir(), log, "*.log"))
	n.lab.must(err)
	content, err := os.ReadFile(files[0])
	n.lab.must(err)
	if !bytes.Contains(content, []byte(text)) {
		n.lab.t.Fatalf("%s lacks %q", files[0], text)
	}
	n.lab.must(os.WriteFile(files[0], bytes.Replace(content, []byte(text), []byte(strings.ToUpper(text)), 1), 0o600))
}

func TestADamagedPendingClaimComesBackFromItsHolder(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	n := l.nodes[1]
	ids := n.derive(l.unpublished(), "the first", "the second", "the third")
	n.confirm(30*time.Second, ids)
	n.stop()
	n.spoil("pending", "the second")
	n.restart(false)
	l.eventually("given back", func() bool { return n.pools(ids[1]) })
}

// The state file is that of a clean stop, as when the node could not replace it at its next start.
func TestAPendingClaimIsCopiedWhateverTheStateFileSays(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	var id claim.ID
	l.apart(func() { id = l.nodes[0].derive(l.unpublished(), "lone")[0] })
	l.eventually("copied", func() bool { return l.nodes[1].pools(id) && l.nodes[0].mesh.Status().OneCopy == 0 })
}

func TestADrainCoversWhatDamageLeftOutOfTheIndex(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	n, peer := l.nodes[0], l.nodes[1]
	n.poolBytes = 4000
	l.start(l.nodes...)
	c := l.observation(n.agent, 0)
	c.Body = "the ancestor"
	block, root := l.seal(c, n.agent)
	_, err := n.store.Ingest([]claim.Block{block}, store.IngestOptions{})
	l.must(err)
	l.agree(1, n, peer)
	peer.stop()
	ids := n.derive(root, slices.Repeat([]string{"a descendant"}, 100)...)
	n.stop()
	n.spoil("log", c.Body)
	l.must(os.RemoveAll(filepath.Join(n.dataDir(), "index")))
	n.restart(false)
	n.stop() // the next start replays nothing
	n.restart(false)
	if _, err := n.drainWithin(time.Second); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("with claims left out, a drain gave %v", err)
	}
	peer.restart(false)
	l.eventually("drained", func() bool {
		_, err := n.drainWithin(5 * time.Second)
		return err == nil
	})
	if held := peer.store.Stats().Claims; held != uint64(1+len(ids)) {
		t.Errorf("the peer holds %d of %d claims", held, 1+len(ids))
	}
}

// staysFull is a disk on which a store that has filled never finds room again.
type staysFull struct{ disk.FS }

func (f staysFull) OpenFile(path string, create bool) (disk.File, error) {
	if filepath.Base(path) == "probe.tmp" {
		return nil, syscall.ENOSPC
	}
	return f.FS.OpenFile(path, create)
}

func TestAFullNodeHandsOverNothingThatDamageStranded(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	n, peer := l.nodes[0], l.nodes[1]
	l.start(l.nodes...)
	peer.stop()
	ancestor := n.derive(n.witness(n, 0), "the ancestor")[0]
	stranded := n.derive(ancestor, "a descendant")[0]
	n.stop()
	n.spoil("log", "the ancestor")
	l.must(os.RemoveAll(filepath.Join(n.dataDir(), "index")))
	n.fs = staysFull{disk.OS}
	n.restart(false)
	n.store.DiskFilled(syscall.ENOSPC)
	_, err := n.drainWithin(30 * time.Second)
	if !n.store.Full() || !n.pools(stranded) || err == nil || !strings.Contains(err.Error(), "must catch up") {
		t.Errorf("full: %v, stranded: %v, and a drain gave %v", n.store.Full(), n.pools(stranded), err)
	}
}

// The claim has left the pool for its age, though the policy keeps it. Its parent is sound only on the node that is away.
func TestADrainWaitsForTheNodeThatMayHaveADamagedAncestor(t *testing.T) {
	t.Parallel()
	l := newLabThatExpires(t, 5, 1)
	n, away := l.nodes[0], l.nodes[4]
	for _, o := range l.nodes {
		l.must(o.mesh.Close())
	}
	root := n.witness(n, 0)
	ancestor := n.derive(root, "the ancestor")[0]
	stranded := n.derive(ancestor, "a descendant")[0]
	blocks, _, err := n.store.AnyBlocks([]claim.ID{root, ancestor}, 1<<20)
	l.must(err)
	_, err = away.store.Ingest(blocks, store.IngestOptions{})
	horizon := time.Now().Add(time.Millisecond)
	away.collect(horizon)
	l.must(errors.Join(err, away.store.Close(), n.store.Close()))
	away.mesh = nil
	n.spoil("log", "the ancestor")
	l.must(os.RemoveAll(filepath.Join(n.dataDir(), "index")))
	for _, o := range l.nodes[1:4] {
		o.collect(horizon)
		o.link(false)
	}
	n.restart(false)
	l.must(n.mesh.Close())
	n.collect(horizon)
	n.link(false)
	l.eventually("out of the pool", func() bool {
		n.store.ExpireStranded(t.Context())
		return n.mesh.Status().Ready && !n.pools(stranded)
	})
	if holders, err := n.drainWithin(30 * time.Second); err == nil || !strings.Contains(err.Error(), away.key.Name()) {
		t.Fatalf("it drained to %v: %v", holders, err)
	}
	away.restart(false)
	var holders []string
	l.eventually("drained", func() bool {
		holders, err = n.drainWithin(5 * time.Second)
		return err == nil
	})
	for _, o := range l.nodes {
		if slices.Contains(holders, o.key.Name()) {
			o.mustHold("the descendant", stranded)
		}
	}
}
