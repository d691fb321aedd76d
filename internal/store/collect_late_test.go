package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// One store makes cuts, and its twin keeps everything. Resolves list any of the sightings, dropped or not, and some are retracted.
func TestAFindingThatStaysIsAsOpenAsIfNothingHadExpired(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 4)
		cut, whole := w.open(disktest.New()), w.open(disktest.New())
		publish := func(m *made) *made {
			ingest(t, cut, m)
			ingest(t, whole, m)
			return m
		}
		first := publish(w.report(1, "", 0))
		sightings, resolves := []*made{first}, []*made(nil)
		for range 40 {
			for range 3 {
				sightings = append(sightings, publish(w.report(1, "", 0)))
			}
			sweep := sweepTo(w.now(), 2)
			publish(w.relay(2, first))
			collect(t, cut, sweep)
			listed := []*made{first}
			for _, m := range sightings[1:] {
				if w.rng.IntN(len(sightings)) > 0 {
					listed = append(listed, m)
				}
			}
			resolves = append(resolves, publish(w.resolveListing(3, listed...)))
			if w.rng.IntN(2) == 0 {
				publish(w.retract(3, pick(w.rng, resolves...)))
			}
			got, _, err := cut.Finding(first.Finding())
			must(t, err)
			want, _, err := whole.Finding(first.Finding())
			must(t, err)
			w.equal("the open count", got.OpenCount, want.OpenCount)
		}
		w.equal("some relays went", cut.Stats().Claims < whole.Stats().Claims, true)
	})
}

func TestOnlyACutBelowLevel6ThinsSightings(t *testing.T) {
	for level, stays := range map[uint64]bool{5: false, 6: true} {
		w := newWorld(t, 1, 4)
		s := w.open(disktest.New())
		first, middle, last := w.report(1, "", 0), w.report(1, "", 0), w.report(1, "", 0)
		relay := w.relay(2, middle)
		sweep := sweepTo(w.now(), 2)
		sweep.Level = level
		w.relay(2, first)
		ingest(t, s, w.claims...)
		collect(t, s, sweep)
		w.holds(s, "the ends", true, first, last)
		w.holds(s, fmt.Sprint("the one between, at level ", level), stays, middle)
		w.holds(s, "an old relay", false, relay)
	}
}

// A cut may have to count a hot finding, but it holds only its fold.
func TestACutDoesNotLoadAllOfALargeFinding(t *testing.T) {
	const runs = 6000
	for _, how := range []string{"joined", "resolved"} {
		w := newWorld(t, 1, 4).withLinks()
		w.largeAfter = 64
		s := openPlain(t, w.options(disktest.New()))
		old := w.saw(0, "x", "")
		w.saw(0, "x", "")
		w.saw(0, "x", "")
		if how == "joined" {
			w.saw(0, "y", "")
			w.link(1, "x", "y")
		} else {
			w.make(w.enrolments[2], claim.Claim{Kind: claim.Resolve}, old)
		}
		sweep := sweepTo(w.now(), 2)
		for i := range runs {
			w.saw(0, "x", fmt.Sprint("job ", i))
		}
		ingest(t, s, w.claims...)
		before, marked := liveHeap(), 0
		sweep.Collector, sweep.Meanwhile = new(any), func() { marked = liveHeap() }
		must(t, DropOnly(t.Context(), s, sweep))
		if marked > before+100*runs {
			t.Errorf("the marking of a %s finding holds %d bytes for each run", how, (marked-before)/runs)
		}
	}
}
