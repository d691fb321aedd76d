package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

// largeLab is large and busy enough for the root's children to take turns, and for keepers to gather.
func largeLab(t *testing.T) *world { return largeLabWith(t, nil) }

func largeLabWith(t *testing.T, crowded func(rank int) bool) *world {
	w := running(t, setup{nodes: 52, hosts: 52, crowded: crowded})
	w.run(3 * time.Second)
	w.rate, w.citesHeld = 500, true
	w.run(2 * time.Second)
	return w
}

func TestALargeLabTakesTurnsAndNobodyAsks(t *testing.T) {
	t.Parallel()
	checkTurns(t, largeLabWith(t, everyRank), 190*time.Millisecond, 170)
	checkTurns(t, largeLab(t), 70*time.Millisecond, 510)
}

func checkTurns(t *testing.T, w *world, within time.Duration, aboutWaves int) {
	last, closest, waves, wants := time.Duration(0), time.Hour, 0, 0
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if _, is := message.(*wire.Want); is {
				wants++
			} else if _, is := message.(*wire.Stream); is && n.rank == 0 && blocksIn(message) > 0 {
				last, closest, waves = w.now, min(closest, w.now-last), waves+1
			}
			return message
		}
	}
	spread, _ := w.measureBeside(2 * time.Second)
	atMost(t, "p99 to spread", spread, within)
	atMost(t, "requests for claims", wants, 0)
	if closest < 5*time.Millisecond || waves < aboutWaves-20 || waves > aboutWaves+20 {
		t.Errorf("%d waves left for ten children in 3 s, and two within %v", waves, closest)
	}
}

func TestASlowNodeOfALargeLabSlowsOnlyItself(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range troubles {
		for place, rank := range map[string]int{"first root": 0, "second root's uplink": 1, "node with the next turn": 2} {
			t.Run(name+" at the "+place, func(t *testing.T) {
				t.Parallel()
				w := largeLab(t)
				n := w.all[rank]
				trouble(n)
				spread, confirmed := w.measureBeside(3*time.Second, n)
				atMost(t, "p99 to spread", spread, 300*time.Millisecond)
				atMost(t, "p99 to a 201", confirmed, 100*time.Millisecond)
				atMost(t, "publishes refused", w.refusedBeside(n), 0)
				w.noLapses(n)
			})
		}
	}
}

// A claim that waits for its parent at its publisher may reach only the second root, which then sends its block.
func TestAFewBlocksInTheSecondTreeHoldUpNoWave(t *testing.T) {
	t.Parallel()
	w := largeLab(t)
	w.rate, w.citesHeld = 400, false
	wants, blocks := 0, 0
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if _, is := message.(*wire.Want); is {
				wants++
			} else if stream, is := message.(*wire.Stream); is && n.rank == w.nodes-1 && len(stream.Before) > 0 {
				blocks += blocksIn(message)
			}
			return message
		}
	}
	w.run(5 * time.Second)
	t.Logf("the second root sent %d blocks", blocks)
	atMost(t, "requests for claims", wants, w.nodes)
}
