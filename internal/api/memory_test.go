package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/test/lengthy"
)

// escaped is the longest body, which JSON makes six times longer.
var escaped = strings.Repeat("\x01", claim.MaxBody)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// begin sends the head of a request, and leaves the rest to its caller.
func (n *pipedNode) begin(agent, request string, length int) net.Conn {
	ours, theirs := net.Pipe()
	n.t.Cleanup(func() { _ = ours.Close() })
	n.conns <- theirs
	must(fmt.Fprintf(ours, "%s HTTP/1.1\r\nHost: node\r\nTE: trailers\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", request, n.keys[agent].Token, length))
	return ours
}

// send does not wait for the node to read the body.
func (n *pipedNode) send(agent, request, body string) net.Conn {
	conn := n.begin(agent, request, len(body))
	if body != "" {
		go func() { _, _ = io.WriteString(conn, body) }()
	}
	return conn
}

func replyOn(conn net.Conn) rawReply {
	return replyOf(must(http.ReadResponse(bufio.NewReader(conn), nil)))
}

func (n *pipedNode) publishLargest() (id, finding string) {
	large := client.Request{Kind: client.Observe, Subject: "large", Body: escaped}
	for i := range claim.MaxEvidence {
		large.Evidence = append(large.Evidence, client.Evidence{URI: fmt.Sprintf("s3://%08000d", i)})
	}
	reply := n.call("POST /v1/claims", toJSON(large))
	return reply.json["id"].(string), reply.json["finding"].(string)
}

func batchOf(n int, r client.Request) string {
	return toJSON(batchRequest{slices.Repeat([]client.Request{r}, n)})
}

// Each call is left where it holds the most: at its flush, and then with a reply that nobody reads.
func TestCallsThatWaitHoldNoMoreThanTheirShare(t *testing.T) {
	lengthy.Test(t)
	const calls, most = 200, 80 << 20
	for _, request := range []string{
		"POST /v1/claims", "POST /v1/claims?missing=refuse", "POST /v1/claims/batch",
		"GET /v1/watch?min_count=1", "GET /v1/claims/ID", "GET /v1/claims/ID/block", "GET /v1/claims/ID/explain", "GET /v1/findings?subject=large",
	} {
		test := func(t *testing.T, n *pipedNode) {
			id, _ := n.publishLargest()
			var body string
			if strings.HasSuffix(request, "batch") {
				body = batchOf(1, relay(id))
			} else if strings.HasPrefix(request, "POST") {
				body = toJSON(relay(id))
			}
			flushed, before := make(chan struct{}), liveBytes()
			n.mesh.onConfirm.Store(new(func(context.Context) { <-flushed }))
			var conns []net.Conn
			for range calls {
				conns = append(conns, n.send("ann", strings.Replace(request, "ID", id, 1), body))
				time.Sleep(time.Millisecond)
				if strings.Contains(request, "watch") {
					must(conns[len(conns)-1].Read(make([]byte, 4096))) // its headers
				}
			}
			synctest.Wait()
			held := liveBytes() - before
			close(flushed)
			time.Sleep(time.Second)
			if held = max(held, liveBytes()-before); held > most {
				t.Errorf("%d of %s hold %d MiB", calls, request, held>>20)
			}
			equal(t, "another agent's relay", replyOn(n.send("bob", "POST /v1/claims", toJSON(relay(id)))).json["body"] == escaped, true)
			equal(t, "its own small publish", n.call("POST /v1/claims", plainObservation).status, 201)
			if body != "" { // what is stored is never refused
				answers := make(chan bool)
				for _, conn := range conns {
					go func() {
						reply := must(http.ReadResponse(bufio.NewReader(conn), nil))
						answers <- must(io.Copy(io.Discard, reply.Body)) > claim.MaxBody && reply.StatusCode < 300
					}()
				}
				for range conns {
					equal(t, request+" is answered", <-answers, true)
				}
			}
			for _, conn := range conns {
				_ = conn.Close()
			}
			synctest.Wait()
			l := &n.server.limits
			equal(t, "left unpaid", l.bodies.InUse()+l.announced.InUse()+l.replies.InUse()+l.results.InUse()+l.events.InUse(), 0)
		}
		t.Run(request, func(t *testing.T) { withPipedNode(t, test) })
	}
}

