package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/publish"
)

// cutOff returns a node that lacks a claim which is dated a minute ahead, that claim's id, and a way to bring it.
func cutOff(t *testing.T) (n *testNode, parent string, heal func(*testNode)) {
	far := newTestNode(t)
	ahead := observe("far", "v")
	ahead.At = time.Now().Add(time.Minute)
	parent = far.publish(far.bob, ahead).ID
	blocks := strings.Join(far.exportLines(), "\n")
	return far.restartOn(disktest.New()), parent, func(n *testNode) {
		for n.importText(blocks); must(n.ann.Status(t.Context())).Pending > 0; {
			time.Sleep(time.Millisecond)
		}
	}
}

func clockOf(id string) time.Time { return time.UnixMicro(int64(must(claim.ParseID(id)).Clock())) }

func isMoved(c client.Claim) bool { return clockOf(c.ID).After(c.At) }

func TestAnObservationFollowsAPendingRetraction(t *testing.T) {
	for _, since := range []string{"nothing", "a restart", "its blocks came in reverse"} {
		n, parent, heal := cutOff(t)
		derived := n.publish(n.ann, derive("s", "v", parent)).ID
		retraction := n.publish(n.ann, retract(derived)).ID
		switch since {
		case "a restart":
			equal(t, "closing", n.store.Close(), nil)
			n = n.restartOn(n.disk)
		case "its blocks came in reverse":
			blocks := []string{n.get("/v1/claims/" + retraction + "/block").text, n.get("/v1/claims/" + derived + "/block").text}
			n = n.restartOn(disktest.New())
			n.importText(strings.Join(blocks, ""))
		}
		equal(t, "pending", must(n.ann.Status(t.Context())).Pending, 2)
		equal(t, "a claim in another finding is moved", isMoved(n.publish(n.ann, observe("s", "w"))), false)
		finding := n.publish(n.ann, observe("s", "v")).Finding
		equal(t, "another's claim is moved", isMoved(n.publish(n.bob, observe("s", "v"))), false)
		heal(n)
		equal(t, "the count after "+since, n.count(finding), 2)
	}
}

func TestARetractionFollowsAPendingDerivation(t *testing.T) {
	n, parent, heal := cutOff(t)
	own := n.publish(n.ann, observe("s", "v"))
	derived := n.publish(n.ann, derive("s", "v", parent))
	n.publish(n.ann, retract(own.ID))
	heal(n)
	wantFields(t, n.get("/v1/claims/"+derived.ID), 200, `{"retracted":true}`)
}

func TestARetryIsKnownOnceThePendingClaimThatItFollowedHasGone(t *testing.T) {
	for _, retracted := range []bool{false, true} {
		for _, lose := range []func(*testNode) *testNode{
			func(n *testNode) *testNode {
				wantFields(t, n.do("DELETE", "/v1/pending", nil, operatorHeader, "operator"), 200, `{"purged":2}`)
				return n
			},
			func(n *testNode) *testNode {
				blocks := strings.Join(n.exportLines(), "\n")
				n = n.restartOn(disktest.New())
				n.importText(blocks)
				return n
			},
		} {
			n, parent, _ := cutOff(t)
			n.publish(n.ann, retract(n.publish(n.ann, derive("s", "v", parent)).ID))
			request := observe("s", "v")
			request.DefaultAt = time.Now()
			first := n.publish(n.ann, request)
			if retracted {
				n.publish(n.ann, retract(first.ID))
			}
			n = lose(n)
			equal(t, fmt.Sprint("the id, if retracted is ", retracted), n.publish(n.ann, request).ID, first.ID)
			equal(t, "it counts", n.count(first.Finding) == 1, !retracted)
		}
	}
}

func TestAMistypedParentDatesNoOtherClaimOfItsBatch(t *testing.T) {
	mistyped := claim.MakeID(uint64(time.Now().Add(100*year).UnixMicro()), [32]byte{1}).String()
	for _, through := range []string{"itself", "a pending relay", "a relay in the batch"} {
		n := newTestNode(t)
		own, relayed := n.publish(n.ann, observe("s", "v")), relay(mistyped)
		relayed.At = time.Now()
		batch := []client.Request{derive("s", "v", mistyped), retract(own.ID)}
		if through != "itself" {
			batch[0].Parents = []string{n.publish(n.ann, relayed).ID}
		}
		if through == "a relay in the batch" {
			must(n.server.Store.PurgePending(""))
			batch = append([]client.Request{relayed}, batch...)
		}
		results := must(n.ann.PublishBatch(t.Context(), batch))
		wantAbout(t, "the retraction's clock, through "+through, clockOf(results[len(batch)-1].ID), time.Now())
	}
}

func TestABatchFollowsAClaimOfItsOwnWhoseParentIsFarAheadAndHeld(t *testing.T) {
	n := newTestNode(t)
	c := claim.Claim{Kind: claim.Observe, Lab: n.server.Registry.Lab(), Enrolment: n.keys["ann"].Enrolment(), Subject: "s", Verdict: "v"}
	c.At = uint64(time.Now().Add(6 * publish.MaxAhead).UnixMicro())
	block, id, err := claim.Seal(c, n.keys["ann"].Key)
	equal(t, "sealing", err, nil)
	n.post("/v1/blocks", toJSON(blockOf(id, &block)))
	must(n.ann.PublishBatch(t.Context(), []client.Request{retract(id.String()), observe("s", "v")}))
	equal(t, "the count", n.count(c.Finding().String()), 1)
}
