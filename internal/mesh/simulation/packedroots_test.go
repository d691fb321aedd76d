package simulation

import (
	"testing"
	"time"
)

// Each claim that a root leaves plain is packed by every node.
func TestBothRootsPackWhatQuietPublishersSend(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 12, rate: 100})
	w.citesHeld = true // a pending claim is stored plain
	from := len(w.claims)
	w.run(3 * time.Second)
	for _, n := range w.roots() {
		atMost(t, "claims that it holds plain", n.packedWith(from)[-1], 0)
	}
}
