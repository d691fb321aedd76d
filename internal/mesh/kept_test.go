package mesh

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

var seeds = flag.Uint64("seeds", 18, "how many histories each case of TestWhatANodeKeepsReachesAPeerThatCollectedFurther tries")

// history is random claims that one node accepts, dated by minutes of a past that is 1,000 long.
type history struct {
	*lab
	rng      *rand.Rand
	policy   identity.Retention
	began    time.Time
	agents   []*identity.AgentKey
	claims   []entry
	subjects int
	// The behind signs all the claims. The ahead collects to minute 500.
	behind, ahead *node
}

type entry struct {
	claim.Claim
	id claim.ID
	by *identity.AgentKey
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{lab: newLab(t, 2), rng: rand.New(rand.NewPCG(seed, 7)), began: time.Now().Add(-1000 * time.Minute)}
	h.policy = keepsMany([]uint32{2, 3, 0}[seed%3])
	h.behind, h.ahead = h.nodes[seed/3%2], h.nodes[1-seed/3%2]
	h.Retain(h.policy)
	for i := range 4 {
		h.agents = append(h.agents, h.AddAgent(fmt.Sprint("agent-", i), h.behind.key.Name()))
	}
	h.start(h.nodes...)
	return h
}

func (h *history) at(minute int) time.Time { return h.began.Add(time.Duration(minute) * time.Minute) }

// draw returns a claim of any kind, which may be dated before its parent.
func (h *history) draw(minute int) entry {
	e := entry{by: h.agents[h.rng.IntN(len(h.agents))]}
	e.Claim = claim.Claim{Kind: claim.Observe, Verdict: "crashes"}
	h.subjects++
	if h.rng.IntN(2) == 0 {
		e.Subject = fmt.Sprint(h.rng.IntN(h.subjects))
	} else {
		e.Subject = fmt.Sprint(h.subjects)
	}
	var parent entry
	cites := false
	if len(h.claims) > 0 {
		parent = h.claims[h.rng.IntN(len(h.claims))]
		held, err := h.behind.store.Has(parent.id)
		h.must(err)
		cites = held && parent.Kind != claim.Retract
	}
	switch share, parents := h.rng.IntN(20), []claim.ID{parent.id}; {
	case cites && share < 2:
		e.Claim = claim.Claim{Kind: claim.Relay, Parents: parents}
	case cites && share < 5:
		e.Kind, e.Parents = claim.Derive, parents
	case cites && share < 6 && parent.Kind != claim.Relay:
		e.Claim, e.by = claim.Claim{Kind: claim.Retract, Parents: parents}, parent.by
	case share > 15:
		e.Run = fmt.Sprint(h.rng.IntN(2))
	}
	e.Lab, e.Enrolment, e.At = h.id, e.by.Enrolment(), uint64(h.at(minute).UnixMicro())+uint64(h.subjects)
	return e
}

// grow adds so many claims.
func (h *history) grow(n, from, to int) {
	for range n {
		e := h.draw(from + h.rng.IntN(to-from))
		var block claim.Block
		block, e.id = h.seal(e.Claim, e.by)
		results, err := h.behind.store.Ingest([]claim.Block{block}, store.IngestOptions{})
		h.must(err)
		if results[0].Status != store.Accepted {
			continue
		}
		h.claims = append(h.claims, e)
	}
}

// goOnApart has the nodes collect to different horizons, and then adds claims that may join what the ahead has dropped.
// It returns the count of each finding at the behind, and the claims that must reach the ahead.
func (h *history) goOnApart(unseen int) (counts map[claim.FindingID]int, lasting []claim.ID) {
	counts = map[claim.FindingID]int{}
	h.apart(func() {
		h.ahead.collect(h.at(500))
		h.grow(unseen, 0, 400)
		h.behind.collect(h.at(100))
		h.grow(15, 150, 1000)
		for _, e := range h.claims {
			if held, err := query.New(h.behind.store).Claim(e.id); err == nil {
				f, _, err := query.New(h.behind.store).Finding(held.Finding)
				h.must(err)
				pinned := h.policy.KeepCount > 0 && f.Count >= int(h.policy.KeepCount)
				counts[held.Finding] = f.Count
				if pinned || e.Kind == claim.Retract || e.id.Clock() >= uint64(h.at(500).UnixMicro()) {
					lasting = append(lasting, e.id)
				}
			}
		}
	})
	return counts, lasting
}

func TestWhatANodeKeepsReachesAPeerThatCollectedFurther(t *testing.T) {
	for name, await := range map[string]func(*history){
		"by a drain": func(h *history) {
			_, err := h.behind.mesh.Drain(h.t.Context())
			h.must(err)
		},
		"with its watermark": func(h *history) {
			h.eventually("covered", func() bool { return h.ahead.mesh.Status().Connected == 2 })
		},
	} {
		for seed := range *seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				h.grow(30, 0, 300)
				h.agree(len(h.claims), h.nodes...)
				counts, lasting := h.goOnApart(int(seed / 6 % 2 * 20))
				await(h)
				for _, id := range lasting {
					h.ahead.mustHold("a claim that the policy keeps", id)
				}
				for finding, want := range counts {
					if got, _, err := query.New(h.ahead.store).Finding(finding); got.Count != want && !errors.Is(err, query.ErrNotFound) {
						t.Errorf("under %+v, a finding counted %d, and counts %d at the peer", h.policy, want, got.Count)
					}
				}
			})
		}
	}
}