// Each kind of call is made by one agent and then by several, past what the manual allows them, and left where it holds the most.
// The figures are the manual's, with a fifth more and 64 KiB for each call. The least shows that the calls did fill their budget.
func TestEachBudgetBoundsOneAgentAndAllTogether(t *testing.T) {
	lengthy.Test(t)
	agents, batch := []string{"a", "b", "c", "d", "e", "f"}, batchOf(320, largeItem)
	for _, c := range []struct {
		request            string
		calls              int
		assured, most, all int64 // in MiB
	}{
		{"GET /v1/claims/ID", 120, 8, 64, 128},
		{"GET /v1/watch?min_count=1", 120, 4, 32, 64},
		{"POST /v1/claims", 60, 4, 16, 32},
		{"POST /v1/claims/batch", 10, 8, 132, 156},
	} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			t.Cleanup(func() { time.Sleep(time.Second) }) // net/http lingers over a body that was cut short
			id, _ := n.publishLargest()
			before := liveBytes()
			for i, agent := range agents {
				for range c.calls {
					switch c.request {
					case "POST /v1/claims":
						n.send(agent, c.request, toJSON(relay(id)))
					case "POST /v1/claims/batch": // all but its last byte, in pieces so that no caller has a copy
						conn := n.begin(agent, c.request, len(batch)+1)
						go func() { _, _ = io.Copy(conn, io.LimitReader(strings.NewReader(batch), maxBatchBytes)) }()
					case "GET /v1/claims/ID":
						n.send(agent, "GET /v1/claims/"+id, "")
					default:
						must(n.send(agent, c.request, "").Read(make([]byte, 4096))) // its headers
					}
					time.Sleep(time.Millisecond)
				}
				if i > 0 && i < len(agents)-1 {
					continue
				}
				least, most := c.most/2, c.most
				if i > 0 {
					least, most = c.all/2, c.all+int64(i)*c.assured
				}
				synctest.Wait()
				if held := (liveBytes() - before) >> 20; held < least || held > most+most/5+int64((i+1)*c.calls/16) {
					t.Errorf("%s from %d agents holds %d MiB, where %d are allowed", c.request, i+1, held, most)
				}
			}
		}, agents...)
	}
}

func TestAReplyIsEncodedOnlyIfThereIsRoomOrItIsAlone(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.call("POST /v1/claims/batch", batchOf(64, client.Request{Kind: client.Observe, Subject: "s", Body: escaped}))
		n.server.limits.replies.Most = 1 << 20
		first := must(http.ReadResponse(n.ask("GET /v1/claims", 0, ""), nil))
		defer func() { _ = first.Body.Close() }()
		equal(t, "a page that is alone, and over its agent's share", first.StatusCode, 200)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		wantProblem(t, n.call("GET /v1/claims", ""), 429, "")
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 20<<20 {
			t.Errorf("a page that was refused took %d MiB", took>>20)
		}
	})
}

func TestAPageCountsTheTextThatItsRelaysDrop(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		id, _ := n.publishLargest()
		n.call("POST /v1/claims/batch", batchOf(100, relay(id, "body", "evidence")))
		if listed := len(n.call("GET /v1/claims", "").json["claims"].([]any)); listed > 10 {
			t.Errorf("a page keeps the largest block alive %d times", listed)
		}
	})
}

func TestABatchPaysForTheTextThatItTakesFromAFinding(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		_, finding := n.publishLargest()
		n.server.limits.bodies.Most = 4 << 20
		joining := client.Request{Kind: client.Observe, Finding: finding}
		wantProblem(t, replyOn(n.send("ann", "POST /v1/claims/batch", batchOf(100, joining))), 429, "")
		wantFields(t, n.call("GET /v1/status", ""), 200, `{"claims":1}`)
		equal(t, "a smaller one", n.call("POST /v1/claims/batch", batchOf(5, joining)).status, 200)
	})
}

