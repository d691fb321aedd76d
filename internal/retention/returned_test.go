package retention

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// The next cut drops them again, so to make room for them would drop confirmed findings that the total has room for.
func TestExpiredClaimsThatComeBackDoNotMoveTheFarHorizon(t *testing.T) {
	for _, how := range []string{"from a peer", "before a restart", "spared for a restore"} {
		t.Run(how, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			lab := identitytest.NewLab(t)
			lab.AddNode("node", "127.0.0.1:1")
			witnesses := []*identity.AgentKey{lab.AddAgent("ada", "node"), lab.AddAgent("bo", "node")}
			registry, clock := lab.Registry(), uint64(time.Now().Unix()-1000)*second
			policy := identity.Policy{Issued: 1, Retention: identity.Retention{Claims: 10, KeepCount: 2, Step: time.Second, Bound: identity.Bound{Total: 40}}}
			var blocks []claim.Block
			for i := range uint64(100) {
				key := witnesses[i%2]
				c := claim.Claim{Lab: registry.Lab(), Enrolment: key.Enrolment(), At: clock + i/2*second, Kind: claim.Observe, Subject: fmt.Sprint(i / 2), Verdict: "v"}
				block, _, err := claim.Seal(c, key.Key)
				must(err)
				blocks = append(blocks, block)
			}
			s := openStore(t, registry)
			start := func() *Collector {
				return NewCollector(s, query.New(s), func() identity.Policy { return policy }, slog.New(slog.DiscardHandler))
			}
			collector := start()
			ingest := func() ([]store.Result, error) { return s.Ingest(blocks, store.IngestOptions{}) }
			cutAndWant := func(held, far uint64) {
				t.Helper()
				cut, err := collector.Do(t.Context(), Task{Verb: Look, Cut: collector.Cut(), Policy: policy, Clock: clock + 500*second}, Needed{})
				must(err)
				must(collector.Collect(t.Context(), policy, cut))
				if got := s.Stats().Claims; got != held || cut.Far != far {
					t.Fatalf("%d claims stay, of %d that should, and the far horizon is at %d, not %d", got, held, cut.Far, far)
				}
			}
			if how == "spared for a restore" {
				_, err := collector.Restore("ada", ingest)
				must(err)
				collector.restores.lastAt = time.Now().Add(time.Hour) // it goes on
				cutAndWant(100, 0)
				cutAndWant(100, 0)
				collector.restores.lastAt = time.Time{}
				cutAndWant(100, 0) // which judges them
			} else {
				_, err := ingest()
				must(err)
				cutAndWant(100, 0)
				cutAndWant(40, clock+30*second)
				_, err = ingest()
				must(err)
			}
			if how == "before a restart" {
				collector = start()
			}
			cutAndWant(40, clock+30*second)
		})
	}
}
