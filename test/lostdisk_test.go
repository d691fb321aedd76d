//go:build linux

package test

import (
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// The only other copy of the publisher's 201s is on a stopped node. If the
// publisher called itself ready, the operator would go on to wipe that one.
func TestALostDiskIsNotRefilledByAPeerThatWasCutOff(t *testing.T) {
	forEachLoss(t, func(t *testing.T, prepare loss) {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		lose := prepare(t, l, 0)
		l.Split(2)
		a := agentOf(t, l, 0, 0)
		time.Sleep(time.Second)
		stored := a.observeMany("s", 100)
		l.Stop(1)
		l.Kill(0)
		lose()
		l.Start(0)
		l.Heal()
		wantRefusalsFor(t, l, 12*time.Second, 0)

		l.Start(1)
		l.AwaitReady(0)
		wantHeld(a, a.name, stored)
		same(t, "drained", drains(t, l, 1, lab.Patience), true)
		l.Kill(1)
		l.Wipe(1)
		l.Start(1)
		l.AwaitAgreed(l.All()...)
		wantHeld(agentOf(t, l, 1, 0), a.name, stored)
	})
}

func TestALostDiskMakesNoMajorityWithNodesThatWereDown(t *testing.T) {
	for _, size := range []struct {
		name       string
		down, kept []int
	}{{"three", []int{1}, []int{2}}, {"five", []int{1, 2}, []int{3, 4}}} {
		t.Run(size.name, func(t *testing.T) {
			forEachLoss(t, func(t *testing.T, prepare loss) {
				l := lab.Up(t, lab.Plan{Nodes: 1 + len(size.down) + len(size.kept)})
				lose := prepare(t, l, 0)
				l.Stop(size.down...)
				a := agentOf(t, l, 0, 0)
				stored := a.observeMany("s", 100)
				l.Kill(l.All()...)
				lose()
				l.Start(append(size.down, 0)...)
				wantRefusalsFor(t, l, 10*time.Second, append(size.down, 0)...)

				l.Start(size.kept...)
				for _, node := range append(size.down, 0) {
					l.AwaitReady(node)
				}
				l.AwaitAgreed(l.All()...)
				wantHeld(a, a.name, stored)
			})
		})
	}
}

func TestTwoWipedNodesWaitForTheThird(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		a := agentOf(t, l, 0, 0)
		stored := a.observeMany("s", 100)
		awaitWhole(l)
		l.Split(2)
		l.Kill(0, 1)
		l.Wipe(0)
		l.Wipe(1)
		l.Start(0, 1)
		wantRefusalsFor(t, l, 8*time.Second, 0, 1)
		l.Kill(0, 1) // a restart must not make the empty disks count
		l.Start(0, 1)
		wantRefusalsFor(t, l, 8*time.Second, 0, 1)

		l.Heal()
		for node := range 2 {
			same(t, "the first answer", agentOf(t, l, node, 0).awaitAnswer("/v1/claims/"+stored[99], nil).Code, http.StatusOK)
		}
		l.AwaitAgreed(l.All()...)
	})
}

func TestReinstalledFoundersDoNotForgetThatTheLabGrew(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		l.Start(l.Enrol(4)...)
		awaitWhole(l)
		stored := agentOf(t, l, 5, 0).observeMany("s", 100)
		l.AwaitAgreed(l.All()...)
		l.Kill(0, 1)
		reinstall(t, l, 0)
		reinstall(t, l, 1)
		l.Split(0, 1)
		l.Start(0, 1)
		wantRefusalsFor(t, l, 6*time.Second, 0, 1)

		l.Heal()
		for node := range 2 {
			same(t, "the first answer", agentOf(t, l, node, 0).awaitAnswer("/v1/claims/"+stored[99], nil).Code, http.StatusOK)
		}
		awaitWhole(l)
	})
}

func TestAFirstStartNeedsEveryFounder(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3})
	l.Start(0, 1)
	wantRefusalsFor(t, l, 6*time.Second, 0, 1)
	wantProblem(t, agentOf(t, l, 0, 0).try(http.MethodGet, "/v1/findings", nil, nil), http.StatusServiceUnavailable, l.Nodes[2].Name)
	l.Start(2)
	awaitWhole(l)
}

func TestAPendingClaimHasASecondCopy(t *testing.T) {
	forEachLoss(t, func(t *testing.T, prepare loss) {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		lose := prepare(t, l, 0)
		l.Split(2)
		request := observation("s")
		request.At = "2026-01-01T00:00:00Z"
		parent := agentOf(t, l, 2, 0).publishAs(httpapi.Local, request)
		var child struct {
			ID, Status string
			Copies     int
		}
		agentOf(t, l, 0, 0).call(http.StatusAccepted, http.MethodPost, "/v1/claims", relayOf(parent.ID), &child)
		same(t, "status and copies", []any{child.Status, child.Copies}, []any{httpapi.Pending, 2})
		l.Kill(0, 1)
		lose()
		l.Start(0, 1)
		l.Heal()
		eventually(t, "the pending claim", func() bool {
			var c httpapi.Claim
			agentOf(t, l, 2, 0).try(http.MethodGet, "/v1/claims/"+child.ID, nil, &c)
			return c.Count != nil && *c.Count == 1
		})
	})
}

// The first attempt had to follow a retraction. The empty node holds neither, and would give the request another id.
func TestALateRetryWaitsForARefill(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a, request := agentOf(t, l, 0, 0), observation("s")
	request.DefaultAt = history.Now().String()
	retraction := httpapi.Request{Kind: httpapi.Retract, Parents: []string{a.publish(observation("s")).ID}, DefaultAt: request.DefaultAt}
	a.publish(observation("s"))
	a.publish(retraction)
	first := a.publish(request)
	l.AwaitAgreed(l.All()...)
	l.Kill(l.All()...)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	for _, retry := range []httpapi.Request{request, retraction} {
		same(t, "the status of a retried "+retry.Kind, a.try(http.MethodPost, "/v1/claims", retry, nil).Code, http.StatusServiceUnavailable)
	}
	fresh := observation("another")
	fresh.DefaultAt = history.Now().String()
	a.publishAs(httpapi.Local, fresh)

	l.Start(1, 2)
	l.AwaitReady(0)
	same(t, "the retry's id", a.publish(request).ID, first.ID)
}