// padded is a batch of one claim, and so many spaces.
func padded(spaces int) string {
	return strings.Repeat(" ", spaces) + `{"claims":[` + plainObservation + `]}`
}

func TestBodiesThatAreOnlyAnnouncedKeepNobodyOut(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.begin("bob", "POST /v1/claims/batch", maxBatchBytes)
		n.begin("cat", "POST /v1/claims/batch", maxBatchBytes)
		synctest.Wait()
		equal(t, "a large batch", replyOn(n.send("ann", "POST /v1/claims/batch", padded(30<<20))).status, 200)
	})
}

func TestASlowLargeBodyGivesWayOnlyToOthers(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.server.limits.bodies.All = 16 << 20
		body := padded(6 << 20)
		slow := n.begin("bob", "POST /v1/claims/batch", len(body))
		must(io.WriteString(slow, body[:6<<20]))
		for range 10 {
			time.Sleep(patience / 2)
			must(io.WriteString(slow, " "))
		}
		synctest.Wait()
		wantProblem(t, replyOn(n.send("ann", "POST /v1/claims/batch", body)), 429, "")
		must(io.WriteString(slow, " "))
		wantProblem(t, replyOn(slow), 429, "")
		equal(t, "the other's next try", replyOn(n.send("ann", "POST /v1/claims/batch", body)).status, 200)
	})
}

func TestOfBodiesThatOutgrowTheBudgetTogetherOneIsTaken(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.server.limits.bodies.All = 20 << 20
		body, statuses := padded(12<<20), make(chan int)
		var conns []net.Conn
		for _, agent := range []string{"ann", "bob", "cat"} {
			conn := n.begin(agent, "POST /v1/claims/batch", len(body))
			conns = append(conns, conn)
			go func() { statuses <- replyOn(conn).status }()
			synctest.Wait()
		}
		for part := range slices.Chunk([]byte(body), chunkBytes) {
			for _, conn := range conns {
				must(conn.Write(part))
			}
		}
		equal(t, "the answers", fmt.Sprint(slices.Sorted(slices.Values([]int{<-statuses, <-statuses, <-statuses}))), "[200 429 429]")
	})
}

func TestUnreadResultsPayOnlyForTheTextThatTheyKeep(t *testing.T) {
	for _, c := range []struct {
		name, query string
		orphans     bool
	}{{"stored", "", false}, {"refused", "?missing=refuse", true}, {"pending", "", true}} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			n.server.limits.bodies.All = 24 << 20
			item := largeItem
			if c.orphans {
				item.Kind, item.Parents = client.Derive, []string{n.idElsewhere(earlierObservation())}
			}
			body, before := batchOf(largeItems, item), liveBytes()
			must(n.send("bob", "POST /v1/claims/batch"+c.query, body).Read(make([]byte, 1)))
			synctest.Wait()
			if held := liveBytes() - before; c.name == "refused" && held > n.server.limits.bodies.InUse() {
				t.Errorf("refused claims hold %d MiB, which is more than is paid for", held>>20)
			}
			runtime.KeepAlive(body)
			status := replyOn(n.send("ann", "POST /v1/claims/batch", padded(10<<20))).status
			equal(t, "another's batch is refused beside "+c.name+" results", status == 429, false)
		})
	}
}

func TestAPendingResultThatIsReadLateIsAsItWasFlushedOrIsRefused(t *testing.T) {
	for _, purge := range []bool{false, true} {
		n, parent, heal := cutOff(t)
		item := largeItem
		item.Kind, item.Parents, item.At = client.Derive, []string{parent}, time.Now()
		want := toJSON(n.publish(n.ann, item))
		n.mesh.onConfirm.Store(new(func(context.Context) {
			n.mesh.onConfirm.Store(nil)
			if purge {
				must(n.store.PurgePending(""))
			} else {
				heal(n)
			}
		}))
		result := must(n.ann.PublishBatch(t.Context(), []client.Request{item}))[0]
		if purge {
			equal(t, "a purged claim's status", result.Error.Status, http.StatusServiceUnavailable)
		} else {
			equal(t, "it is as it was", toJSON(result.Claim) == want, true)
		}
	}
}
