package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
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
		w.make(w.enrolments[3], claim.Claim{Kind: claim.Derive, Subject: "x", Verdict: "crashes"}, old) // which is borrowed
		sweep := sweepTo(w.now(), 2)
		for i := range runs {
			w.saw(0, "x", fmt.Sprint("job ", i))
		}
		ingest(t, s, w.claims...)
		sweep.Queries = query.New(s)
		sweep.Meanwhile = func() {
			if bytes := sweep.Queries.UnfoldedBytes(); bytes > runs {
				t.Errorf("the marking of a %s finding holds %d bytes for each run", how, bytes/runs)
			}
		}
		w.equal("what goes", collect(t, s, sweep).Dropped, uint64(1))
	}
}

// Only a borrowed derivation cites the lone sighting, and the voided one counts for nothing.
func TestAFindingThatStaysLosesWhatCannotStand(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, lone := w.open(disktest.New()), w.observe(0, "lone")
	summary, voided := w.derive(1, "summary", lone), w.observe(2, "summary")
	sweep := sweepTo(w.now(), 2)
	w.observe(1, "summary")
	w.voidOnly(voided)
	s.SignersChanged()
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the old claims", false, lone, summary, voided)
}

// The resolve is of the flooded finding or of one that is joined with it, and lacks one sighting.
func TestAFloodOfPlainSightingsIsThinnedButStaysOpen(t *testing.T) {
	for _, resolved := range []string{"x", "y"} {
		for _, late := range []bool{false, true} {
			w := newWorld(t, 1, 4).withLinks()
			s, listed := w.open(disktest.New()), []*made{w.observe(0, resolved)}
			for range 129 {
				listed = append(listed, w.observe(0, "x"))
			}
			w.link(1, "x", "y")
			sweep, unseen := sweepTo(w.now(), 2), listed[50]
			ingest(t, s, w.claims...)
			sweep.Meanwhile = func() { ingest(t, s, w.resolveListing(3, slices.Delete(listed, 50, 51)...)) }
			if !late {
				sweep.Meanwhile()
				sweep.Meanwhile = nil
			}
			w.equal("most of it goes", collect(t, s, sweep).Dropped > 120, true)
			w.holds(s, "the one that is open", true, unseen)
		}
	}
}

// keepsTheSameEitherWay wants the same to stay, whether some claims come before the marking or after it, and that to include some others.
func (w *world) keepsTheSameEitherWay(t *testing.T, sweep Sweep, needed []*made, publish func()) {
	old := len(w.claims)
	publish()
	early, late := w.open(disktest.New()), w.open(disktest.New())
	ingest(t, late, w.claims...)
	collect(t, late, sweep)
	ingest(t, early, w.claims[:old]...)
	sweep.Meanwhile = func() { ingest(t, early, w.claims[old:]...) }
	collect(t, early, sweep)
	w.equal("what stays, if the last came after the marking", left(t, early, sweep), left(t, late, sweep))
	w.holds(early, "what is needed", true, needed...)
}

// Two witnesses are copies only of a third member's runs, so they count 2 once it has left.
func (w *world) copiersOf(subject string) (witnesses []*made) {
	w.saw(0, subject, "one")
	w.saw(0, subject, "two")
	w.link(1, "y", "z")
	return []*made{w.saw(2, "y", "one"), w.saw(3, "z", "two")}
}

// star links so many subjects to one.
func (w *world) star(hub string, subjects int) (links []*made) {
	for i := range subjects {
		links = append(links, w.link(1, hub, fmt.Sprint(hub, " ", i)))
	}
	return links
}

func TestALinkThatIsRetractedAfterTheMarkingLosesNoConfirmedBug(t *testing.T) {
	for _, oversized := range []bool{false, true} {
		w := newWorld(t, 1, 4).withLinks()
		witnesses := w.copiersOf("x")
		w.link(1, "between", "y") // which has no finding
		link := w.link(1, "between", "x")
		if oversized {
			w.star("x", counting.MostJoined)
		}
		w.keepsTheSameEitherWay(t, sweepTo(w.now(), 2), witnesses, func() { w.retract(1, link) })
	}
}

