package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/release"
)

// asLastRelease makes a message say that its sender, whose key is given, knows only the floor.
func asLastRelease(key uint64, m wire.Message) wire.Message {
	var told *wire.Health
	var heartbeat *wire.Heartbeat
	switch m := m.(type) {
	case *wire.Hello:
		m.Level, told = release.Floor, m.Health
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
			if told.Reports[i].Key == key {
				told.Reports[i].Level = release.Floor
			}
		}
	}
	return m
}

func TestPeersReportANodeThatWentBackWithoutAnnouncingIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 20})
	level, err := w.lab.Authority.RaiseLevel(release.Floor)
	w.must(err)
	_, err = w.registry.Add(level)
	w.must(err)
	w.startAll(time.Second)
	w.run(20 * time.Second)
	allName := func(want *node) func() error {
		return func() error {
			for _, n := range w.all {
				var nodes map[string]health.Node
				n.input(func(time.Duration) { nodes = n.machine.Health() })
				for _, other := range w.all {
					if got := nodes[other.peer.Name].SureLevel(release.Level) == release.Floor; n != want && got != (other == want) {
						return fmt.Errorf("rank %d says %v of rank %d", n.rank, got, other.rank)
					}
				}
			}
			return nil
		}
	}
	for _, old := range []*node{w.all[0], w.all[19]} {
		old.kill()
		old.tamper = func(m wire.Message) wire.Message { return asLastRelease(roster.Key(old.peer), m) }
		old.start()
		w.within(20*time.Second, "gone back", allName(old))
		old.kill()
		old.tamper = nil
		old.start()
		w.within(20*time.Second, "upgraded again", allName(nil))
	}
}
