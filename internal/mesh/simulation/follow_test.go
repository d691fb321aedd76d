package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// What the peer has dropped is scattered, so the comparison is expensive. This node needs it all the same, in order to follow.
func TestAHealingPeerAtALaterCutIsNotSpared(t *testing.T) {
	t.Parallel()
	w, peer, n := justAfterABacklog(t)
	n.tamper, peer.tamper = hideGaps, func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Compared); ok && m.Heartbeat != nil {
			m.Heartbeat.Cuts, m.Heartbeat.Busy = new(wire.Cuts), true
			m.Heartbeat.Cuts.Cut.Round = 1
		}
		return message
	}
	w.keep(n, 2000)
	w.keep(peer, 1)
	w.within(2*time.Second, "pulled", n.has(len(w.claims)))
}
