package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// Each of its heartbeats reports a new gap, as when it is pulling a backlog. Only an audit, by either end, may compare.
func TestANeighbourIsNotComparedWithUntilItsBacklogHasEnded(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 50})
	sent, busy := w.countTraffic(), true
	w.all[1].tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Stream); ok && m.Heartbeat != nil {
			m.Gap, m.Heartbeat.Busy = m.Through, busy
		}
		return message
	}
	w.run(3 * time.Second)
	before := sent[0].comparisons
	atMost(t, "comparisons", before, 2)
	busy = false
	w.within(time.Second, "compared", func() error { return unless(sent[0].comparisons > before) })
}
