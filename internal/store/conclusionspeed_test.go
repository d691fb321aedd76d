package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// Each round follows a new record, so a watch must evaluate every finding again to name what stands.
func BenchmarkNameConclusions(b *testing.B) {
	for _, former := range []bool{true, false} {
		b.Run(fmt.Sprint("former=", former), func(b *testing.B) {
			w := newWorld(b, 1, 20)
			w.former = former
			s := open(b, Options{FS: disktest.New(), Dir: "data", Signers: w})
			own := make([][]*made, 20)
			for i := range 40000 {
				by := w.rng.IntN(20)
				subject := fmt.Sprint("case ", i)
				if w.rng.IntN(2) == 0 {
					subject = fmt.Sprint("hot ", i/200+int(w.rng.ExpFloat64()*6))
				}
				recent := func() *made { return own[by][len(own[by])-1-w.rng.IntN(min(len(own[by]), 8))] }
				switch roll := w.rng.IntN(20); {
				case len(own[by]) == 0 || roll < 12:
					own[by] = append(own[by], w.saw(by, subject, pick(w.rng, "", fmt.Sprint(i/200, w.rng.IntN(5)))))
				case roll < 19:
					own[by] = append(own[by], w.make(w.enrolments[by], claim.Claim{Kind: claim.Derive, Subject: subject, Verdict: "crashes"}, recent(), recent(), recent()))
				default:
					w.retract(by, recent())
				}
			}
			ingest(b, s, w.claims...)
			for i := uint64(1); b.Loop(); i++ {
				w.void(fmt.Sprintf("agent-%03d", i%10), i, i)
				s.SignersChanged()
				standing, _ := w.standingAfter(s, WatchQuery{Threshold: Threshold{MinCount: 2}}, "")
				b.ReportMetric(float64(len(standing)), "findings")
			}
		})
	}
}

// standingAfter returns what a watch leaves standing, and wants each event to be news.
func (w *world) standingAfter(s *Store, q WatchQuery, lastEventID string) (standing map[claim.FindingID]bool, position string) {
	watch, err := s.Watch(q, lastEventID)
	must(w.t, err)
	defer watch.Close()
	standing = map[claim.FindingID]bool{}
	for idle := false; !idle; idle = watch.Idle() {
		events, err := watch.Step()
		must(w.t, err)
		for _, e := range events {
			w.equal("it had stood", standing[e.Finding.ID], e.Fell)
			if standing[e.Finding.ID] = true; e.Fell {
				delete(standing, e.Finding.ID)
			}
		}
	}
	return standing, watch.Position()
}
