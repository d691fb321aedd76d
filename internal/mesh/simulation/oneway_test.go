package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

// onlyDials lets each node of a chain dial the next and no other, as firewalls may. A link then works both ways.
func (w *world) onlyDials(chain ...*node) {
	w.firewalled = func(from, to int) bool {
		at := slices.Index(chain, w.all[from])
		return at < 0 || at == len(chain)-1 || chain[at+1].rank != to
	}
}

// backlogAlong gives a node a backlog while it is cut off, and then joins it to a chain. All other nodes are dead.
func (w *world) backlogAlong(chain []*node, holder *node) {
	for _, n := range w.all {
		n.kill()
	}
	w.onlyDials(chain...)
	w.split(w.isolate([]*node{holder}))
	each(chain, (*node).start)
	w.run(20 * time.Second)
	w.batch(holder, 200)
	w.run(10 * time.Second)
	w.heal()
}

func TestABacklogCrossesLinksThatOnlyOneEndCanOpen(t *testing.T) {
	t.Parallel()
	for _, ranks := range [][]int{{2, 1, 0}, {0, 1, 2}, {6, 5, 4, 3, 2, 1, 0}, {0, 1, 2, 3, 4, 5, 6}, {3, 6, 0, 4, 1, 5, 2}} {
		for _, holder := range []int{ranks[0], ranks[len(ranks)-1]} {
			t.Run(fmt.Sprint(ranks, " from ", holder), func(t *testing.T) {
				t.Parallel()
				w := running(t, setup{nodes: 7})
				var chain []*node
				for _, rank := range ranks {
					chain = append(chain, w.all[rank])
				}
				w.backlogAlong(chain, w.all[holder])
				w.within(60*time.Second, "agreed", w.agreeOn(len(w.claims)))
			})
		}
	}
}

// dialsNobody restarts a node behind a firewall that lets connections in, and none out.
func (w *world) dialsNobody(n *node, stop func()) {
	w.firewalled = func(from, _ int) bool { return from == n.rank }
	stop()
	n.start()
	w.within(30*time.Second, "ready", w.allReady)
}

func TestANodeThatCannotDialGetsSecondCopiesAndDrains(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]int{{3, 0}, {3, 2}, {30, 0}, {30, 1}, {30, 29}} {
		t.Run(fmt.Sprint("rank ", c[1], " of ", c[0]), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: c[0]})
			n := w.all[c[1]]
			w.dialsNobody(n, n.kill)
			w.run(10 * time.Second)
			for range 3 {
				ids, stored := []claim.ID{w.claims[w.batch(n, 1)[0]].id}, false
				n.input(func(now time.Duration) { n.machine.Confirm(now, ids, nil, func() { stored = true }) })
				w.within(2*time.Second, "stored", func() error { return unless(stored) })
				w.run(40 * time.Second)
			}
			w.drain(n, 20*time.Second)
		})
	}
}

func TestANodeThatCannotDialGetsItsPendingClaimsBack(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	n := w.all[3]
	claims := w.orphans(n, 100)
	w.dialsNobody(n, n.wipe)
	w.within(40*time.Second, "given back", func() error {
		return unless(!slices.ContainsFunc(claims, func(c int32) bool { return !n.store.waits(c) }))
	})
}
