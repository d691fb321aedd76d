package mcp

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// beneathPatience bounds the search beneath derivations, whose cost grows with a lineage that other agents choose.
const beneathPatience = 3 * time.Second

// slowSearches has the findings whose last search ran out of time.
type slowSearches struct {
	mu sync.Mutex
	recent[bool]
}

// note returns what was noted before.
func (s *slowSearches) note(findings []string, slow bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := digestOf(findings)
	before, _ := s.get(key)
	if slow != before {
		s.put(key, slow)
	}
	return before
}

// searchBeneath meets what explain shows of the witnesses beneath some findings' derivations. A search that runs out of time may
// have met a pause, and fails. The next does what it can, since a derivation too large to explain must not keep others from observing.
func (s *server) searchBeneath(ctx context.Context, node *client.Client, ts traces, findings []string) (err error) {
	limited, cancel := context.WithTimeout(ctx, beneathPatience)
	defer cancel()
	for i := 0; i < len(findings) && err == nil; i++ {
		err = ts.meetBeneath(limited, node, findings[i])
	}
	slow := err != nil && errors.Is(limited.Err(), context.DeadlineExceeded) || client.TypeOf(err) == client.ProblemTooSlow
	switch wasSlow := s.slow.note(findings, slow); {
	case !slow:
		return err
	case wasSlow:
		return nil
	}
	return &client.Problem{
		Type: client.ProblemTooSlow, Status: http.StatusServiceUnavailable,
		Detail: "nothing was published: the node took too long to tell whether other agents gave this evidence first",
	}
}

func (ts traces) meetBeneath(ctx context.Context, node *client.Client, finding string) error {
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding, Limit: client.MaxLimit}) {
		if err == nil && c.Kind == client.Derive {
			err = ts.meetRoots(ctx, node, c.ID)
		}
		if unlessUnknown(err) != nil {
			return err
		}
	}
	return nil
}

func (ts traces) meetRoots(ctx context.Context, node *client.Client, derivation string) error {
	e, err := node.ExplainBriefly(ctx, derivation, detailed.claims)
	visitWitnesses(e, ts.meet)
	for i := 0; i < len(e.Witnesses) && err == nil; i++ {
		if !e.Witnesses[i].Withheld {
			continue
		}
		// Only the node can compare with what is withheld.
		var root client.Claim
		if root, err = node.Claim(ctx, e.Witnesses[i].ID); err == nil {
			err = ts.follow(ctx, node, root.Finding)
		}
	}
	return err
}
