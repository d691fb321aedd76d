package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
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

func TestARetryIsTheSameClaimWhateverTheClockHasDoneSince(t *testing.T) {
	// A request that seems to be from the machine's clock at one attempt does not at another, as when it has aged.
	for _, ahead := range [][2]time.Duration{{10, 0}, {10, 25}, {10, 11}, {-10, 0}, {0, -10}, {-10, -30}} {
		n := newTestNode(t)
		n.publish(n.ann, retract(n.publish(n.ann, observe("s", "v")).ID))
		request := observe("s", "v")
		request.DefaultAt = time.Now()
		n.mesh.clockAhead.Store(int64(ahead[0] * time.Second))
		first := n.publish(n.ann, request)
		n.publish(n.ann, retract(first.ID))
		n.mesh.clockAhead.Store(int64(ahead[1] * time.Second))
		n.server.publisher = publish.New(n.server.publisher.Config) // as after a restart
		equal(t, fmt.Sprint("the id, with a clock ahead by ", int(ahead[0]), " s and then ", int(ahead[1])), n.publish(n.ann, request).ID, first.ID)
		equal(t, "the count", n.count(first.Finding), 0)
	}
}

func TestARetryOfAResolveIsTheSameClaimOnAStoreOfAnotherOrder(t *testing.T) {
	n := newTestNode(t)
	finding := n.publish(n.ann, observe("s", "v")).Finding
	n.publish(n.bob, late(observe("s", "v")))
	request := client.Request{Kind: client.Resolve, Finding: finding, DefaultAt: time.Now()}
	first := n.publish(n.ann, request)
	lines := n.exportLines()
	lines[0], lines[1] = max(lines[0], lines[1]), min(lines[0], lines[1])
	for range 2 {
		refilled := n.restartOn(disktest.New())
		refilled.importText(strings.Join(lines, "\n"))
		equal(t, "the id", refilled.publish(refilled.ann, request).ID, first.ID)
		lines[0], lines[1] = lines[1], lines[0]
	}
}

func TestTheRetractionOfAPendingClaimFollowsAcceptedOnes(t *testing.T) {
	far := newTestNode(t)
	parent := far.publish(far.bob, observe("far", "v")).ID
	n := far.restartOn(disktest.New())
	ahead := observe("s", "v")
	ahead.At = time.Now().Add(5 * time.Minute)
	finding := n.publish(n.ann, ahead).Finding
	n.publish(n.ann, retract(n.publish(n.ann, derive("s", "v", parent)).ID))
	n.importText(strings.Join(far.exportLines(), "\n"))
	for must(n.ann.Status(t.Context())).Pending > 0 {
		time.Sleep(time.Millisecond)
	}
	equal(t, "the count once the parent has come", n.count(finding), 0)
}

func TestAMistypedParentDatesNoAcceptedClaim(t *testing.T) {
	n := newTestNode(t)
	own := n.publish(n.ann, observe("s", "v"))
	n.publish(n.ann, derive("s", "v", claim.MakeID(uint64(time.Now().Add(100*year).UnixMicro()), [32]byte{1}).String()))
	wantAbout(t, "the retraction's clock", time.UnixMicro(int64(must(claim.ParseID(n.publish(n.ann, retract(own.ID)).ID)).Clock())), time.Now())
}

func TestARetryOfTwoResolvesWithOneTimeIsThoseTwo(t *testing.T) {
	n := newTestNode(t)
	finding := n.publish(n.ann, observe("s", "v")).Finding
	batch := []client.Request{resolve(n.publish(n.bob, observe("s", "v")).ID), {Kind: client.Resolve, Finding: finding, Body: "fixed"}}
	batch[0].DefaultAt = time.Now()
	batch[1].DefaultAt = batch[0].DefaultAt
	for range 2 {
		must(n.ann.PublishBatch(t.Context(), batch))
		equal(t, "the claims", must(n.ann.Finding(t.Context(), finding)).Claims, 4)
	}
}

func TestARetryIsTakenOnceAClockThatWasFarAheadIsPutRight(t *testing.T) {
	n := newTestNode(t)
	request := observe("s", "v")
	request.DefaultAt = time.Now().Add(2 * time.Hour)
	first := must(n.server.publisher.Publish(t.Context(), publish.Request{
		Agent: n.keys["ann"], Charge: func(int) error { return nil },
		Drafts: func(seal func(publish.Draft) error) error { // as it was read while the clock was wrong
			d := draftOf([]byte(toJSON(observe("s", "v"))), request.DefaultAt.Add(-2*time.Hour))
			d.Timing = &publish.Timing{Given: uint64(request.DefaultAt.UnixMicro()), Error: 2 * time.Hour}
			return seal(d)
		},
	}))
	equal(t, "the id", n.publish(n.ann, request).ID, first[0].ID.String())
}

func TestAnOldRequestIsNotMovedPastARetractionOnceAPolicyIsLoosened(t *testing.T) {
	n := newTestNode(t)
	held, gone := late(observe("s", "v")), late(observe("s", "v"))
	gone.DefaultAt = held.DefaultAt.Add(time.Second)
	first := n.publish(n.ann, held)
	n.publish(n.ann, retract(first.ID))
	for _, claims := range []uint64{10, 100} {
		must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: claims, Step: time.Hour})))
	}
	_, err := n.ann.Publish(t.Context(), gone)
	equal(t, "the status of one that may have expired", client.StatusCode(err), http.StatusGone)
	equal(t, "the id of one that is held", n.publish(n.ann, held).ID, first.ID)
	equal(t, "the count", n.count(first.Finding), 0)
	n.publish(n.ann, observe("s", "v"))
	equal(t, "the count after a new one", n.count(first.Finding), 1)
}
