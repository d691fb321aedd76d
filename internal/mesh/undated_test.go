package mesh

import (
	"testing"
	"time"
)

func TestANodeDatesNothingUntilItHasHeardTheLabOrListened(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	if ownLoopback() == "127.0.0.1" {
		t.Skip("needs three hosts")
	}
	n, began := l.nodes[0], time.Now()
	n.start(true)
	l.eventually("dating", func() bool { return !n.mesh.Status().Undated })
	if waited := time.Since(began); waited < listenFor {
		t.Errorf("it dates claims by its own clock after %v", waited)
	}
}
