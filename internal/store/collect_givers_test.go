package store

import (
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
