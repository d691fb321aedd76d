package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
)

// allSay checks that every node that is asked finds these ranks in these states, and the rest well.
func (w *world) allSay(asked []*node, want map[int]health.State) error {
	for _, n := range asked {
		var nodes map[string]health.Node
		n.input(func(time.Duration) { nodes = n.machine.Health() })
		for _, other := range w.all {
			if got := nodes[other.peer.Name]; got.State != want[other.rank] {
				return fmt.Errorf("rank %d finds rank %d %v, heard %v ago", n.rank, other.rank, got.State, got.Age)
			}
		}
	}
	return nil
}

func TestAnyNodeNamesTheUnwellAndNoOther(t *testing.T) {
	for _, rate := range []int{0, 200} {
		w := running(t, setup{rate: rate})
		last := w.nodes - 1
		asked := []*node{w.all[2], w.all[w.nodes/2], w.all[last]}
		w.within(10*time.Second, "well", func() error { return w.allSay(asked, nil) })
		w.all[0].kill()
		w.all[1].pause()
		want := map[int]health.State{0: health.Silent, 1: health.Silent}
		for began := w.now; w.now < began+20*time.Second; w.run(250 * time.Millisecond) {
			for _, n := range asked {
				var nodes map[string]health.Node
				n.input(func(time.Duration) { nodes = n.machine.Health() })
				for _, other := range w.all[2:] {
					if got := nodes[other.peer.Name]; got.State == health.Silent {
						t.Fatalf("after %v, rank %d finds rank %d silent", w.now-began, n.rank, other.rank)
					}
				}
			}
			if w.now >= began+9*time.Second {
				w.must(w.allSay(asked, want))
			}
		}
		w.all[0].start()
		w.all[1].resume()
		w.within(10*time.Second, "well again", func() error { return w.allSay(asked, nil) })
	}
}

func TestANodeThatCannotWriteIsNotSilentAndKnowsOfTheRest(t *testing.T) {
	w := running(t, setup{rate: 50})
	full, other := w.all[w.nodes/2], w.all[w.nodes-1]
	full.store.full = true
	want := map[int]health.State{full.rank: health.CatchingUp}
	w.within(10*time.Second, "named", func() error { return w.allSay([]*node{full, other}, want) })
	w.all[3].kill()
	want[3] = health.Silent
	w.run(10 * time.Second)
	for range 60 {
		w.must(w.allSay([]*node{full, other}, want))
		w.run(500 * time.Millisecond)
	}
}

func TestANodeThatReturnsIsNotCalledWellAndThenCatchingUp(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30, rate: 50})
	w.delay = func(int, int) time.Duration { return w.upTo(20 * time.Millisecond) }
	for round := range 3 {
		pair := w.sample(2)
		pair[0].kill()
		pair[1].pause()
		w.run(9 * time.Second)
		for _, n := range pair {
			n.slowness, n.perBlock = 200*time.Millisecond, time.Millisecond
		}
		pair[0].start()
		pair[1].resume()
		well := map[[2]*node]bool{}
		for began := w.now; w.now < began+3*time.Second; w.run(20 * time.Millisecond) {
			for _, n := range w.all {
				nodes := n.machine.Health()
				for i, back := range pair {
					state := nodes[back.peer.Name].State
					if well[[2]*node{n, back}] && state != health.OK {
						t.Fatalf("in round %d, after %v, rank %d finds the %s node %v again", round, w.now-began, n.rank, []string{"dead", "frozen"}[i], state)
					}
					well[[2]*node{n, back}] = state == health.OK
				}
			}
		}
	}
}
