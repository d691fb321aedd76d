package simulation

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
)

// A node that has just become ready would otherwise date its first claims by its own clock, however wrong.
func TestANodeHasHeardTheClocksOfAllThatItCovers(t *testing.T) {
	for _, spread := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, nodes := range []int{3, 5, 14} {
			t.Run(fmt.Sprint(nodes, " nodes that start within ", spread), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, setup{nodes: nodes})
				w.startAll(spread)
				for range 3000 {
					w.run(time.Millisecond)
					for _, n := range w.awake() {
						if s := n.status(); s.Time.Hosts < s.Connected {
							t.Fatalf("at %v, rank %d covers %d hosts, and has heard %d clocks", w.now, n.rank, s.Connected, s.Time.Hosts)
						}
					}
				}
			})
		}
	}
}

// Each hop's delay is within the tolerance, but their sum is not. It must not add up through a wrong clock either.
func TestDelaysThatAddUpOverHopsAreNoWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{0, year} {
		t.Run(fmt.Sprint("uplinks ahead by ", skew), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 30})
			leaf := w.all[len(w.all)-1]
			hops := w.hopsTo(leaf)
			for _, n := range w.all {
				if hops[n] == 1 {
					n.skew = skew
				}
			}
			w.run(5 * time.Second)
			w.delay = func(from, to int) time.Duration {
				if hops[w.all[from]] > hops[w.all[to]] {
					return 2800 * time.Millisecond
				}
				return time.Millisecond
			}
			for range 125 {
				w.run(200 * time.Millisecond)
				if ahead := leaf.dates(); ahead != 0 {
					t.Fatalf("at %v, a node with a right clock dates claims %v ahead", w.now, ahead)
				}
			}
		})
	}
}

// No two clocks are quite the same, so a reading is seldom just what the reader's own clock and its trip explain.
func TestDelaysDoNotAddUpWhereClocksDifferALittle(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	leaf := w.all[len(w.all)-1]
	hops := w.hopsTo(leaf)
	for _, n := range w.all {
		n.skew = -time.Duration(hops[n]) * 400 * time.Millisecond
	}
	w.run(5 * time.Second)
	w.delay = func(from, to int) time.Duration {
		if hops[w.all[from]] > hops[w.all[to]] {
			return 2800 * time.Millisecond
		}
		return time.Millisecond
	}
	for range 125 {
		w.run(200 * time.Millisecond)
		if ahead, warning := leaf.dates(), leaf.status().Warnings[health.Clock]; ahead != 0 || warning != "" {
			t.Fatalf("at %v, a node with a right clock dates claims %v ahead, and warns: %s", w.now, ahead, warning)
		}
	}
}

// A starved node makes its own Hello long after the peer's, which has waited in the socket.
func TestAGreetingThatHasWaitedIsNoWrongClock(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	starved := w.all[4]
	starved.kill()
	starved.stall = 6 * time.Second
	w.firewalled = func(_, to int) bool { return to == starved.rank }
	w.delay = func(_, to int) time.Duration {
		if to == starved.rank {
			return starved.stall + time.Millisecond
		}
		return time.Millisecond
	}
	starved.start()
	for range 200 {
		w.run(200 * time.Millisecond)
		if ahead := starved.dates(); ahead != 0 {
			t.Fatalf("at %v, a node with a right clock dates claims %v ahead", w.now, ahead)
		}
	}
}

// hopsTo returns each node's distance from one, along the links of both trees.
func (w *world) hopsTo(end *node) map[*node]int {
	neighbours := map[*node][]*node{}
	for _, n := range w.all {
		for _, name := range n.status().Uplinks {
			if above := w.byName[name]; above != nil {
				neighbours[n], neighbours[above] = append(neighbours[n], above), append(neighbours[above], n)
			}
		}
	}
	hops := map[*node]int{end: 0}
	for queue := []*node{end}; len(queue) > 0; queue = queue[1:] {
		for _, n := range neighbours[queue[0]] {
			if _, seen := hops[n]; !seen {
				hops[n], queue = hops[queue[0]]+1, append(queue, n)
			}
		}
	}
	return hops
}

func TestASplitLeavesWrongClocksOutvoted(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	w.all[3].skew, w.all[4].skew = time.Hour, time.Hour
	w.run(10 * time.Second)
	w.split(w.isolate(w.all[2:]))
	w.run(time.Minute)
	atMost(t, "the error of a right clock's dates", w.all[2].dates().Abs(), 0)
}

func TestANodeThatSaysItHasHeardTheLabDatesByIt(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3})
	fast := w.all[2]
	fast.kill()
	fast.skew = time.Hour
	fast.start()
	for end := w.now + 10*time.Second; !fast.status().Time.Heard(); w.run(time.Millisecond) {
		atMost(t, "the time", w.now, end)
	}
	atMost(t, "the error of its first date", fast.dates().Abs(), 5*time.Second)
}

func TestDeadMachinesWrongClocksMoveNobodysTime(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	w.all[3].skew, w.all[4].skew = time.Hour, time.Hour
	w.run(10 * time.Second)
	each(w.all[3:], (*node).kill)
	w.run(15 * time.Second)
	w.all[2].skew = time.Hour
	w.run(10 * time.Second)
	w.all[1].kill()
	w.run(15 * time.Second)
	w.all[1].start()
	w.run(10 * time.Second)
	atMost(t, "the error of a right clock's dates", w.all[0].dates().Abs(), 0)
}
