package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// keepsOwnEvidence wants a far horizon to leave a finding's own evidence, alone and joined, as it was.
func (w *world) keepsOwnEvidence(t *testing.T, sweep Sweep, of *made, want int) {
	s := w.open(disktest.New())
	ingest(t, s, w.claims...)
	own := func() int {
		e, err := s.ExplainFinding(t.Context(), of.Finding(), 10)
		must(t, err)
		if e.Joined != nil {
			return *e.Joined.OwnEvidence
		}
		return e.OwnEvidence
	}
	w.equal("the origins with evidence of their own", own(), want)
	w.equal("some went", collect(t, s, sweep).Dropped > 0, true)
	w.equal("those after the drop", own(), want)
}

func TestNoDropMakesAJoinedCopierAWitness(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	w.giving(0, "first")
	w.giving(0, "needless")
	w.giving(0, "core")
	w.giving(0, "last")
	w.link(1, "s", "other")
	sweep := w.sweepPast()
	copier := w.make(w.enrolments[2], claim.Claim{Kind: claim.Observe, Subject: "other", Verdict: "v", Evidence: []claim.Evidence{{URI: "file:///core"}}})
	w.keepsOwnEvidence(t, sweep, copier, 1)
}

// With no far horizon, only a flood's sightings go.
func TestNoThinningOfAFloodMakesAJoinedCopierAWitness(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	for i := range 200 {
		w.giving(0, fmt.Sprint(i))
	}
	w.link(1, "s", "other")
	sweep := sweepTo(w.now(), 3)
	copier := w.make(w.enrolments[2], claim.Claim{Kind: claim.Observe, Subject: "other", Verdict: "v", Evidence: []claim.Evidence{{URI: "file:///100"}}})
	w.keepsOwnEvidence(t, sweep, copier, 1)
}

func TestNoDropMakesACopierOfAWitnessWhoHasRetracted(t *testing.T) {
	w := newWorld(t, 1, 4)
	w.giving(1, "input")
	w.retract(0, w.giving(0, "mistake"))
	w.giving(0)
	w.giving(0, "core")
	w.giving(0)
	w.giving(0)
	sweep := w.sweepPast()
	w.keepsOwnEvidence(t, sweep, w.giving(0, "input"), 2)
}

func TestNoDropGivesAWitnesssEvidenceToOneWhoRepeatedIt(t *testing.T) {
	w := newWorld(t, 1, 4)
	w.giving(0)
	w.giving(0, "core")
	w.giving(0)
	w.giving(0)
	sweep := w.sweepPast()
	w.giving(1, "its own", "core")
	w.keepsOwnEvidence(t, sweep, w.giving(0, "core"), 2)
}

// withOwnEvidence returns the origins that have, in a claim that stands, a piece which no other gave first among some claims.
func (w *world) withOwnEvidence(claims []*made) (own, withAny map[string]bool) {
	o, first := w.oracle(claims), map[string]string{}
	own, withAny = map[string]bool{}, map[string]bool{}
	for _, m := range slices.SortedFunc(slices.Values(claims), byClaimID) {
		for _, e := range m.Evidence {
			if first[e.URI] == "" {
				first[e.URI] = m.by.Origin
			}
			if o.resolve(m).Stands {
				withAny[m.by.Origin] = true
				own[m.by.Origin] = own[m.by.Origin] || first[e.URI] == m.by.Origin
			}
		}
	}
	return own, withAny
}

func TestAnOriginThatKeepsAnyEvidenceHasItsOwnJustIfItHadBefore(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 4)
		give := func(claims int) {
			for range claims {
				by, logs := w.rng.IntN(4), []string{fmt.Sprint(w.rng.IntN(12)), fmt.Sprint(12 + w.rng.IntN(12))}
				if m := w.giving(by, logs[:w.rng.IntN(3)]...); w.rng.IntN(12) == 0 {
					w.retract(by, m)
				}
			}
		}
		give(40)
		sweep := w.sweepPast()
		give(3)
		s := w.open(disktest.New())
		ingest(t, s, w.claims...)
		before, _ := w.withOwnEvidence(w.claims)
		collect(t, s, sweep)
		w.keepOnly(w.heldBy(s))
		after, withAny := w.withOwnEvidence(w.claims)
		for origin := range withAny {
			w.equal("whether "+origin+" has evidence of its own", after[origin], before[origin])
		}
	})
}
