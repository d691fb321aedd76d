package api

import (
	"bufio"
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

// endings end ann's token, and give the status that it then gets.
var endings = map[int]func(*testNode){
	http.StatusUnauthorized: func(n *testNode) { must(n.server.Registry.Add(must(n.lab.Authority.EnrolAgent("ann", "n0")).Record())) },
	http.StatusForbidden:    func(n *testNode) { must(n.server.Registry.Add(must(n.lab.Authority.RevokeAgent("ann")))) },
}

func TestARequestThatOutlivesItsTokenStoresNothing(t *testing.T) {
	for status, end := range endings {
		for _, path := range []string{"/v1/claims", "/v1/claims/batch", "/v1/blocks"} {
			withPipedNode(t, func(t *testing.T, n *pipedNode) {
				body, target := plainObservation, n.store
				switch path {
				case "/v1/claims/batch":
					body = `{"claims":[` + body + `]}`
				case "/v1/blocks":
					n.call("POST /v1/claims", body)
					body = n.call("GET /v1/blocks", "").text
					empty := n.openOn(disktest.New())
					n.server.Collector, target = empty.server.Collector, empty.store
				}
				ours, theirs := net.Pipe()
				defer func() { _ = ours.Close() }()
				n.conns <- theirs
				must(fmt.Fprintf(ours, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n ", path, n.keys["ann"].Token, len(body)+1))
				synctest.Wait()
				end(n.testNode)
				must(io.WriteString(ours, body))
				wantProblem(t, replyOf(must(http.ReadResponse(bufio.NewReader(ours), nil))), status, "Authorization")
				equal(t, "claims after "+path, target.Stats().Claims, 0)
			})
		}
	}
}

func TestAReplyEndsWithItsToken(t *testing.T) {
	claims := toJSON(batchRequest{slices.Repeat([]client.Request{{Kind: client.Observe, Subject: "s", Body: strings.Repeat("b", 10_000)}}, 100)})
	for _, end := range endings {
		for request, body := range map[string]string{"GET /v1/blocks": "", "GET /v1/claims": "", "POST /v1/claims/batch": claims} {
			withPipedNode(t, func(t *testing.T, n *pipedNode) {
				n.call("POST /v1/claims/batch", claims)
				reply := must(http.ReadResponse(n.ask(request, len(body), body), nil))
				defer func() { _ = reply.Body.Close() }()
				end(n.testNode)
				if got, err := io.Copy(io.Discard, reply.Body); err == nil || got > 2*chunkBytes {
					t.Errorf("%s: %d bytes came after the token had ended (%v)", request, got, err)
				}
			})
		}
	}
}

func TestAReadThatWaitsPastItsTokenIsRefused(t *testing.T) {
	for status, end := range endings {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			n.server.limits.turns = limit.TurnsOf(1, 2)
			endTurn := must(n.server.limits.turns.Take(t.Context(), "ann"))
			reply := n.ask("GET /v1/findings", 0, "")
			synctest.Wait()
			end(n.testNode)
			endTurn()
			wantProblem(t, replyOf(must(http.ReadResponse(reply, nil))), status, "Authorization")
		})
	}
}

func TestARecordThatEndsItsCallersTokenIsAnswered(t *testing.T) {
	n := newTestNode(t)
	equal(t, "added", must(n.ann.AddRecords(t.Context(), n.lab.RevokeAgent("ann"))).Added, 1)
}

func TestAStalledBodyIsGivenUpAfterOneWait(t *testing.T) {
	for _, request := range []string{"POST /v1/claims", "POST /v1/claims/batch", "POST /v1/blocks", "POST /v1/records"} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			began := time.Now()
			equal(t, request, replyOf(must(http.ReadResponse(n.ask(request, 100, "{"), nil))).status, http.StatusServiceUnavailable)
			equal(t, request, time.Since(began), patience)
		})
	}
}

func TestTheOperatorsTokenIsNotPublished(t *testing.T) {
	n := newTestNode(t)
	config := n.server.Config
	config.OperatorToken = "any long random text"
	newServer(config)
	wantProblem(t, n.post("/v1/claims", `{"kind":"observe","subject":"s","body":"Operator-Token: any long random text"}`), 422, "body")
}

func TestARetiredNodeTakesNoClaims(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		retire := func(name string) { must(n.server.Registry.Add(must(n.lab.Authority.Retire(name)))) }
		heir := must(n.lab.Authority.EnrolNode("heir"))
		must(n.server.Registry.Add(heir.Record(), must(heir.Address("heir:7401", "heir"))))
		ours, theirs := net.Pipe()
		defer func() { _ = ours.Close() }()
		n.conns <- theirs
		must(fmt.Fprintf(ours, "POST /v1/claims HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n ", n.keys["ann"].Token, len(plainObservation)+1))
		synctest.Wait()
		retire("n0")
		must(io.WriteString(ours, plainObservation))
		wantProblem(t, replyOf(must(http.ReadResponse(bufio.NewReader(ours), nil))), http.StatusForbidden, "")
		for _, request := range []string{"POST /v1/claims", "POST /v1/claims/batch", "POST /v1/blocks"} {
			wantProblem(t, n.call(request, plainObservation), http.StatusForbidden, "")
		}
		equal(t, "claims", n.store.Stats().Claims, 0)
		equal(t, "an export", n.call("GET /v1/blocks", "").status, http.StatusOK)

		for _, member := range n.server.Registry.View().Roster() {
			retire(member.Name)
		}
		n.call("POST /v1/claims", plainObservation)
		equal(t, "claims in a lab whose nodes are all retired", n.store.Stats().Claims, 1)
	})
}
