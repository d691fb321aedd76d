package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// asEarlierRelease takes out of a message what tells of its sender's level, or of any other node's.
func asEarlierRelease(m wire.Message) wire.Message {
	var told *wire.Health
	var heartbeat *wire.Heartbeat
	switch m := m.(type) {
	case *wire.Hello:
		m.Level, told = 3, m.Health
	case *wire.Stream:
		heartbeat = m.Heartbeat
	case *wire.Compared:
		heartbeat = m.Heartbeat
	}
	if heartbeat != nil {
		told = heartbeat.Health
	}
	if told != nil {
		for i := range told.Reports {
			told.Reports[i].Level, told.Reports[i].GoneBack = 0, nil
		}
	}
	return m
}

func TestPeersReportANodeThatWentBackWithoutAnnouncingIt(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20})
	allName := func(want *node) func() error {
		return func() error {
			for _, n := range w.all {
				var nodes map[string]health.Node
				n.input(func(time.Duration) { nodes = n.machine.Health() })
				for _, other := range w.all {
					if got := nodes[other.peer.Name].MayHaveGoneBack; n != want && got != (other == want) {
						return fmt.Errorf("rank %d says %v of rank %d", n.rank, got, other.rank)
					}
				}
			}
			return nil
		}
	}
	for _, old := range []*node{w.all[0], w.all[19]} {
		old.kill()
		old.tamper = asEarlierRelease
		old.start()
		w.within(20*time.Second, "gone back", allName(old))
		old.kill()
		old.tamper = nil
		old.start()
		w.within(20*time.Second, "upgraded again", allName(nil))
	}
}
