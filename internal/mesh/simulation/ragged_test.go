package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/test/lengthy"
)

// One node in six rejoins the other side late, and so first gets a part of the backlog from its own.
func TestANodeThatHasHadAPartOfABacklogGoesOnAtOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const missing, late = 300_000, 2500 * time.Millisecond
	w := afterTenMinutes(t, setup{nodes: 12}, missing)
	w.rate = 0
	w.split(func(from, to int) bool { return w.sideOf(from) != w.sideOf(to) && (from%6 == 5 || to%6 == 5) })
	w.run(late)
	w.heal()
	held, gainedAt, longest := make([]int, w.nodes), make([]time.Duration, w.nodes), time.Duration(0)
	w.within(time.Minute, "a third of the backlog everywhere", func() error {
		done := true
		for rank, n := range w.all {
			if len(n.store.log) > held[rank]+missing/100 {
				held[rank], gainedAt[rank] = len(n.store.log), w.now
			}
			if held[rank] < missing*4/3 {
				longest, done = max(longest, w.now-gainedAt[rank]), false
			}
		}
		return unless(done)
	})
	atMost(t, "the longest time in which a node gained nothing", longest, time.Second)
}

// The gate gives a node that has been out of service for 9 s its whole share of the cores, and one that is in service a quarter.
func TestAHealGivesWayOnlyToALabThatPublishes(t *testing.T) {
	t.Parallel()
	for rate, givesWay := range map[int]bool{0: false, 20: false, 200: true} {
		w := afterTenMinutes(t, setup{nodes: 8}, 10_000)
		w.rate = rate
		w.heal()
		halfway := map[*node]bool{}
		w.within(time.Minute, "half of the backlog everywhere", func() error {
			for _, n := range w.all {
				if halfway[n] || n.store.ingested < 5000 {
					continue
				}
				halfway[n] = true
				if gaveWay := n.outOfService < 9*time.Second; gaveWay != givesWay {
					t.Errorf("at %d claims a second, rank %d tells the gate %v", rate, n.rank, n.outOfService)
				}
			}
			return unless(len(halfway) == w.nodes)
		})
	}
}
