package mesh

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

func TestADiskThatMayBeAnImageCountsAsRefilledAtItsStart(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	n := l.nodes[0]
	l.agree(0, l.nodes...)
	for _, unproven := range []bool{false, true} {
		l.eventually("the disk to be trusted", func() bool { return n.store.Manifest().Record().Node.Trusted })
		if unproven {
			l.must(n.store.Manifest().Update(func(r *manifest.Record) { r.Node.Mounting++ }))
		}
		n.stop()
		stopped := time.Now().UnixMicro()
		n.restart(false)
		l.eventually("it to be proven", func() bool { return n.mesh.Status().Ready && !n.store.Manifest().Record().Node.Unproven })
		if at := n.store.Manifest().Record().RefilledAt; at >= stopped != unproven {
			t.Errorf("with unproven %t, it stopped at %d and was refilled at %d", unproven, stopped, at)
		}
	}
}
