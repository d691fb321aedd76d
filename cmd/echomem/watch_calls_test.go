package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/notify"
)

// An afterEach is a transport that is called with each request once its answer has begun.
type afterEach func(*http.Request)

func (after afterEach) RoundTrip(r *http.Request) (*http.Response, error) {
	defer after(r)
	return http.DefaultTransport.RoundTrip(r)
}

func (after afterEach) option() client.Option {
	return client.HTTPClient(&http.Client{Transport: after})
}

func TestFromNowMakesNoCallForEachCopyOrAncestor(t *testing.T) {
	t.Parallel()
	const many = 100
	for _, name := range []string{"copies", "chain beneath", "chain and an old retraction", "chain and an old resolve", "withdrawn chain"} {
		t.Run(name, func(t *testing.T) {
			_, nodes := startMCPCluster(t, 1)
			say := func(agent int, r client.Request) string {
				c, err := nodes[0].Node.Client(agent).Publish(t.Context(), r)
				must(t, err)
				return c.ID
			}
			state := func(agent int, kind client.Kind, subject, run string, parents ...string) string {
				return say(agent, client.Request{Kind: kind, Subject: subject, Verdict: "bad", Run: run, Parents: parents})
			}
			report := func(agent int, run string, findings int) {
				for i := range findings {
					state(agent, client.Observe, fmt.Sprint("result ", i), run)
				}
			}
			switch name {
			case "chain and an old retraction":
				root := state(2, client.Observe, "root", "")
				state(2, client.Derive, "old", "", root)
				say(2, client.Request{Kind: client.Retract, Parents: []string{root}})
			case "chain and an old resolve":
				say(2, client.Request{Kind: client.Resolve, Parents: []string{state(2, client.Observe, "old", "")}})
			}
			results := 3 * many
			if name == "copies" {
				results = many
				report(0, "one", many)
				report(1, "two", many)
			} else {
				state(1, client.Observe, "old", "")
				first := state(0, client.Observe, "old", "")
				if name == "withdrawn chain" {
					state(2, client.Observe, "old", "")
					first = state(0, client.Observe, "premise", "")
				}
				last := first
				for range many {
					last = state(0, client.Derive, "notes", "", last)
				}
				state(0, client.Derive, "old", "", last)
				if name == "withdrawn chain" {
					say(0, client.Request{Kind: client.Retract, Parents: []string{first}})
				}
			}

			var calls atomic.Int64
			node := nodes[0].Node.Client(0).With(afterEach(func(*http.Request) { calls.Add(1) }).option())
			p := notify.Pager{Node: node, Threshold: client.Threshold{MinCount: 2, Open: name == "chain and an old resolve", FromNow: true}, Waiting: func(error) {}}
			file := filepath.Join(t.TempDir(), "state")
			ended, cancel := context.WithCancel(t.Context())
			cancel()
			_ = p.Run(ended, file)
			report(2, "one", results)
			state(0, client.Observe, "new", "")
			state(1, client.Observe, "new", "")

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			p.Deliver = func(r notify.Report) error {
				cancel()
				if r.Subject != "new" || calls.Load() > many/5 {
					t.Errorf("it paged %q after %d calls", r.Subject, calls.Load())
				}
				return nil
			}
			err := p.Run(ctx, file)
			if ctx.Err() == nil {
				t.Fatal(err)
			}
		})
	}
}
