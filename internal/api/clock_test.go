package api

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/store"
)

const year = 365 * 24 * time.Hour

func wantAbout(t *testing.T, what string, got, want time.Time) {
	t.Helper()
	if got.Sub(want).Abs() > time.Minute {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestAClaimFromNextYearSilencesNobody(t *testing.T) {
	for name, date := range map[string]func(*client.Request){
		"undated":    func(*client.Request) {},
		"at":         func(r *client.Request) { r.At = time.Now() },
		"default_at": func(r *client.Request) { r.DefaultAt = time.Now() },
	} {
		t.Run(name, func(t *testing.T) {
			n, began := newTestNode(t), time.Now()
			block, wrong, err := claim.Seal(claim.Claim{
				Kind: claim.Observe, Lab: n.server.Registry.Lab(), Enrolment: n.keys["bob"].Enrolment(),
				At: uint64(began.Add(year).UnixMicro()), Subject: "parser", Verdict: "crashes",
			}, n.keys["bob"].Key)
			equal(t, "sealing", err, nil)
			must(n.store.Ingest([]claim.Block{block}, store.IngestOptions{}))
			derived := n.publish(n.ann, derive("parser", "exploitable", wrong.String()))
			retract := func(id string) {
				wantAbout(t, "a retraction", n.publish(n.ann, client.Request{Kind: client.Retract, Parents: []string{id}}).At, began)
			}
			wantCount := func(when string, want int) {
				t.Helper()
				equal(t, "the count "+when, must(n.ann.Finding(t.Context(), derived.Finding)).Count, want)
			}
			observeAgain := func() client.Claim {
				r := observe("parser", "exploitable")
				date(&r)
				seen := n.publish(n.ann, r)
				wantAbout(t, "the observation", seen.At, began)
				equal(t, "retracted", must(n.ann.Claim(t.Context(), seen.ID)).Retracted, false)
				wantCount("once observed", 1)
				return seen
			}
			retract(derived.ID)
			retract(observeAgain().ID)
			wantCount("once retracted", 0)
			observeAgain()

			must(n.server.Registry.Add(must(n.lab.Authority.Void("ann", uint64(began.UnixMicro()), uint64(time.Now().UnixMicro())))))
			wantCount("once voided", 0)
		})
	}
}

func TestAWrongClockDatesNothing(t *testing.T) {
	for _, ahead := range []time.Duration{year, -year, 8 * time.Minute} {
		n := newTestNode(t)
		n.mesh.clockAhead.Store(int64(ahead))
		lab := time.Now().Add(-ahead)
		wantAbout(t, "an undated claim", n.publish(n.ann, observe("s", "v")).At, lab)

		// A client on the same machine has the same wrong clock, and one on another has not.
		for _, clock := range []time.Time{time.Now(), lab} {
			r := observe("s", "v")
			r.DefaultAt = clock
			first := n.publish(n.ann, r)
			wantAbout(t, "default_at", first.At, lab)
			equal(t, "a retry's id", n.publish(n.ann, r).ID, first.ID)
		}

		r := observe("s", "v")
		r.At = lab.Add(9 * time.Minute)
		wantAbout(t, "at", n.publish(n.ann, r).At, r.At)
		r.At = lab.Add(11 * time.Minute)
		_, err := n.ann.Publish(t.Context(), r)
		equal(t, "the status of an at that is ahead of the lab", client.StatusCode(err), 422)
	}
}
