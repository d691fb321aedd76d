package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// work is what a lab has done beside passing live claims on.
type work struct{ comparisons, dials, fetched, reports int }

// workIn runs for a while, and returns the work of that time.
func (w *world) workIn(d time.Duration) (done work) {
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			switch m := message.(type) {
			case *wire.Compare:
				if m.First {
					done.comparisons++
				}
			case *wire.Hello:
				if m.Purpose == wire.Repair {
					done.dials++
				}
			case *wire.Fetch:
				done.fetched += len(m.Prefixes)
			case *wire.Stream:
				if m.Heartbeat != nil && m.Heartbeat.Health != nil {
					done.reports += len(m.Heartbeat.Health.Reports)
				}
			}
			return message
		}
	}
	w.run(d)
	each(w.all, func(n *node) { n.tamper = nil })
	return done
}

// keepIngesting gives random nodes so many claims a second. Nobody waits for those, so no window slows them, and none calls for a handover.
func (w *world) keepIngesting(rate int, until time.Duration) {
	if w.now >= until {
		return
	}
	n := w.all[w.rand.IntN(w.nodes)]
	var parents []int32
	if held := n.store.log; len(held) > 0 {
		parents = []int32{held[len(held)-1]}
	}
	if n.awake() {
		n.ingest(w.newClaim(n, parents))
	}
	w.after(time.Second/time.Duration(rate), func() { w.keepIngesting(rate, until) })
}

func TestALabThatIsSlowedDownDoesNoMoreWork(t *testing.T) {
	t.Parallel()
	t.Run("links", func(t *testing.T) { doesNoMoreWork(t, 0, 250*time.Millisecond) })
	t.Run("links and jobs", func(t *testing.T) { doesNoMoreWork(t, 200*time.Millisecond, 200*time.Millisecond) })
}

// doesNoMoreWork delays each job by up to so long, and each packet by so long. Nothing is lost, but watermarks lapse.
func doesNoMoreWork(t *testing.T, job, link time.Duration) {
	t.Parallel()
	w := running(t, setup{nodes: 40})
	w.keepIngesting(300, w.now+time.Minute)
	usual := w.workIn(30 * time.Second)
	delay := w.delay
	w.delay = func(from, to int) time.Duration { return delay(from, to) + link }
	each(w.all, func(n *node) { n.slowness = job })
	slowed := w.workIn(30 * time.Second)
	if !slices.ContainsFunc(w.all, func(n *node) bool { return n.lapses > 0 }) {
		t.Error("the lab has not been slowed enough to refuse a read")
	}
	atMost(t, "comparisons", slowed.comparisons, usual.comparisons)
	atMost(t, "dials for them", slowed.dials, usual.dials)
	atMost(t, "claims fetched, of the 9,000 that each node stores", slowed.fetched/w.nodes, 90)
	w.delay = delay
	each(w.all, func(n *node) { n.slowness = 0 })
	w.converge(5 * time.Second)
}

// Each node has about four neighbours to compare with.
func TestNodesThatAllCatchUpAtOnceMakeFewComparisons(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 60, rate: 300})
	for i, n := range w.sample(w.nodes) {
		at := time.Duration(i) * 50 * time.Millisecond
		w.after(at, n.kill)
		w.after(at+2*time.Second, func() {
			n.slowness = 200 * time.Millisecond
			n.start()
		})
	}
	w.run(5 * time.Second)
	sent, total := w.countTraffic(), 0
	w.within(time.Minute, "ready", w.allReady)
	for _, s := range sent {
		total += s.comparisons
	}
	atMost(t, "comparisons for each node", float64(total)/float64(w.nodes), 15)
}

func TestABacklogRestsWhenTheGateSaysSo(t *testing.T) {
	t.Parallel()
	const claims = 6000
	w := running(t, setup{nodes: 3})
	w.fill(w.all[1], claims)
	w.run(3 * time.Second)
	n := w.all[2]
	n.wipe()
	n.bulkRest = time.Second
	n.start()
	w.within(time.Second, "pulling", n.has(1))
	held := len(n.store.log)
	atMost(t, "claims stored before the first rest", held, claims/2)
	w.run(800 * time.Millisecond)
	atMost(t, "claims stored during the rest", len(n.store.log)-held, 0)
	w.converge(time.Minute)
}

// Its 2,400 claims are no backlog, though it is not ready.
func TestANodeThatHasMissedLittleCostsItsNeighboursNoPull(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20, rate: 300})
	n := w.all[19]
	n.kill()
	w.run(8 * time.Second)
	head := n.store.Head()
	n.start()
	w.within(time.Second, "ready", w.allReady)
	w.run(2 * time.Second)
	for _, run := range n.store.Runs(nil, head) {
		if run.Source&spread.Backlog != 0 {
			t.Errorf("%d claims have left a gap on its links", run.To-run.From)
		}
	}
}

// Any peer is some hundred claims ahead, for as long as those take to come.
func TestNodesThatReturnToABusyLabLeaveNoGapOnTheOthersLinks(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20})
	delay := w.delay
	w.delay = func(from, to int) time.Duration { return delay(from, to) + 60*time.Millisecond }
	w.keepIngesting(1000, w.now+25*time.Second)
	var away, others []*node
	for _, n := range w.all {
		if n.rank%5 < 2 {
			away = append(away, n)
		} else {
			others = append(others, n)
		}
	}
	each(away, (*node).kill)
	w.run(10 * time.Second)
	each(away, (*node).start)
	w.run(15 * time.Second)
	gaps := 0
	for _, n := range others {
		for _, run := range n.store.Runs(nil, 0) {
			if run.Source&spread.Backlog != 0 {
				gaps++
			}
		}
	}
	atMost(t, "gaps", gaps, 0)
	w.converge(5 * time.Second)
}

func TestAnOutageMakesNoNodeSendAReport(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	w.run(5 * time.Second)
	each(w.all[12:], (*node).kill)
	w.run(2 * time.Second)
	atMost(t, "reports", w.workIn(15*time.Second).reports, 0)
	if len(w.all[5].status().Warnings.List()) == 0 {
		t.Error("the node does not warn of the outage")
	}
}
