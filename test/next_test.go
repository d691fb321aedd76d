//go:build linux

package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestWorkIsLeftToAnotherNodesAgentUntilASplit(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		const findings = 40 // so many that the hash alone would not leave them all to one node
		l := lab.Up(t, lab.Plan{Nodes: 2})
		reporter, first, second := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1), agentOf(t, l, 1, 0)
		prefix, wait := "", time.Second
		ask := func(a agent) (given, waiting int) {
			var work struct {
				Findings []object
				Waiting  int
			}
			a.try(http.MethodGet, "/v1/next?limit=99&patience=3600&prefix="+prefix, nil, &work)
			return len(work.Findings), work.Waiting
		}
		// To ask before the notice has come is to take the work, so each try has findings of its own.
		eventually(t, "the second agent to be told to wait", func() bool {
			prefix, wait = fmt.Sprint(wait, "/"), 2*wait
			var reports []httpapi.Request
			for i := range findings {
				reports = append(reports, observation(fmt.Sprint(prefix, i)))
			}
			reporter.batch(reports...)
			if given, _ := ask(first); given != findings {
				t.Fatalf("a lone agent got %d of %d findings", given, findings)
			}
			time.Sleep(wait)
			_, waiting := ask(second)
			return waiting == findings
		})
		l.Split(0)
		for _, a := range []agent{second, first} {
			eventually(t, "work on each side", func() bool {
				given, _ := ask(a)
				return given == findings
			})
		}
	})
}
