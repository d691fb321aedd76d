package expiry

import (
	"flag"
	"testing"
)

var seeds = flag.Uint64("seeds", 40, "how many labs the model runs")

func runLab(seed uint64, without string) *lab {
	l := newLab(seed, without)
	l.run(150)
	l.settle()
	return l
}

func TestTheModelKeepsItsPromises(t *testing.T) {
	t.Parallel()
	var published, dropped, kept, below, above, outlived int
	for seed := range *seeds {
		l := runLab(seed, "")
		k, b, a := l.astray()
		if l.failure != nil {
			t.Errorf("seed %d: %v", seed, l.failure)
		}
		outlived += l.outlived
		published, dropped, kept, below, above = published+len(l.blocks), dropped+l.dropped, kept+k, below+b, above+a
	}
	if outlived == 0 {
		t.Error("no node was away for longer than the lab keeps anything")
	}
	if dropped < published {
		t.Errorf("five nodes dropped only %d of %d claims", dropped, published)
	}
	t.Logf("%d claims, %d drops; of %d kept findings, %d count less than if nothing had expired, and %d more", published, dropped, kept, below, above)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range []string{
		medianClock, floorOnPulls, floorFirst, floorFalls, takeWhatOthers, fetchAncestors, followArrivals, holdOwn, silentWhileHeld, onlyWhileReady,
		pinsForgotten,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			failed := 0
			for seed := range *seeds {
				if l := runLab(seed, rule); l.failure != nil {
					if failed++; failed == 1 {
						t.Logf("seed %d: %v", seed, l.failure)
					}
					if !testing.Verbose() {
						return
					}
				}
			}
			if t.Logf("fails in %d of %d labs", failed, *seeds); failed == 0 {
				t.Error("no lab needs it")
			}
		})
	}
}
