//go:build linux

package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// A lab without a policy fills every disk, and is restarted. A policy must then bring it back, with no help.
func TestAPolicyRescuesALabWhoseDisksAreAllFull(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		for node := range l.Nodes {
			l.SmallDisk(node, int64(48+node)<<20)
		}
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		var acknowledged []string
		lastWeek := history.Now().Add(-7 * 24 * time.Hour)
		for node := range l.Nodes {
			for a := agentOf(t, l, node, 0); ; {
				request, c := observation("large"), httpapi.Claim{}
				request.Body, request.At = strings.Repeat("x", 60_000), lastWeek.Add(time.Duration(len(acknowledged))*time.Minute).String()
				if reply := a.try(http.MethodPost, "/v1/claims", request, &c); reply.Code/100 != 2 {
					wantProblem(t, reply, http.StatusInsufficientStorage)
					break
				}
				acknowledged = append(acknowledged, c.ID)
			}
		}
		l.Kill(l.All()...)
		l.Start(l.All()...)
		l.Await("listening", listening, l.All()...)

		const kept = 300
		l.Administer(0, "retain", "--claims", "300", "--step", "1s", "--dry-run", "--stale")
		l.Retain(history.Policy{Claims: kept, Step: time.Second}, 0)
		eventually(t, "room on every node", func() bool { return l.Status(0).Claims < 2*kept })
		l.AwaitAgreed(l.All()...)
		for node := range l.Nodes {
			a := agentOf(t, l, node, 0)
			for _, id := range acknowledged[len(acknowledged)-kept:] {
				if reply := a.try(http.MethodGet, "/v1/claims/"+id, nil, nil); reply.Code != http.StatusOK {
					t.Fatalf("%s is kept, and node %d answers %d", id, node, reply.Code)
				}
			}
			a.observeMany("after", 10)
		}
		l.Stop(0)
		l.Verify(0)
	})
}
