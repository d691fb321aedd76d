package api

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/publish"
	"tallowreach.example/echomem/test/lengthy"
)

const largeItems = 200

var largeItem = client.Request{Kind: client.Observe, Subject: "s", Verdict: "v", Body: strings.Repeat("b", claim.MaxBody)}

// beginLargeBatch sends a batch to a lab that is behind, and waits for some seconds.
func (n *pipedNode) beginLargeBatch() (reply func() rawReply) {
	n.mesh.strained.Store(true)
	conn := n.send("ann", "POST /v1/claims/batch", batchOf(largeItems, largeItem))
	time.Sleep(11 * time.Second)
	return func() rawReply { return replyOn(conn) }
}

func TestALargeBatchIsStoredOnlyAsFastAsTheLabKeepsUp(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		began, reply := time.Now(), n.beginLargeBatch()
		if stored := n.store.Stats().Claims; stored > 8 {
			t.Errorf("%d claims were stored while the lab was behind", stored)
		}
		equal(t, "a neighbour's publish", replyOn(n.send("bob", "POST /v1/claims", plainObservation)).status, 201)
		n.mesh.strained.Store(false)
		equal(t, "stored", strings.Count(reply().text, `"status":"stored"`), largeItems)
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAClientWaitsForABatchThatTakesMinutes(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			n.conns <- theirs
			return ours, nil
		}}
		defer transport.CloseIdleConnections()
		ann := client.New("http://node", n.keys["ann"].Token, client.RetryFor(0), client.HTTPClient(&http.Client{Transport: transport}))
		n.mesh.strained.Store(true)
		began := time.Now()
		results, err := ann.PublishBatch(t.Context(), slices.Repeat([]client.Request{largeItem}, largeItems))
		if took := time.Since(began); err != nil || took < 4*time.Minute || slices.ContainsFunc(results, func(r client.Result) bool { return r.Status != client.Stored }) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestALargeBatchStopsWhenItsTokenEnds(t *testing.T) {
	for status, end := range endings {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			reply := n.beginLargeBatch()
			stored := n.store.Stats().Claims
			end(n.testNode)
			n.mesh.strained.Store(false)
			wantProblem(t, reply(), status, "Authorization")
			equal(t, "claims stored", n.store.Stats().Claims, stored)
		})
	}
}

func earlierObservation() client.Request {
	r := observe("parent", "v")
	r.At = time.Now().Add(-time.Minute)
	return r
}

// idElsewhere publishes a claim on another node, and returns its id.
func (n *pipedNode) idElsewhere(r client.Request) string {
	return must(n.openOn(disktest.New()).server.publisher.Publish(n.t.Context(), publish.Request{
		Agent: n.keys["ann"], Charge: func(int) error { return nil },
		Drafts: func(seal func(publish.Draft) error) error { return seal(draftOf([]byte(toJSON(r)), time.Now())) },
	}))[0].ID.String()
}

func TestALargeBatchMayEndWithTheParentOfItsFirstClaim(t *testing.T) {
	for _, missing := range []string{"refuse", "wait"} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			parent := earlierObservation()
			id := n.idElsewhere(parent)
			items := slices.Concat([]client.Request{relay(id)}, slices.Repeat([]client.Request{largeItem}, largeItems), []client.Request{parent})
			reply := n.call("POST /v1/claims/batch?missing="+missing, toJSON(batchRequest{items}))
			equal(t, "stored", strings.Count(reply.text, `"status":"stored"`), len(items))
			results := reply.json["results"].([]any)
			equal[any](t, "the first result", results[0].(map[string]any)["kind"], "relay")
			equal[any](t, "the last", results[len(results)-1].(map[string]any)["id"], id)
		})
	}
}

func TestARetryOfALargeBatchGoesOnFromWhatIsHeld(t *testing.T) {
	lengthy.Test(t)
	for _, status := range []string{"stored", "pending"} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			item, items := largeItem, make([]client.Request, largeItems)
			if status == "pending" {
				item.Kind, item.Parents = client.Derive, []string{n.idElsewhere(earlierObservation())}
			}
			for i := range items {
				item.At = time.Now().Add(time.Duration(i) * time.Microsecond)
				items[i] = item
			}
			body := toJSON(batchRequest{items})
			for range 5 {
				conn := n.send("ann", "POST /v1/claims/batch", body)
				must(0, conn.SetReadDeadline(time.Now().Add(time.Second)))
				if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
					equal(t, status, strings.Count(replyOf(reply).text, `"status":"`+status+`"`), largeItems)
					return
				}
				_ = conn.Close()
				synctest.Wait()
			}
			t.Errorf("five tries at a batch of %s claims had no answer", status)
		})
	}
}
