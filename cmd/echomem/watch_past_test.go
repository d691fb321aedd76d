package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/notify"
)

// A story is random claims in three findings, which rest on each other.
type story struct {
	name string
	said []client.Claim
}

func (s *story) grow(t *testing.T, rng *rand.Rand, agents []*client.Client, kinds []client.Kind) {
	agent := rng.IntN(len(agents))
	status, err := agents[agent].Status(t.Context())
	must(t, err)
	r := client.Request{Kind: kinds[rng.IntN(len(kinds))]}
	anyones := r.Kind == client.Relay || r.Kind == client.Resolve || r.Kind == client.Derive && rng.IntN(4) == 0
	for _, i := range rng.Perm(len(s.said)) {
		c := s.said[i]
		if (anyones || c.Agent == status.Agent) && (c.Kind != client.Relay || r.Kind == client.Derive) {
			r.Parents = append(r.Parents, c.ID)
			if r.Kind != client.Derive || rng.IntN(3) == 0 {
				break
			}
		}
	}
	if r.Kind == client.Observe || r.Parents == nil {
		r = client.Request{Kind: client.Observe, Run: []string{"", "a", "a", "b", "b", "c"}[rng.IntN(6)]}
	}
	if r.Kind == client.Observe || r.Kind == client.Derive {
		r.Subject, r.Verdict = fmt.Sprint(s.name, rng.IntN(3)), "bad"
	}
	c, err := agents[agent].Publish(t.Context(), r)
	must(t, err)
	if r.Kind != client.Retract && r.Kind != client.Resolve {
		s.said = append(s.said, c)
	}
}

func TestFromNowAgreesWithWhatTheNodeHadSaid(t *testing.T) {
	t.Parallel()
	_, nodes := startMCPCluster(t, 1)
	node := nodes[0].Node.Client(0)
	agents := []*client.Client{node, nodes[0].Node.Client(1), nodes[0].Node.Client(2)}
	rng, stories := rand.New(rand.NewPCG(1, 763)), make([]story, 60)
	grow := func(claims int, kinds ...client.Kind) {
		for i := range stories {
			stories[i].name = fmt.Sprintf("f%02d ", i)
			for range claims {
				stories[i].grow(t, rng, agents, kinds)
			}
		}
	}
	standing := func(w client.Threshold) (subjects []string) {
		for f, err := range node.AllFindings(t.Context(), client.FindingQuery{Prefix: w.Prefix, MinCount: w.MinCount, Open: w.Open}) {
			must(t, err)
			subjects = append(subjects, f.Subject)
		}
		return subjects
	}
	grow(8, client.Observe, client.Observe, client.Derive)
	grow(10, client.Observe, client.Observe, client.Derive, client.Derive, client.Relay, client.Retract, client.Resolve)

	watches := []client.Threshold{{MinCount: 2}, {MinCount: 3}, {MinCount: 1, Open: true}, {MinCount: 2, Open: true}, {MinCount: 2, Prefix: "f00"}}
	dir, stood := t.TempDir(), make([][]string, len(watches))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range watches { // each ends before its node has answered
		watches[i].FromNow, stood[i] = true, standing(watches[i])
		_ = notify.Pager{Node: node, Threshold: watches[i]}.Run(ended, filepath.Join(dir, fmt.Sprint(i)))
	}
	grow(5, client.Observe, client.Observe, client.Derive, client.Retract, client.Retract)
	observeByAll := func(subject string) {
		for _, agent := range agents {
			_, err := agent.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: subject, Verdict: "bad"})
			must(t, err)
		}
	}
	observeByAll("f00 new")
	for i, w := range watches {
		// The last finding is made once the pager has begun to report, and so comes after all that stood.
		stands := standing(w)
		want := slices.DeleteFunc(slices.Clone(stands), func(subject string) bool { return slices.Contains(stood[i], subject) })
		var got []string
		last := fmt.Sprint("f00 last ", i)
		ctx, cancel := context.WithCancel(t.Context())
		_ = notify.Pager{Node: node, Threshold: w, Waiting: func(error) {}, Deliver: func(r notify.Report) error {
			switch {
			case r.Fell: // which may come before the last finding, or after it
				if !slices.Contains(stood[i], r.Subject) || slices.Contains(stands, r.Subject) {
					t.Errorf("%+v: a fall of %q, which did not fall", w, r.Subject)
				}
			case r.Subject == last:
				cancel()
			default:
				got = append(got, r.Subject)
				if len(got) == 1 {
					observeByAll(last)
				}
			}
			return nil
		}}.Run(ctx, filepath.Join(dir, fmt.Sprint(i)))
		cancel()
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%+v: paged %q, want %q", w, got, slices.Sorted(slices.Values(want)))
		}
	}
}
