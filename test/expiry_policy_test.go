//go:build linux

package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// retain sets a policy through the first node, with steps of a second, whatever it drops.
func retain(l *lab.Lab, grace time.Duration, flags ...string) {
	l.Administer(0, append([]string{"retain", "--step", "1s", "--grace", grace.String(), "--yes"}, flags...)...)
}

func observations(prefix string, n int) []httpapi.Request {
	requests := make([]httpapi.Request, n)
	for i := range requests {
		requests[i] = observation(fmt.Sprint(prefix, " ", i))
	}
	return requests
}

func dated(r httpapi.Request, ago time.Duration) httpapi.Request {
	r.At = history.Now().Add(-ago).String()
	return r
}

// observeAgo publishes n observations, each of its own subject, that are dated some time ago.
func (a agent) observeAgo(ago time.Duration, n int) (ids []string) {
	a.t.Helper()
	requests := observations(history.Now().String(), n)
	for i := range requests {
		requests[i] = dated(requests[i], ago)
	}
	return a.batchAs(httpapi.Stored, requests...)
}

// awaitExpired waits until each of some nodes says that a claim has expired.
func awaitExpired(t *testing.T, l *lab.Lab, id string, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		eventually(t, "a claim to expire", func() bool {
			reply := agentOf(t, l, node, 0).try(http.MethodGet, "/v1/claims/"+id, nil, nil)
			return reply.Code == http.StatusGone && !reply.Stranded()
		})
	}
}

func TestRetainKeepsTheFlagsThatAreNotGiven(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	expiring, kept := a.observeAgo(100*24*time.Hour, 100), a.observeAgo(30*24*time.Hour, 100)
	retain(l, time.Second, "--claims", "10", "--at-least", "90d")
	l.Administer(0, "retain", "--claims", "20", "--yes")
	awaitExpired(t, l, expiring[0], 0)
	time.Sleep(3 * time.Second)
	wantHeld(a, a.name, kept)
	if shown := string(l.MustRun(a.Client, "retain")); !strings.Contains(shown, "20 claims") || !strings.Contains(shown, "90d") {
		t.Errorf("the policy is shown as %q", shown)
	}
}

func TestAPolicyThatDropsMuchIsRefusedWithoutYes(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	a.observeAgo(2*time.Hour, 950)
	a.observeMany("young", 50)
	said, err := l.Command(a.Client, "retain", "--claims", "20", "--at-least", "1h", "--authority", filepath.Join(l.Dir, "authority.key")).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "950 claims") || !strings.Contains(string(said), "--yes") {
		t.Errorf("got %v, and %s", err, said)
	}
	same(t, "the policy", get[object](a, "/v1/status")["policy"], nil)
}

func TestEndingAPolicyTakesTheHorizonBack(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a, export := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "export.jsonl")
	old := a.observeAgo(time.Hour, 1000)
	a.observeMany("young", 200)
	l.MustRun(a.Client, "export", export)
	retain(l, time.Second, "--claims", "200", "--at-least", "0s")
	awaitExpired(t, l, old[0], l.All()...)
	administer(l, "retain", "--all")
	l.MustRun(a.Client, "restore", export, "--dir", l.NodeDir(0))
	l.Await("no horizon", func(s httpapi.Status) bool { return s.Horizon == "" }, l.All()...)
	awaitWhole(l)
	for node := range l.Nodes {
		wantHeld(agentOf(t, l, node, 0), a.name, old)
		agentOf(t, l, node, 0).publish(dated(observation("yesterday"), 24*time.Hour))
	}
}

func TestEmptyImportsDoNotPutExpiryOff(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	old, blocks := a.observeAgo(48*time.Hour, 100), a.export()
	a.observeMany("young", 20)
	a.importBlocks(blocks[len(blocks)-1])
	retain(l, time.Second, "--claims", "10")
	eventually(t, "a claim to expire", func() bool {
		a.importBlocks()
		a.importBlocks(a.export()[0])
		return a.try(http.MethodGet, "/v1/claims/"+old[50], nil, nil).Code == http.StatusGone
	})
}

// The lab is quiet, so its horizon cannot move.
func TestRestoredClaimsExpireAgain(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a, export := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "export.jsonl")
	old := a.observeAgo(48*time.Hour, 100)
	a.observeAgo(30*time.Hour, 20)
	l.MustRun(a.Client, "export", export)
	retain(l, time.Second, "--claims", "20")
	awaitExpired(t, l, old[0], l.All()...)
	l.MustRun(a.Client, "restore", export, "--dir", l.NodeDir(0))
	a.claim(old[0])
	awaitExpired(t, l, old[0], l.All()...)
	l.Await("keeping only the newest", func(s httpapi.Status) bool { return s.Claims == 20 }, l.All()...)
}

// The marking is done at once, and the drop waits for the grace.
func TestAnOrphanThatComesBeforeADropKeepsItsParent(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	old := a.observeAgo(48*time.Hour, 100)
	absent := a.observeMany("young", 20)[0][:17] + strings.Repeat("0", 64)
	retain(l, 4*time.Second, "--claims", "10")
	time.Sleep(time.Second)
	a.publishAs(httpapi.Pending, derivation("waiting", old[0], absent))
	awaitExpired(t, l, old[1], 0)
	a.claim(old[0])
}
