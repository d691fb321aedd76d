package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAnOverloadedLabRefusesWhatItCannotTake(t *testing.T) {
	t.Parallel()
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
	slow := w.all[3]                                     // a leaf of both trees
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

func TestAnOverloadEndsWithASplit(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	w.all[0].perBlock, w.all[1].perBlock, w.rate = 10*time.Millisecond, 10*time.Millisecond, 400
	w.within(10*time.Second, "overloaded", func() error {
		refused := w.all[1].refused
		w.run(time.Second)
		return unless(w.all[1].refused-refused > 140) // of about 200
	})
	w.split(w.isolate(w.all[:1]))
	w.run(links.MaxSilence + 2*time.Second) // till then, its peer's silence may be overload too
	refused, waited := w.all[1].refused, w.waited
	w.run(time.Second)
	atMost(t, "publishes refused, of about 200", w.all[1].refused-refused, 0)
	atMost(t, "publishes that waited, of about 400", w.waited-waited, 80)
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
	atMost(t, "p99 to spread", spread, 600*time.Millisecond)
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

// The onset counts too.
func TestALabThatIsOfferedTenTimesItsCapacityKeepsUp(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 50} {
		t.Run(fmt.Sprint("in batches of ", size), func(t *testing.T) {
			t.Parallel()
			const capacity = 500
			w := running(t, setup{nodes: 30})
			w.run(5 * time.Second)
			for _, n := range w.all {
				n.perBlock = time.Second / capacity
			}
			w.rate, w.batches = 10*capacity/size, size
			spread, _ := w.measure(20 * time.Second)
			taken := float64(len(w.claims)) / 25 / capacity
			t.Logf("%.2f of the capacity was taken", taken)
			atMost(t, "capacity unused", 1-taken, 0.2)
			atMost(t, "p99 to spread", spread, 2*time.Second)
			w.noLapses()
		})
	}
}

func TestMostNodesBeingSlowIsAnOverload(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	w.run(5 * time.Second)
	for _, n := range w.all[9:] {
		n.perBlock = 5 * time.Millisecond
	}
	w.rate = 600
	w.run(5 * time.Second)
	spread, _ := w.measure(15 * time.Second)
	atMost(t, "p99 to spread", spread, 2*time.Second)
	w.noLapses()
}

// So it is on a crowded machine.
func TestANodeThatStallsInASplitRefusesNothing(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 100})
	n := w.all[3]
	w.split(w.isolate([]*node{n}))
	w.every(time.Second, func() {
		n.pause()
		w.after(900*time.Millisecond, n.resume)
	})
	w.run(20 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}

// So it is when many nodes share too few processors: no news of the overload crosses the trees.
func TestANodeWhoseClaimsDoNotComeBackTakesNoMoreThanItsWindow(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	w.run(5 * time.Second)
	n := w.all[3]
	for _, o := range w.all {
		o.paused = o != n
	}
	for range 1000 {
		n.offer(1, func() {})
	}
	w.run(100 * time.Millisecond)
	atMost(t, "claims taken", len(w.claims), 64)
	each(w.all, (*node).resume)
	w.run(15 * time.Second)
	refused, waited := w.refused, w.waited
	w.rate = 100
	w.run(time.Second)
	atMost(t, "publishes held back once the rest have woken", w.refused-refused+w.waited-waited, 0)
}

func TestACallerThatWaitsForEachAnswerIsOnlySlowed(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	each(w.all, func(n *node) { n.perBlock = 2 * time.Millisecond })
	w.all[3].perBlock = 100 * time.Microsecond
	var next func()
	next = func() { w.after(max(0, w.all[3].busyUntil-w.now), func() { w.all[3].offer(200, next) }) }
	next()
	w.run(15 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
	atMost(t, "capacity unused", 1-float64(len(w.claims))/15/500, 0.3)
	atMost(t, "claims that a peer lacks", len(w.claims)-len(w.all[1].store.log), 1000)
	w.noLapses()
}

// So it is when many nodes share too few processors. The roots fall behind first, and few reports show it.
// The onset is left out: before any sign of it, such a lab takes about as much work as its watermarks last.
func TestALabWhoseQueuesAreInItsSocketsKeepsUp(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 30} {
		t.Run(fmt.Sprint("in batches of ", size), func(t *testing.T) {
			t.Parallel()
			const capacity = 1000
			w := running(t, setup{nodes: 40})
			w.run(5 * time.Second)
			each(w.all, func(n *node) { n.perBlock, n.starved = time.Second/capacity/2, true })
			each(w.roots(), func(n *node) { n.perBlock *= 2 })
			w.rate, w.batches = 3*capacity/size, size
			w.run(7 * time.Second)
			each(w.all, func(n *node) { n.lapses = 0 })
			claims := len(w.claims)
			spread, _ := w.measure(15 * time.Second)
			taken := float64(len(w.claims)-claims) / 20 / capacity
			t.Logf("%.2f of the capacity was taken", taken)
			atMost(t, "capacity unused", 1-taken, 0.2)
			atMost(t, "p99 to spread", spread, 2*time.Second)
			w.noLapses()
		})
	}
}

// A node that is offered a batch now and then would never see a queue of its own.
func TestNoPublishWaitsLongWhileOthersAreRefused(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 10})
	quiet := w.all[5]
	quiet.lies = true // and so the world publishes nothing on it
	w.slowTo(time.Second, 200)
	w.rate = 2000
	w.within(10*time.Second, "overloaded", func() error { return unless(w.refused > 0) })
	w.run(time.Second)
	for _, n := range w.all {
		n.perBlock *= 20
	}
	w.run(time.Second)
	before := quiet.answered
	quiet.offer(1000, func() {})
	w.within(1500*time.Millisecond, "answered", func() error { return unless(quiet.answered > before) })
}

// Watermarks also stand still across a cut, or while a link is compared.
func TestOldWatermarksOnlySlowACallerThatWaits(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	each(w.all, func(n *node) { n.perBlock = 2 * time.Millisecond })
	caller := w.all[1]
	caller.perBlock = 100 * time.Microsecond
	var next func()
	next = func() { w.after(max(time.Millisecond, caller.busyUntil-w.now), func() { caller.offer(1000, next) }) }
	next()
	w.run(5 * time.Second)
	each(w.all, func(n *node) {
		n.tamper = func(message wire.Message) wire.Message {
			if stream, is := message.(*wire.Stream); is && stream.Heartbeat != nil {
				stream.Heartbeat.Ages = nil
			}
			return message
		}
	})
	w.run(20 * time.Second)
	atMost(t, "publishes refused", w.refused, 0)
}
