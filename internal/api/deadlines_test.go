package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// pipedNode is a node on a simulated clock. Its connections have no buffers, so
// a caller that stops reading holds up the very next write.
type pipedNode struct {
	*testNode
	conns chan net.Conn
}

func withPipedNode(t *testing.T, test func(*testing.T, *pipedNode), moreAgents ...string) {
	synctest.Test(t, func(t *testing.T) {
		n := &pipedNode{enrolled(t, moreAgents...).openOn(disktest.New()), make(chan net.Conn)}
		server := &http.Server{Handler: n.server}
		go func() { _ = server.Serve(n) }()
		t.Cleanup(func() {
			_ = server.Close()
			time.Sleep(time.Second) // net/http lingers on a connection whose body is unread, and virtual time ends with the test
		})
		test(t, n)
	})
}

func (n *pipedNode) Accept() (net.Conn, error) {
	if conn, ok := <-n.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (n *pipedNode) Close() error   { close(n.conns); return nil }
func (n *pipedNode) Addr() net.Addr { return new(net.TCPAddr) }

// ask sends a request as ann, with a body that is said to be length bytes long.
func (n *pipedNode) ask(request string, length int, body string, headerLines ...string) *bufio.Reader {
	ours, theirs := net.Pipe()
	n.t.Cleanup(func() { _ = ours.Close() })
	n.conns <- theirs
	must(fmt.Fprintf(ours, "%s HTTP/1.1\r\nHost: node\r\nTE: trailers\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s",
		request, n.keys["ann"].Token, length, strings.Join(headerLines, ""), body))
	_ = ours.SetReadDeadline(time.Now().Add(time.Hour))
	return bufio.NewReader(ours)
}

func (n *pipedNode) call(request, body string, headerLines ...string) rawReply {
	return replyOf(must(http.ReadResponse(n.ask(request, len(body), body, headerLines...), nil)))
}

// events opens a stream, and returns a function that reads up to its next blank line.
func (n *pipedNode) events(path string) (next func() string) {
	lines := bufio.NewReader(must(http.ReadResponse(n.ask("GET "+path, 0, ""), nil)).Body)
	return func() (event string) {
		for !strings.HasSuffix(event, "\n\n") {
			event += must(lines.ReadString('\n'))
		}
		return event
	}
}

func TestAQuietStreamHasHeartbeatsAndOutlivesEveryDeadline(t *testing.T) {
	for _, path := range []string{"/v1/feed", "/v1/watch?min_count=1"} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			next := n.events(path)
			equal(t, "it starts with an id alone", strings.Count(strings.TrimPrefix(next(), "id: "), ":"), 0)
			for i := range 20 {
				since := time.Now()
				equal(t, "a comment", next(), ":\n\n")
				equal(t, "after", time.Since(since), heartbeat)
				if i == 0 && path != "/v1/feed" { // the watch has moved past the findings that stand
					equal(t, "an id alone", strings.Count(strings.TrimPrefix(next(), "id: "), ":"), 0)
				}
			}
			n.call("POST /v1/claims", plainObservation)
			equal(t, "an event", strings.Contains(next(), `"count":1`), true)
		})
	}
}

func TestAStreamThatIsNotReadGivesUpItsPlace(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.events("/v1/feed")()
		equal(t, "a publish beside it", n.call("POST /v1/claims", plainObservation).status, 201)
		time.Sleep(patience - time.Second)
		equal(t, "streams within the deadline", n.server.limits.streams.InUse(), 1)
		time.Sleep(heartbeat)
		equal(t, "streams past it", n.server.limits.streams.InUse(), 0)
	})
}

func TestNoCallerHoldsAConnectionByStalling(t *testing.T) {
	for request, unsent := range map[string]int{
		"POST /v1/claims": 10, "GET /v1/status": 10, "GET /healthz": 10, "GET /v1/feed": 10, "GET /page": 10,
		"GET /metrics": 0, "GET /openapi.json": 0, "GET /": 0,
	} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			n.server.Page = http.NotFoundHandler()
			reply := n.ask(request, unsent, "")
			time.Sleep(3 * patience)
			if text, err := io.ReadAll(reply); err != nil || len(text) > 0 {
				t.Errorf("%s: the node still waited to send %d bytes (%v)", request, len(text), err)
			}
		})
	}
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		for i := range 16 {
			n.call("POST /v1/claims", fmt.Sprintf(`{"kind":"observe","subject":"s%d","body":%q}`, i, strings.Repeat("b", 64<<10)))
		}
		const page = "GET /v1/claims"
		for range 100 {
			n.ask(page, 0, "")
			synctest.Wait()
		}
		wantProblem(t, n.call(page, ""), 429, "")
		equal(t, "a small read meanwhile", n.call("GET /v1/status", "").status, 200)
		time.Sleep(patience + time.Second)
		equal(t, "once they have been given up", n.call(page, "").status, 200)
	})
}

