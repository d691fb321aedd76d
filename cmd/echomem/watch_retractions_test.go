package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/notify"
)

func TestFromNowKnowsWhatStoodBeforeLaterRetractions(t *testing.T) {
	t.Parallel()
	_, nodes := startMCPCluster(t, 1)
	say := func(agent int, r client.Request) string {
		c, err := nodes[0].Node.Client(agent).Publish(t.Context(), r)
		must(t, err)
		return c.ID
	}
	observe := func(agent int, subject, run string) string {
		return say(agent, client.Request{Kind: client.Observe, Subject: subject, Verdict: "bad", Run: run})
	}
	derive := func(agent int, subject string, parents ...string) string {
		return say(agent, client.Request{Kind: client.Derive, Subject: subject, Verdict: "bad", Parents: parents})
	}
	retract := func(agent int, id string) { say(agent, client.Request{Kind: client.Retract, Parents: []string{id}}) }

	observe(0, "f stood", "")
	replaced, root := observe(0, "f replaced", ""), observe(0, "root", "")
	derive(0, "f root replaced", root)
	retract(0, observe(0, "f retracted before", ""))
	original, borrowed := observe(0, "f copy", "job"), derive(0, "f borrowed", observe(1, "lent", ""))
	for _, subject := range []string{"f stood", "f replaced", "f root replaced", "f retracted before", "f borrowed"} {
		observe(1, subject, "")
	}
	observe(1, "f copy", "job")
	ahead := observe(0, "f retracted ahead", "")
	observe(1, "f retracted ahead", "")
	say(0, client.Request{Kind: client.Retract, Parents: []string{ahead}, At: time.Now().Add(9 * time.Minute)})
	observe(1, "f reopened", "")
	resolve := say(0, client.Request{Kind: client.Resolve, Parents: []string{observe(0, "f reopened", "")}})
	retract(0, resolve)
	// A retraction of a root lets two copies stand, in a finding that gets no claim.
	runs := observe(0, "runs", "one")
	derive(0, "f copies freed", runs, observe(0, "runs", "two"))
	observe(1, "f copies freed", "one")
	observe(2, "f copies freed", "two")

	dir := t.TempDir()
	pagers := map[string]notify.Pager{}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, open := range map[string]bool{"count": false, "open": true} { // each ends before its node has answered
		pagers[name] = notify.Pager{Node: nodes[0].Node.Client(0), Threshold: client.Threshold{Prefix: "f ", MinCount: 2, MinNodes: 1, Open: open, FromNow: true}, Waiting: func(error) {}}
		_ = pagers[name].Run(ended, filepath.Join(dir, name))
	}
	for _, id := range []string{replaced, root, original, borrowed, runs, resolve} {
		retract(0, id)
	}
	for _, subject := range []string{"f stood", "f replaced", "f root replaced", "f retracted before", "f copy", "f borrowed"} {
		observe(0, subject, "")
	}
	observe(2, "f retracted ahead", "")
	for name, p := range pagers {
		// The last finding is made once the pager has begun to report, and so comes after all that stood.
		var got []string
		last := "f last " + name
		ctx, cancel := context.WithCancel(t.Context())
		p.Deliver = func(r notify.Report) error {
			if r.Subject == last {
				cancel()
			} else if !strings.HasPrefix(r.Subject, "f last") {
				if got = append(got, r.Subject); len(got) == 1 {
					observe(0, last, "")
					observe(1, last, "")
				}
			}
			return nil
		}
		_ = p.Run(ctx, filepath.Join(dir, name))
		cancel()
		slices.Sort(got)
		if want := []string{"f borrowed", "f copies freed", "f copy", "f retracted ahead", "f retracted before"}; !slices.Equal(got, want) {
			t.Errorf("by %s it paged %q, want %q", name, got, want)
		}
		state, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		if all, versioned := strings.Count(string(state), `"subject"`), strings.Count(string(state), `"by_node"`); all != versioned {
			t.Errorf("by %s it remembers %d findings, and the versions of %d", name, all, versioned)
		}
	}
}
