package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/pace"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func everyRank(int) bool { return true }

func (n *node) cores() pace.Cores {
	switch {
	case n.w.pinned != nil:
		return pace.Cores{Count: 1, Which: fmt.Sprint(n.w.pinned(n.rank))}
	case n.w.crowded != nil && n.w.crowded(n.rank):
		return pace.Cores{Count: 0.01, Which: fmt.Sprint(n.rank)}
	}
	return pace.Cores{Count: math.Inf(1)}
}

func TestNodesThatArePinnedApartAreNotCrowded(t *testing.T) {
	t.Parallel()
	for wave, cores := range map[time.Duration]int{pace.ShortWave: 21, pace.LongWave: 1} {
		t.Run(fmt.Sprint(cores, " cores"), func(t *testing.T) {
			w := running(t, setup{nodes: 21, hosts: 1, pinned: func(rank int) int { return rank % cores }})
			w.rate, w.citesHeld = 1600, true
			w.run(2 * time.Second)
			w.spreadsIn(wave)
		})
	}
}

func (w *world) spreadsIn(wave time.Duration, dead ...*node) {
	w.t.Helper()
	spread, _ := w.measureBeside(time.Second, dead...)
	if spread < wave*9/10 || spread > wave+20*time.Millisecond {
		w.t.Errorf("the p99 to spread is %v, where waves should last %v", spread, wave)
	}
}

func TestTheMedianMachineSetsThePace(t *testing.T) {
	t.Parallel()
	for wave, crowded := range map[time.Duration]func(int) bool{
		pace.ShortWave: func(rank int) bool { return rank < 5 || rank > 15 }, // both roots, and just under half of all
		pace.LongWave:  func(rank int) bool { return rank >= 5 && rank <= 15 },
	} {
		t.Run(fmt.Sprint(wave), func(t *testing.T) {
			w := running(t, setup{nodes: 21, hosts: 21, crowded: crowded})
			w.rate, w.citesHeld = 1000, true
			w.run(2 * time.Second)
			w.spreadsIn(wave)
		})
	}
}

func TestThePaceOutlivesItsRootAndForgetsTheDead(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 21, hosts: 21, crowded: func(rank int) bool { return rank < 12 }})
	w.rate, w.citesHeld = 1000, true
	for _, step := range []struct {
		dead int
		wave time.Duration
	}{{1, pace.LongWave}, {5, pace.ShortWave}} {
		for _, n := range w.all[:step.dead] {
			if n.machine != nil {
				n.kill()
			}
		}
		w.run(4 * time.Second)
		w.spreadsIn(step.wave, w.all[:step.dead]...)
	}
}

func TestAKeeperGathersBrieflyUnlessTheLabIsCrowded(t *testing.T) {
	t.Parallel()
	_, stored := largeLab(t).measureBeside(time.Second)
	atMost(t, "p99 to a 201", stored, 4500*time.Microsecond)
}

// Asking the second tree for what is only a little late would add to the work that has made it so.
func TestACrowdedLabWaitsLongerForItsFirstTree(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 21, hosts: 21, crowded: everyRank})
	w.rate, w.citesHeld = 1000, true
	w.run(2 * time.Second)
	late, wants := w.all[5], 0
	w.delay = func(from, to int) time.Duration {
		if from == 0 && to == late.rank {
			return 120 * time.Millisecond
		}
		return time.Millisecond
	}
	late.tamper = func(message wire.Message) wire.Message {
		if _, is := message.(*wire.Want); is {
			wants++
		}
		return message
	}
	w.run(2 * time.Second)
	atMost(t, "requests for claims", wants, 0)
}

// The other random faults meet only short waves.
func TestRandomFaultsInACrowdedLab(t *testing.T) {
	t.Parallel()
	for name, crowded := range map[string]func(int) bool{"all": everyRank, "half, so that faults change the pace": func(rank int) bool { return rank%2 == 0 }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 24, hosts: 24, rate: 250, crowded: crowded})
			w.randomFaults(20 * time.Second)
			w.converge(60 * time.Second)
			w.within(60*time.Second, "one tree", w.oneTree)
		})
	}
}