func TestListsWaitTheirTurnAndOtherReadsDoNot(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.server.limits.turns = limit.TurnsOf(1, 1)
		end := must(n.server.limits.turns.Take(t.Context(), "another agent"))
		wantProblem(t, n.call("GET /v1/findings", ""), 503, "")
		equal(t, "the status", n.call("GET /v1/status", "").status, 200)
		time.AfterFunc(time.Second, end)
		equal(t, "once one ends", n.call("GET /v1/claims", "").status, 200)
	})
}

func TestADrainMayTakeLongerWithALargerPool(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.mesh.drainTakes = heartbeat + time.Second
		wantFields(t, n.call("POST /v1/drain", "", "Operator-Token: operator\r\n"), 200, `{"drained":false}`)
		orphans := toJSON(batchRequest{slices.Repeat([]client.Request{relay(absentID(1))}, client.MaxBatch)})
		for range 48 {
			time.Sleep(time.Second) // or the claims would be the same
			equal(t, "a batch", n.call("POST /v1/claims/batch", orphans).status, 200)
		}
		reply := n.call("POST /v1/drain", "", "Operator-Token: operator\r\n")
		wantFields(t, reply, 200, `{"drained":true}`)
		equal(t, "the reply's start", reply.text[:2], " {")
	})
}

func TestOnlyABusyStreamHoldsEventsBack(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		next := n.events("/v1/feed")
		next()
		waitFor := func(claims int) time.Duration {
			time.Sleep(time.Second)
			since := time.Now()
			n.call("POST /v1/claims/batch", toJSON(batchRequest{slices.Repeat([]client.Request{observe("s", "v")}, claims)}))
			for range claims {
				next()
			}
			return time.Since(since)
		}
		equal(t, "one claim on a quiet node", waitFor(1), 0)
		equal(t, "a wave", waitFor(200), 0)
		equal(t, "a smaller wave", waitFor(100), 0)
		equal(t, "one claim after them", waitFor(1), longestHold)
		equal(t, "and the next", waitFor(1), 0)
		equal(t, "several", waitFor(several), 0)
		since := time.Now()
		n.call("POST /v1/claims", toJSON(observe("s", "w")))
		next()
		equal(t, "one just behind them", time.Since(since), stepGap)
	})
}

func TestASteadySlowReaderGetsAWholeReply(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		for i := range 24 {
			n.call("POST /v1/claims", fmt.Sprintf(`{"kind":"observe","subject":"s%d","body":%q}`, i, strings.Repeat("b", 64<<10)))
		}
		for _, request := range []string{"GET /v1/claims", "GET /v1/blocks"} {
			body, began := must(http.ReadResponse(n.ask(request, 0, ""), nil)).Body, time.Now()
			var err error
			for ; err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, body, 20_000)
			}
			if took := time.Since(began); err != io.EOF || took < patience*3/2 {
				t.Errorf("%s: %v after %v", request, err, took)
			}
		}
	})
}

// Linux shows a reader's progress only in steps of up to 544 KiB, which take 109 s at 5 KB a second.
func TestAReaderIsGivenTimeForWhatItsKernelHasTaken(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		for i := range 24 {
			n.call("POST /v1/claims", fmt.Sprintf(`{"kind":"observe","subject":"s%d","body":%q}`, i, strings.Repeat("b", 64<<10)))
		}
		for _, request := range []string{"GET /v1/claims", "GET /v1/blocks"} {
			for pause, whole := range map[time.Duration]bool{112 * time.Second: true, 200 * time.Second: false} {
				body := must(http.ReadResponse(n.ask(request, 0, ""), nil)).Body
				var err error
				for ; err == nil; time.Sleep(pause) {
					_, err = io.CopyN(io.Discard, body, 544<<10)
				}
				equal(t, fmt.Sprint(request, " is whole with pauses of ", pause), err == io.EOF, whole)
			}
		}
	})
}

func TestTheLatencyOfEachCallIsAMetric(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.mesh.onConfirm.Store(new(func(context.Context) { time.Sleep(300 * time.Millisecond) }))
		n.call("POST /v1/claims", plainObservation)
		n.call("POST /v1/claims", "{}")
		n.call("GET /v1/blocks", "")
		metrics := n.call("GET /metrics", "").text
		for _, want := range []string{`{call="publish",le="0.25"} 1`, `{call="publish",le="0.5"} 2`} {
			equal(t, want, strings.Contains(metrics, "echomem_request_seconds_bucket"+want), true)
		}
		equal(t, "an export is timed", strings.Contains(metrics, "export-blocks"), false)
	})
}
