package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// sendThenRead writes a whole request before it reads any of the reply, as simple clients do.
func (n *testNode) sendThenRead(path string, length int, body string) rawReply {
	n.t.Helper()
	conn := must(net.Dial("tcp", strings.TrimPrefix(n.url, "http://")))
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		path, n.keys["ann"].Token, length, body)
	if err != nil {
		n.t.Fatal(err)
	}
	return replyOf(must(http.ReadResponse(bufio.NewReader(conn), nil)))
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	n := newTestNode(t)
	huge := `{"kind":"observe","subject":"s","body":"` + strings.Repeat("b", 4*maxClaimBytes) + `"}`
	wantProblem(t, n.sendThenRead("/v1/claims", len(huge), huge), 413, "request")
	wantProblem(t, n.sendThenRead("/v1/claims/batch", 1<<40, ""), 413, "request")                                // before any of it is sent
	wantProblem(t, n.do(http.MethodPost, "/v1/claims", io.MultiReader(strings.NewReader(huge))), 413, "request") // chunked

	results := n.post("/v1/claims/batch", `{"claims":[`+huge+`,`+plainObservation+`]}`).json["results"].([]any)
	equal[any](t, "the oversized item", results[0].(map[string]any)["status"], "refused")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":1}`)
}

func TestPublishesPastTheBudgetGet429(t *testing.T) {
	const room = 3
	n := newTestNode(t)
	n.server.limits.bodies.Most = room * bodyCost(int64(len(plainObservation)))
	waiting, release := make(chan struct{}), make(chan struct{})
	n.mesh.onConfirm.Store(new(func(context.Context) { waiting <- struct{}{}; <-release }))
	var publishes sync.WaitGroup
	for range room {
		publishes.Go(func() { n.post("/v1/claims", plainObservation) })
		<-waiting
	}
	wantProblem(t, n.post("/v1/claims", plainObservation), 429, "")
	wantProblem(t, n.post("/v1/claims/batch", `{"claims":[]}`), 429, "")
	wantFields(t, n.get("/v1/status"), 200, fmt.Sprintf(`{"claims":%d}`, room))

	n.mesh.onConfirm.Store(nil)
	close(release)
	publishes.Wait()
	for range 2 * room { // refusals give back what they took, too
		wantProblem(t, n.post("/v1/claims", "{}"), 422, "kind")
	}
	equal(t, "once there is room", n.post("/v1/claims", plainObservation).status, 201)
}

func TestAnOverloadedNodeRefusesPublishesAndServesReads(t *testing.T) {
	n := newTestNode(t)
	n.mesh.overloaded.Store(true)
	wantProblem(t, n.post("/v1/claims", plainObservation), 429, "")
	wantProblem(t, n.post("/v1/claims/batch", `{"claims":[`+plainObservation+`]}`), 429, "")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":0}`)
	n.mesh.overloaded.Store(false)
	equal(t, "once the lab has caught up", n.post("/v1/claims", plainObservation).status, 201)
}

func TestOpenStreamsAreBounded(t *testing.T) {
	n := newTestNode(t)
	n.server.limits.streams.Most = 1
	feed := must(n.ann.Feed(t.Context(), ""))
	defer feed.Close()
	wantProblem(t, n.get("/v1/watch?min_count=1"), 429, "")
	equal(t, "a read meanwhile", n.get("/v1/findings").status, 200)
}

func TestALongListOfNothingIsRefusedWithoutBeingBuilt(t *testing.T) {
	n := newTestNode(t)
	for _, c := range []struct{ path, field, item string }{
		{"/v1/claims", "evidence", "{}"}, {"/v1/claims", "parents", `""`}, {"/v1/records", "records", `""`},
	} {
		body := fmt.Sprintf(`{%q:[%s%s]}`, c.field, strings.Repeat(c.item+",", 1_000_000), c.item)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply := n.post(c.path, body)
		runtime.ReadMemStats(&after)
		wantProblem(t, reply, 422, c.field)
		if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(body)); times > 8 {
			t.Errorf("%s took %d times its size in memory", c.field, times)
		}
	}
}
