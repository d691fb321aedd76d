package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// One store keeps its collector, which remembers counts, and its twin has a new one for each cut.
func TestACollectorThatRemembersDropsWhatANewOneDoes(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2])
		if seed%3 > 0 {
			w = w.withLinks()
		}
		s, twin, kept := w.open(disktest.New()), w.open(disktest.New()), new(any)
		sweep := sweepTo(0, 2)
		var gone []*made
		for round := range 16 {
			if seed%4 >= 2 && round%4 == 3 {
				sweep.Far = sweep.Horizon
			}
			if round == 10 {
				sweep.Policy.KeepCount = pick[uint32](w.rng, 1, 2, 3)
			}
			claims := append(w.bringBack(gone), w.episode(20)...)
			sweep.Horizon = w.now()
			ingest(t, s, claims...)
			ingest(t, twin, claims...)
			if round%2 == 1 {
				w.withdraw()
				s.SignersChanged()
				twin.SignersChanged()
			}
			remembering := sweep
			remembering.Collector = kept
			must(t, DropOnly(t.Context(), s, remembering))
			must(t, DropOnly(t.Context(), twin, sweep))
			w.equal(fmt.Sprint("what cut ", round, " leaves"), left(t, s, sweep), left(t, twin, sweep))
			held := w.heldBy(s)
			for _, m := range w.claims {
				if !held[m] {
					gone = append(gone, m)
				}
			}
			w.keepOnly(held)
		}
		w.equal("some went", len(gone) > 0, true)
	})
}

func TestASurveyNamesEveryFindingInWhichOtherClaimsStand(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2])
		s, unchanged := w.open(disktest.New()), 0
		var mark query.SurveyMark
		var were map[uint64][]bool
		for round := range 30 {
			ingest(t, s, w.episode(pick(w.rng, 2, 20))...)
			if round%3 == 2 {
				w.withdraw()
				s.SignersChanged()
			}
			must(t, s.Read(func(p tally.Pinned) error {
				survey := query.New(s).Survey(p)
				known, err := survey.EachChanged(t.Context(), mark, func(finding uint64) { delete(were, finding) })
				w.equal("whether it can tell", known, round > 0)
				are := standingIn(t, survey)
				for finding := range were {
					w.equal(fmt.Sprint("which claims stand in finding ", finding), are[finding], were[finding])
				}
				mark, were, unchanged = survey.Mark(), are, unchanged+len(were)
				return err
			}))
		}
		w.equal("some were not named", unchanged > 0, true)
	})
}

func standingIn(t *testing.T, s *query.Survey) map[uint64][]bool {
	standing := map[uint64][]bool{}
	must(t, s.EachRow(0, s.Claims(), func(r *tally.Row) bool {
		if r.Starts() {
			must(t, s.Evaluate(r.Finding, func(e *counting.Evaluation, facts counting.Facts) {
				for i := 0; i < e.Len() && !facts.Alone; i++ {
					standing[r.Finding] = append(standing[r.Finding], e.Status(i) == counting.Stands)
				}
			}))
		}
		return true
	}))
	return standing
}

// The conclusions' own finding gains no claim, so only the change beneath it can tell that it has lost its count.
func TestARememberedCountFallsWithARoot(t *testing.T) {
	for name, withdraw := range map[string]func(*world, *Store, *made){
		"retracted": func(w *world, s *Store, root *made) { ingest(w.t, s, w.retract(1, root)) },
		"voided":    func(w *world, s *Store, root *made) { w.voidOnly(root); s.SignersChanged() },
	} {
		w, kept := newWorld(t, 1, 4), new(any)
		s, first, second := w.open(disktest.New()), w.observe(0, "a"), w.observe(1, "b")
		standing, falling := w.derive(0, "concluded", first), w.derive(1, "concluded", second)
		ingest(t, s, first, second, standing, falling)
		cut := func() {
			sweep := sweepTo(w.now(), 2)
			sweep.Collector = kept
			collect(t, s, sweep)
		}
		cut()
		w.holds(s, "while two conclusions stand", true, standing)
		withdraw(w, s, second)
		cut()
		w.holds(s, "once a root is "+name, false, standing)
	}
}

func TestARememberedCountFallsWhenTheFarHorizonTakesAWitness(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, first, second := w.open(disktest.New()), w.observe(0, "a"), w.observe(1, "a")
	sweep := sweepTo(w.now(), 2)
	sweep.Far, sweep.Collector = sweep.Horizon, new(any)
	ingest(t, s, first, second, w.derive(2, "b", second))
	w.equal("the cut that takes a witness", collect(t, s, sweep), outcome{Dropped: 1, Kept: 1})
	ingest(t, s, w.relay(2, second))
	sweep.Horizon = w.now()
	w.equal("the next", collect(t, s, sweep), outcome{Dropped: 3})
}

// A node that was refilled has not thinned the link, and must keep the same claims for it.
func TestALinksWitnessesAreTheSameOnceItIsThinned(t *testing.T) {
	w := newWorld(t, 1, 4)
	link := func(by int, run string) *made {
		return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "a", SameAs: "b", Run: run})
	}
	s, first, second := w.open(disktest.New()), link(0, "one"), link(1, "two")
	ingest(t, s, first, second, w.relay(2, first))
	sweep := sweepTo(w.now(), 0)
	ingest(t, s, w.observe(2, "a"))
	w.equal("the cut that takes the relay", collect(t, s, sweep), outcome{Dropped: 1, Kept: 2})
	must(t, s.Read(func(p tally.Pinned) error {
		seqs, err := query.New(s).Survey(p).LinkWitnesses(0)
		w.equal("the witnesses", slices.Sorted(slices.Values(seqs)), []uint64{0, 1})
		return err
	}))
}
