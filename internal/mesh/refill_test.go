package mesh

import (
	"os"
	"testing"
)

// A refill has older retractions refused, since the node may have signed them before.
func TestOnlyADiskThatHasLostSomethingIsRefilled(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	for i, c := range []struct {
		name     string
		change   func(*node)
		refilled bool
	}{
		{"rekeyed", func(n *node) {
			n.key = l.AddNode(n.key.Name(), n.address)
			n.registry = l.Registry()
		}, false},
		{"moved", func(n *node) {
			moved := t.TempDir()
			l.must(os.CopyFS(moved, os.DirFS(n.dir)))
			n.dir = moved
		}, false},
		{"wiped", func(n *node) { l.must(os.RemoveAll(n.dataDir())) }, true},
	} {
		n := l.nodes[i]
		n.stop()
		c.change(n)
		n.restart(false)
		l.eventually("ready", func() bool { return n.mesh.Status().Ready })
		if at := n.store.Manifest().Record().RefilledAt; (at != 0) != c.refilled {
			t.Errorf("%s, it was refilled at %d", c.name, at)
		}
	}
}
