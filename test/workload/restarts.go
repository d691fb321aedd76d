package workload

import (
	"context"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// noteRestarts records a node as away from its last answer before it stopped, until it is ready again. Only a closed port
// or another release shows a stop. A node that is slow or catching up is not away, and nor is one that never returns.
func (r *Run) noteRestarts(ctx context.Context, node httpapi.Node) {
	const every = 250 * time.Millisecond
	answered, version, stopped := history.Now(), "", false
	for wait := rand.N(every); sleep(ctx, wait); wait = every {
		asked := history.Now()
		status := Statuses(ctx, []httpapi.Node{node}, 0)[0]
		if status.Version == "" {
			stopped = stopped || strings.HasSuffix(status.State, syscall.ECONNREFUSED.Error())
			continue
		}
		stopped, version = stopped || version != "" && status.Version != version, status.Version
		if stopped && status.State == httpapi.Ready {
			r.recorder.Record(history.Event{Op: history.Away, Node: node.Name, Start: answered, End: history.Now()})
			stopped = false
		}
		if !stopped {
			answered = asked
		}
	}
}
