//go:build linux

package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1, Binary: lab.SkewableBinary(t)})
	a := agentOf(t, l, 0, 0)
	old := a.observeAgo(100*time.Hour, 1)
	a.publish(observation("young"))
	daily(l, 2*time.Second)
	awaitExpired(t, l, old[0], 0)
	l.Stop(0)
	l.Skew(0, -200*time.Hour)
	l.Start(0)
	l.AwaitReady(0)
	wantProblem(t, a.try(http.MethodPost, "/v1/claims", observation("slow"), nil), http.StatusServiceUnavailable)
	l.Administer(0, "retain", "--now")
	eventually(t, "a publish", func() bool {
		return a.try(http.MethodPost, "/v1/claims", observation("vouched for"), nil).Code == http.StatusCreated
	})
}

func TestAnExpiredClaimIsGoneUnderALooserPolicyEvenOnANewDisk(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	old := a.observeAgo(100*time.Hour, 1)[0]
	a.publish(observation("young"))
	daily(l, time.Second)
	awaitExpired(t, l, old, l.All()...)
	l.Administer(0, "retain", "--all")
	l.Await("no horizon", func(s httpapi.Status) bool { return s.Horizon == "" }, l.All()...)
	l.Stop(2)
	l.Wipe(2)
	l.Start(2)
	l.AwaitReady(l.All()...)
	for node := range l.Nodes {
		same(t, "the status of the claim", codeOf(t, l, node, old), http.StatusGone)
		wantProblem(t, agentOf(t, l, node, 0).try(http.MethodPost, "/v1/claims", relayOf(old), nil), http.StatusGone)
	}
}

func TestHalfALabSaysThatExpiryWaitsUntilTheRestIsRetired(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	old := a.observeAgo(100*time.Hour, 1)[0]
	a.publish(observation("young"))
	l.Stop(1)
	l.Await("alone", func(s httpapi.Status) bool { return s.Connected == 1 }, 0)
	daily(l, time.Second)
	if warnings := fmt.Sprint(get[object](a, "/v1/status")["warnings"]); !strings.Contains(warnings, "expiry waits") {
		t.Errorf("the warnings are %s", warnings)
	}
	l.Administer(0, "retire", l.Nodes[1].Name)
	awaitExpired(t, l, old, 0)
}