func TestAnOversizedGroupKeepsItsLinksWhateverComesAfterTheMarking(t *testing.T) {
	for name, c := range map[string]struct {
		size    int
		publish func(w *world)
	}{
		"a sighting":                          {counting.MostJoined + 1, func(w *world) { w.observe(2, "hub 0") }},
		"a link to a subject that stays":      {counting.MostJoined + 1, func(w *world) { w.observe(2, "new"); w.link(1, "new", "hub 0") }},
		"the links that make it oversized":    {counting.MostJoined - 8, func(w *world) { w.observe(2, "hub 0"); w.star("hub 1", 16) }},
		"a sighting beyond a link that parts": {counting.MostJoined + 1, func(w *world) { w.retract(1, w.link(1, "new", "hub 0")); w.observe(2, "new") }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 4).withLinks()
			links := w.star("hub", c.size)
			w.keepsTheSameEitherWay(t, sweepTo(w.now(), 2), links, func() { c.publish(w) })
		})
	}
}

func TestAKeptVerdictKeepsTheLinksOfAnOversizedGroup(t *testing.T) {
	for level, stay := range map[uint64]bool{5: false, 6: true} {
		w := newWorld(t, 1, 4).withLinks()
		s, links := w.open(disktest.New()), w.star("hub", counting.MostJoined+1)
		w.observe(2, "hub 0")
		sweep := sweepTo(w.now(), 2)
		sweep.Level, sweep.Policy.KeepVerdict = level, "exploitable"
		ingest(t, s, w.claims...)
		collect(t, s, sweep)
		w.holds(s, fmt.Sprint("the other links, at level ", level), stay, links[1:]...)
	}
}

// The second witness only repeats the run beneath an early conclusion, which the finding's latest steps do not show.
func TestALargeFindingIsCountedWithItsConclusions(t *testing.T) {
	w := newWorld(t, 1, 4)
	w.largeAfter = 8
	s, conclusion := w.open(disktest.New()), w.infer(0, w.logs(0, "one", "two", "three")...)
	for range 1 << 16 {
		w.relay(2, conclusion)
	}
	for range 10 {
		w.report(0, "", 0)
	}
	w.report(1, "two", 0)
	ingest(t, s, w.claims...)
	f, _, err := s.Finding(exploitableX)
	w.equal("the count", []any{f.Count, err}, []any{1, nil})
	w.equal("what the cut keeps", collect(t, s, sweepTo(w.now(), 2)).Kept, uint64(0))
}

// Two agents of one node have stated each of those links, so none holds.
func TestAGroupIsNotJudgedAgainForEachLinkThatDoesNotHold(t *testing.T) {
	cost := func(links int) uint64 {
		w := newWorld(t, 1, 8).withLinks()
		w.enrolments[2].Node = w.enrolments[0].Node
		for i := range links {
			w.link(0, "hub", fmt.Sprint("other ", i))
			w.link(2, "hub", fmt.Sprint("other ", i))
		}
		for _, link := range w.star("hub", 100) {
			w.observe(0, link.SameAs)
		}
		w.elapsed += 10_000
		sweep := sweepTo(w.now(), 3)
		w.observe(0, "young")
		s := openPlain(t, w.options(disktest.New()))
		ingest(t, s, w.claims...)
		idle(s) // or its own work would be counted
		return allocated(func() {
			_, err := Holders(s, sweep.Policy, sweep.Horizon+uint64(time.Hour.Microseconds()))
			must(t, err)
		})
	}
	if one, many := cost(1), cost(100); many > 5*one {
		t.Errorf("a marking took %d KiB with a hundred such links, and %d with one", many>>10, one>>10)
	}
}

func TestRepeatsTakeOnlyASmallShareOfATotal(t *testing.T) {
	for total, dropped := range map[uint64]uint64{0: 0, 600: 18, 1 << 20: 0} {
		w := newWorld(t, 1, 4)
		for range 20 {
			w.observe(0, "flaky")
		}
		s, sweep := w.open(disktest.New()), sweepTo(w.now(), 2)
		sweep.Policy.Total = total
		w.observe(0, "flaky")
		ingest(t, s, w.claims...)
		w.equal(fmt.Sprint("what goes under a total of ", total), collect(t, s, sweep).Dropped, dropped)
	}
}
