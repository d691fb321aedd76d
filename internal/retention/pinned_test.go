package retention

import (
	"log/slog"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// Ada's conclusion has used both runs, so Bo and Cy stand only once it falls.
func TestARetractionAfterTheMarkingPinsTheFindingsThatItRaises(t *testing.T) {
	for name, c := range map[string]struct {
		retract bool
		want    store.Status
	}{"retracted": {true, store.Accepted}, "left to stand": {false, 0}} {
		t.Run(name, func(t *testing.T) {
			lab := identitytest.NewLab(t)
			lab.AddNode("node", "127.0.0.1:1")
			ada, bo, cy := lab.AddAgent("ada", "node"), lab.AddAgent("bo", "node"), lab.AddAgent("cy", "node")
			registry, clock := lab.Registry(), uint64(time.Now().UnixMicro())-60*second
			s := openStore(t, registry)
			say := func(key *identity.AgentKey, c claim.Claim) claim.ID {
				clock += second
				c.Lab, c.Enrolment, c.At = registry.Lab(), key.Enrolment(), clock
				block, id, err := claim.Seal(c, key.Key)
				if err != nil {
					t.Fatal(err)
				} else if results, err := s.Ingest([]claim.Block{block}, store.IngestOptions{}); err != nil || results[0].Status != store.Accepted {
					t.Fatal(results, err)
				}
				return id
			}
			observe := func(key *identity.AgentKey, subject, run string) claim.ID {
				return say(key, claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "v", Run: run})
			}
			crashes := []claim.ID{observe(ada, "crash", "job-1"), observe(ada, "crash", "job-2")}
			say(ada, claim.Claim{Kind: claim.Derive, Subject: "libfoo", Verdict: "v", Parents: crashes})
			witnesses := []claim.ID{observe(bo, "libfoo", "job-1"), observe(cy, "libfoo", "job-2")}

			collector := NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler))
			task := Task{Cut: Cut{Policy: 1, Horizon: clock + 1}, Policy: identity.Policy{Retention: identity.Retention{KeepCount: 2}}}
			for _, task.Verb = range []Verb{Mark, Tend} {
				if _, err := collector.Do(t.Context(), task, Needed{}); err != nil {
					t.Fatal(err)
				}
			}
			if c.retract {
				say(ada, claim.Claim{Kind: claim.Retract, Body: "mistaken", Parents: crashes[1:]})
			}
			if err := collector.drop(t.Context(), false); err != nil {
				t.Fatal(err)
			}
			if held, err := s.Held(witnesses); err != nil || held[0] != c.want || held[1] != c.want {
				t.Errorf("the witnesses are %v (error: %v), and should be %v", held, err, c.want)
			}
		})
	}
}
