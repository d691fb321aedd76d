package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/publish"
)

// late pins a request's time before all that a test has published.
func late(r client.Request) client.Request {
	r.DefaultAt = time.Now().Add(-time.Minute)
	return r
}

func TestARetryOfAClaimThatHadToFollowAnotherChangesNothing(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, observe("s", "v"))
	n.publish(n.ann, observe("s", "v"))
	retraction, observation := late(retract(first.ID)), late(observe("s", "v"))
	retracted, observed := n.publish(n.ann, retraction), n.publish(n.ann, observation)
	equal(t, "the retraction's id", n.publish(n.ann, retraction).ID, retracted.ID)
	equal(t, "the count", n.count(first.Finding), 1)

	n.publish(n.ann, retract(first.ID))
	equal(t, "the observation's id", n.publish(n.ann, observation).ID, observed.ID)
	equal(t, "the count", n.count(first.Finding), 0)

	observation.DefaultAt = observation.DefaultAt.Add(time.Microsecond)
	n.publish(n.ann, observation)
	equal(t, "the count after another request", n.count(first.Finding), 1)
}

func TestARetryIsKnownAfterTheRetractionThatItFollowedIsVoided(t *testing.T) {
	n := newTestNode(t)
	retraction := n.publish(n.ann, retract(n.publish(n.ann, observe("s", "v")).ID))
	request := late(observe("s", "v"))
	first := n.publish(n.ann, request)
	at := uint64(retraction.At.UnixMicro())
	must(n.server.Registry.Add(must(n.lab.Authority.Void("ann", at, at+1))))
	equal(t, "the id", n.publish(n.ann, request).ID, first.ID)
}

func TestARetriedBatchThatChangesItsMindMakesNoNewClaim(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, observe("s", "v"))
	batch := []client.Request{observe("s", "v"), retract(first.ID), observe("s", "v")}
	for i := range batch {
		batch[i].DefaultAt = first.At.Add(time.Second)
	}
	batch[2].Body = "after all"
	for range 3 {
		must(n.ann.PublishBatch(t.Context(), batch))
		f := must(n.ann.Finding(t.Context(), first.Finding))
		equal(t, "the claims and the count", [2]int{f.Claims, f.Count}, [2]int{4, 1})
	}
}

func TestARetryOfAPendingClaimIsThatClaim(t *testing.T) {
	n := newTestNode(t)
	own := n.publish(n.ann, observe("s", "v"))
	for range 2 { // the second must follow a retraction from the start
		request := late(derive("s", "v", absentID(1)))
		first := n.publish(n.ann, request)
		equal(t, "the status", first.Status, client.Pending)
		n.publish(n.ann, retract(own.ID))
		equal(t, "the id", n.publish(n.ann, request).ID, first.ID)
		n.publish(n.ann, observe("s", "v"))
	}
}

func TestARetryThatOvertakesItsFirstAttemptIsTheSameClaim(t *testing.T) {
	n := newTestNode(t)
	own := n.publish(n.ann, observe("s", "v"))
	request := late(observe("s", "v"))
	var retry client.Claim
	outcomes := must(n.server.publisher.Publish(t.Context(), publish.Request{
		Agent:  n.keys["ann"],
		Drafts: func(seal func(publish.Draft) error) error { return seal(draftOf([]byte(toJSON(request)), time.Now())) },
		Charge: func(int) error { // it is signed, and not yet stored
			n.publish(n.ann, retract(own.ID))
			retry = n.publish(n.ann, request)
			return nil
		},
	}))
	equal(t, "the id", must(claim.ParseID(retry.ID)), outcomes[0].ID)
}

// agingMesh gives an old status until a publish has waited for its second copy, and has then lost its peers.
type agingMesh struct {
	*fakeMesh
	waited context.Context
}

func (m agingMesh) Status() mesh.Status {
	status := m.fakeMesh.Status()
	if m.waited.Err() == nil {
		status.SyncedAt = status.SyncedAt.Add(-6 * time.Second)
	} else {
		status.Connected, status.Ready = 1, false
	}
	return status
}

func TestAPublishClaimsNoCoverageThatLapsedWhileItWaited(t *testing.T) {
	request := toJSON(observe("s", "v"))
	for path, body := range map[string]string{PublishPath: request, "/v1/claims/batch": `{"claims":[` + request + `]}`} {
		n := newTestNode(t)
		waited, done := context.WithCancel(t.Context())
		n.mesh.onConfirm.Store(new(func(context.Context) { done() }))
		n.server.Mesh = agingMesh{n.mesh, waited}
		reply := n.do(http.MethodPost, path, strings.NewReader(body))
		equal(t, "the coverage of "+path, reply.header.Get(client.ConnectedHeader), "1/3")
		equal(t, "it has a count", strings.Contains(reply.text, `"count"`), false)
	}
}
