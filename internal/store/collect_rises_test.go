package store

import (
	"errors"
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// sweepPast is a sweep whose far horizon has passed all claims so far.
func (w *world) sweepPast() Sweep {
	sweep := sweepTo(w.now(), 2)
	sweep.Far, sweep.Policy.Witnesses = sweep.Horizon, 2
	return sweep
}

// An absent node may hold witnesses that the resolve closes.
func TestALoneFindingsResolveStaysUntilTheFarHorizon(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, seen := w.open(disktest.New()), w.observe(0, "fixed")
	resolve := w.resolve(1, seen)
	ingest(t, s, seen, resolve)
	collect(t, s, sweepTo(w.now(), 2))
	w.holds(s, "an old resolve", true, resolve)
	collect(t, s, w.sweepPast())
	w.holds(s, "a far one", false, resolve)
}

func TestALiveFindingKeepsItsLatestFewFarResolves(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, seen := w.open(disktest.New()), w.observe(0, "flaky")
	resolves := []*made{w.resolve(1, seen)}
	for range 20 {
		resolves = append(resolves, w.resolve(2, seen))
	}
	sweep := w.sweepPast()
	w.observe(3, "flaky")
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "each origin's latest", true, resolves[0], resolves[18], resolves[19], resolves[20])
	w.holds(s, "the rest", false, resolves[1:18]...)
}

// Without it, the origin's later claim would bring the finding another node and another method.
func TestAnOriginThatStaysKeepsItsFirstClaim(t *testing.T) {
	w := newWorld(t, 1, 4)
	saw := func(enrolment int, method string) *made {
		return w.make(w.enrolments[enrolment], claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", Method: method})
	}
	s, first := w.open(disktest.New()), saw(0, "asan")
	saw(1, "asan")
	sweep := w.sweepPast()
	saw(4, "msan") // the first origin, on another node
	sweep.Horizon = w.now()
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the first claim", true, first)
}

func TestNoDropMakesAnOversizedGroupSmallEnoughToJoin(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	s := w.open(disktest.New())
	var links []*made
	for i := range counting.MostJoined {
		links = append(links, w.link(1, "hub", fmt.Sprint("other ", i)))
	}
	sweep := w.sweepPast()
	for i, subject := range []string{"a", "b"} {
		w.link(1, subject, "hub")
		w.observe(2+i, subject)
	}
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the links that make it too large", true, links...)
	collect(t, s, w.sweepPast())
	w.holds(s, "those links, once nothing about the group stays", false, links...)
}

func TestAnOldCopyIsAcceptedIfItsSubjectIsLinked(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	s, absent := w.open(disktest.New()), w.observe(0, "absent")
	conclusion := w.make(w.enrolments[2], claim.Claim{Kind: claim.Derive, Subject: "b", Verdict: "exploitable"}, absent)
	fromPeer := func(m *made) {
		_, err := s.Ingest(blocksOf(m), IngestOptions{Source: 2})
		must(t, errors.Join(err, s.tendPool(t.Context())))
	}
	fromPeer(conclusion)
	sweep := sweepTo(w.now(), 2)
	ingest(t, s, w.link(1, "a", "b"), w.observe(3, "a"))
	collect(t, s, sweep)
	fromPeer(absent)
	settle(t, s)
	w.holds(s, "a conclusion that a joined count needs", true, conclusion)
}

// A node that has been away spares its own witnesses, however old, and they must find the resolve.
func TestATotalLeavesTheLatestFixedBugsTheirResolves(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	var resolves []*made
	for _, subject := range numbered("fixed", 15) {
		resolves = append(resolves, w.resolve(1, w.observe(0, subject)))
	}
	reopened := w.resolve(1, w.observe(0, "regression"))
	w.observe(2, "regression")
	deep := w.observe(0, "deep")
	for _, subject := range numbered("derived", 20) {
		deep = w.derive(0, subject, deep)
	}
	w.resolve(1, deep)
	sweep := w.sweepPast()
	sweep.Policy.Total, sweep.Level, sweep.Away = 32*20, 4, 1
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the latest", true, resolves[6:]...)
	w.holds(s, "the rest", false, resolves[:6]...)
	w.holds(s, "a bug with too many ancestors, and a regression", false, deep, reopened)
	sweep.Away = 0
	collect(t, s, sweep)
	w.holds(s, "any, once no node is away", false, resolves...)
}

func TestATotalKeepsEveryResolveSinceAnAbsenceBegan(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	earlier := w.resolve(1, w.observe(0, "fixed before"))
	var resolves []*made
	for _, subject := range numbered("fixed", 100) {
		resolves = append(resolves, w.resolve(1, w.observe(0, subject)))
	}
	sweep := w.sweepPast()
	sweep.Policy.Total, sweep.Level, sweep.Away = 20, 5, resolves[0].id.Clock()
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "those since", true, resolves...)
	w.holds(s, "one that the absent node has", false, earlier)
	sweep.Away = 0
	collect(t, s, sweep)
	w.holds(s, "any, once no node is away", false, resolves...)
}

