package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAnOverloadedLabRefusesWhatItCannotTake(t *testing.T) {
	for _, c := range []struct{ nodes, capacity int }{{2, 100}, {5, 100}, {30, 500}} {
		t.Run(fmt.Sprint(c.nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: c.nodes})
			w.run(10 * time.Second)
			for _, n := range w.all {
				n.perBlock = time.Second / time.Duration(c.capacity)
			}
			w.rate = c.capacity / 2
			w.run(10 * time.Second)
			atMost(t, "publishes refused at half the capacity", w.refused, 0)
			w.rate = 2 * c.capacity
			w.run(15 * time.Second)
			claims, changes, sent := len(w.claims), w.linkChanges(), w.countTraffic()
			spread, _ := w.measure(25 * time.Second)
			taken := float64(len(w.claims)-claims) / 30 / float64(c.capacity)
			t.Logf("%.2f of the capacity was taken", taken)
			atMost(t, "capacity unused", 1-taken, 0.2)
			atMost(t, "p99 to spread", spread, 2*time.Second)
			atMost(t, "link changes", w.linkChanges()-changes, 0)
			for _, s := range sent {
				atMost(t, "comparisons", s.comparisons, 4)
			}
			w.noLapses()
		})
	}
}

func TestOneSlowNodeIsNotTheLabsLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 7, rate: 100})
	w.run(10 * time.Second)
	slow := w.all[6]
	slow.perBlock, slow.lies = 20*time.Millisecond, true // and so it publishes nothing
	w.run(20 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestAPauseIsNotLag(t *testing.T) {
	t.Parallel()
	for rank := range 2 {
		w := running(t, setup{nodes: 2, rate: 500})
		w.all[rank].pause()
		w.run(3 * time.Second)
		w.all[rank].resume()
		w.run(3 * time.Second)
		atMost(t, "publishes refused", w.refused, 0)
	}
}

// These are long enough to look like an overload, and too short for a link to count as stalled.
func TestABriefPauseIsNotLag(t *testing.T) {
	t.Parallel()
	for _, paused := range [][]int{{0}, {1}, {0, 1, 2}} {
		w := running(t, setup{nodes: 3, rate: 200})
		for pause := 300 * time.Millisecond; pause <= time.Second; pause += 20 * time.Millisecond {
			w.run(6*time.Second + w.upTo(time.Second))
			for _, rank := range paused {
				w.all[rank].pause()
			}
			w.run(pause)
			for _, rank := range paused {
				w.all[rank].resume()
			}
		}
		w.run(time.Second)
		atMost(t, fmt.Sprint("publishes refused after pauses of ", paused), w.refused, 0)
	}
}

func TestALinkThatWasCutIsNotLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 500})
	w.all[1].perBlock = 100 * time.Microsecond
	w.run(10 * time.Second)
	w.split(w.isolate(w.all[:1]))
	w.run(2 * time.Second)
	w.heal()
	w.run(3 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestDistanceIsNotLag(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{nodes: 30, rate: 100})
	w.delay = func(int, int) time.Duration { return 150 * time.Millisecond }
	w.startAll(time.Second)
	w.within(60*time.Second, "one tree", w.oneTree)
	w.run(30 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
	w.within(0, "one tree", w.oneTree)
}

func TestClocksThatDriftAreNotLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 1})
	for range 3600 {
		w.all[1].zero += 300 * time.Microsecond
		w.run(time.Second)
	}
	atMost(t, "publishes refused", w.refused, 0)
}

func TestAnOverloadEndsWithASplit(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.all[0].perBlock, w.all[1].perBlock, w.rate = 10*time.Millisecond, 10*time.Millisecond, 400
	w.within(10*time.Second, "overloaded", func() error { return unless(w.all[1].status().Refuse > 0.7) })
	w.split(w.isolate(w.all[:1]))
	w.run(4 * time.Second)
	atMost(t, "the share refused", w.all[1].status().Refuse, 0.2)
}

func TestALongOverloadIsHeldAtAShortLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 15})
	for _, n := range w.all {
		n.perBlock = 5 * time.Millisecond
	}
	w.rate = 800
	w.run(30 * time.Second)
	spread, _ := w.measure(20 * time.Second)
	atMost(t, "p99 to spread", spread, 900*time.Millisecond)
}

func TestTheBacklogOfAPauseIsNotLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 500})
	w.all[1].perBlock = 100 * time.Microsecond
	w.all[1].pause()
	w.run(3 * time.Second)
	w.all[1].resume()
	w.run(3 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

func TestAMarkThatIsStillQueuedIsLag(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2, rate: 100})
	w.all[1].tamper = func(message wire.Message) wire.Message {
		if m, ok := message.(*wire.Stream); ok {
			m.Mark = nil
		}
		return message
	}
	w.within(1500*time.Millisecond, "overloaded", func() error { return unless(w.all[0].status().Refuse > 0) })
}

// A node that falls far behind pulls what it lacks as a backlog, and so do its neighbours after it.
func TestABacklogInAnOverloadIsNoHeal(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 15})
	w.slowTo(time.Second, 200)
	w.rate = 400
	w.run(20 * time.Second)
	n := w.all[14]
	w.split(w.isolate([]*node{n}))
	w.run(6 * time.Second)
	w.heal()
	claims := len(w.claims)
	w.run(20 * time.Second)
	atMost(t, "claims taken in a second", (len(w.claims)-claims)/20, 210)
}
