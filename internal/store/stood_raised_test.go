package store

import (
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestARefilledStoreDoesNotSayThatWhatAWithdrawalRaisedHadStood(t *testing.T) {
	for name, story := range map[string]func(w *world) (early int){
		"a revoked resolve": func(w *world) int {
			w.observe(0, "closed")
			w.resolve(2, w.observe(1, "closed"))
			w.revoke(w.enrolments[2])
			return len(w.claims)
		},
		"a retraction of the first to report two runs": func(w *world) int {
			w.saw(0, "copied", "r1")
			first := w.saw(0, "copied", "r2")
			w.saw(1, "copied", "r1")
			w.saw(2, "copied", "r2")
			w.retract(0, first)
			return len(w.claims) - 1
		},
	} {
		w := newWorld(t, 1, 3)
		var onPeer []claim.ID
		early := story(w)
		for _, m := range w.claims[:early] {
			onPeer = append(onPeer, m.id)
		}
		s, start, threshold := w.open(disktest.New()), between(), Threshold{MinCount: 2, Open: true}
		ingest(t, s, w.claims...)
		s.FollowLab(inSync{})
		standing, _, err := s.Findings(t.Context(), FindingQuery{MinCount: 2, Open: true})
		w.equal(name+": what stands", []any{len(standing), err}, []any{1, nil})
		w.equal(name+": what stood", len(stoodAt(t, s, threshold, start, onPeer...)), 0)
	}
}