func TestAKeptVerdictKeepsLoneSightingsUntilTheFarHorizon(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	far := w.observe(0, "far")
	lone := w.observe(0, "lone")
	relay, summary := w.relay(1, lone), w.derive(0, "another verdict", lone)
	sweep := sweepTo(w.now(), 2)
	sweep.Far, sweep.Policy.KeepVerdict = lone.id.Clock(), "exploitable"
	ingest(t, s, w.claims...)
	for range 2 { // the second time, the far finding is listed and dead
		collect(t, s, sweep)
		w.holds(s, "the lone sighting", true, lone)
		w.holds(s, "the rest", false, far, relay, summary)
	}
	sweep.Far = sweep.Horizon
	collect(t, s, sweep)
	w.holds(s, "the lone sighting, once it is far", false, lone)
}

// One void can take all the later ones.
func TestTheFirstResolveAfterAWitnessStays(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	var resolves []*made
	for witness := range 2 {
		seen := w.observe(witness, "fixed")
		for range 5 {
			resolves = append(resolves, w.resolve(2, seen))
		}
	}
	sweep := w.sweepPast()
	w.observe(3, "fixed")
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the first after each", true, resolves[0], resolves[5])
	w.holds(s, "those between", false, resolves[1], resolves[4], resolves[6])
}

func (w *world) giving(by int, logs ...string) *made {
	c := claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v"}
	for _, log := range logs {
		c.Evidence = append(c.Evidence, claim.Evidence{URI: "file:///" + log})
	}
	return w.make(w.enrolments[by], c)
}

func TestAClaimWhoseEvidenceAKeptOneOnlyRepeatsStays(t *testing.T) {
	for _, when := range []string{"old", "young", "after the marking"} {
		for _, far := range []bool{false, true} {
			w := newWorld(t, 1, 4)
			s := w.open(disktest.New())
			w.giving(0, "a")
			giver, beside, unshared := w.giving(0, "b"), w.giving(0, "c"), w.giving(0, "d")
			w.giving(0, "e")
			if when == "old" {
				w.giving(1, "b")
			}
			sweep := sweepTo(w.now(), 4)
			if far {
				sweep.Far = sweep.Horizon
			} else {
				sweep.Level = 5 // from 6 on, only a far horizon takes sightings
			}
			w.giving(2, "c", "its own")
			if when == "young" {
				w.giving(1, "b")
			} else if when != "old" {
				sweep.Meanwhile = func() { ingest(t, s, w.giving(1, "b")) }
			}
			ingest(t, s, w.claims...)
			collect(t, s, sweep)
			w.holds(s, "the giver, if the copier is "+when, true, giver)
			w.holds(s, "those that no copier needs", false, beside, unshared)
		}
	}
}

// A void of the first and the last would otherwise leave the run to a copy.
func TestEveryReportOfARunStaysWithItsFinding(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	var reports []*made
	for range 5 {
		reports = append(reports, w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", Run: "job"}))
	}
	sweep := sweepTo(w.now(), 2)
	sweep.Level = 5
	w.giving(0)
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the reports", true, reports...)
}

func TestAnOriginThatCopiesKeepsItsFirstEvidenceOfItsOwn(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	w.giving(0, "a")
	w.giving(1, "a")
	first, second := w.giving(1, "b"), w.giving(1, "c")
	w.giving(1, "a")
	sweep := sweepTo(w.now(), 4)
	sweep.Level = 5
	w.giving(0)
	ingest(t, s, w.claims...)
	collect(t, s, sweep)
	w.holds(s, "the first", true, first)
	w.holds(s, "the second", false, second)
}
