package main

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/notify"
)

func TestFromNowKnowsWhatWasCitedAndOpenAtItsFirstStart(t *testing.T) {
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
	resolve := func(id string) string { return say(0, client.Request{Kind: client.Resolve, Parents: []string{id}}) }

	x, y := observe(0, "x", ""), observe(1, "y", "")
	derive(0, "cited old", x, y)
	derive(1, "cited grown", x)
	resolve(observe(0, "open back", ""))
	observe(0, "open back", "")
	resolve(observe(0, "open old log", "job-1"))
	observe(0, "open old log", "job-1")
	resolve(derive(0, "open old root", x))
	derive(0, "open old root", x)
	resolve(derive(0, "open new root", x))
	derive(0, "open new root", observe(0, "z", ""))
	mistake, fixed := resolve(observe(0, "open undone", "")), observe(0, "open fixed", "")

	watches := []struct {
		threshold client.Threshold
		want      []string
	}{
		{client.Threshold{Prefix: "cited", MinCited: 2, FromNow: true}, []string{"cited grown", "cited new"}},
		{client.Threshold{Prefix: "open", MinCount: 1, Open: true, FromNow: true}, []string{"open fixed", "open old log", "open old root", "open undone"}},
	}
	dir := t.TempDir()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, w := range watches { // each ends before its node has answered
		_ = notify.Pager{Node: nodes[0].Node.Client(0), Threshold: w.threshold}.Run(ended, filepath.Join(dir, w.threshold.Prefix))
	}

	for _, subject := range []string{"cited old", "cited grown", "cited new"} {
		derive(1, subject, x, y)
	}
	resolve(fixed)
	say(0, client.Request{Kind: client.Retract, Parents: []string{mistake}})
	for _, subject := range []string{"open back", "open old log", "open old root", "open new root", "open fixed"} {
		observe(0, subject, "")
	}
	for _, w := range watches {
		// The last finding is made once the pager has begun to report, and so comes after all that stood.
		var got []string
		last := w.threshold.Prefix + " last"
		ctx, cancel := context.WithCancel(t.Context())
		observe(0, w.threshold.Prefix+" first", "")
		observe(1, w.threshold.Prefix+" first", "")
		_ = notify.Pager{Node: nodes[0].Node.Client(0), Threshold: w.threshold, Waiting: func(error) {}, Deliver: func(r notify.Report) error {
			switch r.Subject {
			case w.threshold.Prefix + " first":
				observe(0, last, "")
				observe(1, last, "")
			case last:
				cancel()
			default:
				got = append(got, r.Subject)
			}
			return nil
		}}.Run(ctx, filepath.Join(dir, w.threshold.Prefix))
		cancel()
		slices.Sort(got)
		if !slices.Equal(got, w.want) {
			t.Errorf("paged %q, want %q", got, w.want)
		}
	}
}
