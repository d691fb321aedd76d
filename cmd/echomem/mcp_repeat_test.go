package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

// A fault is the status with which a proxy answers the next request whose path has an ending.
type fault struct {
	ending string
	status int
}

// owed is a refilled node's answer to an older request, while another node is down.
var owed = fault{"/claims", http.StatusServiceUnavailable}

// connectThroughFaults connects a node's first agent through a proxy, whose failures ask for a longer wait than any client has.
func connectThroughFaults(t *testing.T, node *cluster.Process) (mcpAgent, chan<- fault) {
	address, err := url.Parse(node.Node.API)
	must(t, err)
	proxy, faults := httputil.NewSingleHostReverseProxy(address), make(chan fault, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case f := <-faults:
			if strings.HasSuffix(r.URL.Path, f.ending) && (r.Method == http.MethodPost) == (f.ending == "/claims") {
				w.Header().Set("Retry-After", "3600")
				if w.WriteHeader(f.status); f == owed {
					_, _ = fmt.Fprintf(w, `{"type":%q,"field":"default_at","detail":"it needs every other node"}`, client.ProblemUndecided)
				}
				return
			}
			faults <- f
		default:
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return connectAgent(t, &cluster.Process{Node: cluster.Node{API: server.URL, Agents: node.Node.Agents}}, 0), faults
}

func TestMCPKnowsWhenARepeatedCallIsNew(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	seen := func(t *testing.T, uri string) object {
		return object{"subject": t.Name(), "verdict": "bad", "evidence": []object{{"uri": uri}}}
	}
	byHTTP := func(t *testing.T, agent int) client.Claim {
		c, err := node.Node.Client(agent).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: t.Name(), Verdict: "bad", Evidence: []client.Evidence{{URI: "s3://log"}}})
		must(t, err)
		return c
	}
	lost := fault{"/claims", http.StatusBadGateway}
	for name, test := range map[string]func(*testing.T, mcpAgent, chan<- fault){
		"a refused observation meets the guard again": func(t *testing.T, ann mcpAgent, _ chan<- fault) {
			hearsay := object{"finding": claim.FindingOf(t.Name(), "bad", "").String(), "evidence": []object{{"uri": "s3://log"}}}
			ann.refused("observe", hearsay)
			byHTTP(t, 1)
			ann.refused("observe", hearsay, "use relay")
		},
		"a retraction after a retried observation": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			withdraw := object{"parent": ann.call("observe", seen(t, "1"), "Count 1")["id"]}
			faults <- lost
			ann.refused("observe", seen(t, "2"), "repeating the same call")
			ann.call("retract", withdraw, "Count 0")
			ann.call("observe", seen(t, "2"), "Count 1")
			ann.call("retract", withdraw, "Count 0")
		},
		"a retraction after a claim by another route": func(t *testing.T, ann mcpAgent, _ chan<- fault) {
			withdraw := object{"parent": byHTTP(t, 0).ID}
			ann.call("retract", withdraw, "Count 0")
			byHTTP(t, 0)
			ann.call("retract", withdraw, "Count 0")
		},
		"an observation that has expired": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			first := ann.call("observe", seen(t, "1"), "Count 1")["id"]
			faults <- (fault{"/claims", http.StatusGone})
			if ann.call("observe", seen(t, "1"), "Count 1")["id"] == first {
				t.Error("it has the old id")
			}
		},
		"an observation that a refill has lost": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			first := ann.call("observe", seen(t, "1"), "Count 1")["id"]
			faults <- owed
			if ann.call("observe", seen(t, "1"), "Count 1")["id"] == first {
				t.Error("it has the old id")
			}
		},
		"a resolve with no answer waits after a refill": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			fix := object{"finding": byHTTP(t, 1).Finding}
			for _, f := range []fault{lost, owed} {
				faults <- f
				ann.refused("resolve", fix, "repeating the same call")
			}
		},
		"a resolve that failed is undone by its one id": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			fix := object{"finding": byHTTP(t, 1).Finding}
			faults <- lost
			ann.refused("resolve", fix, "repeating the same call")
			byHTTP(t, 2)
			undone := ann.call("retract", object{"parent": ann.call("resolve", fix, "Count 2")["id"]}, "Count 2")
			if dig(undone, "finding", "open_count") != 2.0 {
				t.Errorf("after the undo: %v", undone)
			}
		},
		"a failed count is read again": func(t *testing.T, ann mcpAgent, faults chan<- fault) {
			relay := object{"parent": byHTTP(t, 1).ID}
			faults <- fault{"/explain", http.StatusBadGateway}
			ann.call("relay", relay, "Count 1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			ann, faults := connectThroughFaults(t, node)
			test(t, ann, faults)
		})
	}
}

func TestMCPTellsACopierBeyondTheListThatItDoesNotCount(t *testing.T) {
	t.Parallel()
	const copied = `{"id":"c","status":"stored","kind":"derive","agent":"ann","finding":"f","stands":false,"reason":"borrowed"}`
	ann := connectToReplies(t, map[string]fixedReply{
		"POST /v1/claims": {http.StatusCreated, copied},
		"GET /v1/claims":  {http.StatusOK, `{"claims":[` + copied + `]}`},
		"/v1/findings/":   {http.StatusOK, `{"more":true,"uncounted":[{"origin":"bob","reason":"borrowed"}]}`},
	})
	ann.call("derive", object{"parents": []any{"0000000000000001-" + strings.Repeat("ab", 32)}}, "Count 0", "is not in the count")
}

func TestMCPAnswersEachRequestUnderItsOwnID(t *testing.T) {
	t.Parallel()
	c := connectByLine(t, startMCPLab(t, 1)[0], "2025-03-26")
	const ping = `{"jsonrpc":"2.0","id":%v,"method":"ping"}`
	for _, id := range []string{"9007199254740993", "1.5"} {
		_, err := fmt.Fprintf(c.in, ping+"\n", id)
		must(t, err)
		if reply, _ := c.out.ReadString('\n'); !containsAll(reply, []string{`"id":` + id, `"error"`}) {
			t.Errorf("%s got %s", id, reply)
		}
	}
	// A late ping ends the wait for a line that gets no answer.
	for line, want := range map[string]string{
		`{"jsonrpc":"2.0","id":7}`: "no method",
		"[" + fmt.Sprintf(ping, 5) + `,{"jsonrpc":"2.0","method":"notifications/cancelled","params":{"requestId":1}}]`: "id:5",
	} {
		silent := time.AfterFunc(scriptWait, func() { _, _ = io.WriteString(c.in, fmt.Sprintf(ping, 9)+"\n") })
		if reply := fmt.Sprint(c.ask(line)); !strings.Contains(reply, want) {
			t.Errorf("%s got %s", line, reply)
		}
		silent.Stop()
	}
}
