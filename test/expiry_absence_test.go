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

func TestWitnessesMeetAfterAnUnevenSplitThatOutlastsTheGrace(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		a := agentOf(t, l, 0, 0)
		awaitWhole(l)
		l.Split(2)
		seen := a.publish(dated(observation("one on each side"), 100*time.Hour))
		agentOf(t, l, 2, 0).publishAs(httpapi.Local, dated(observation("one on each side"), 100*time.Hour))
		lone := a.observeAgo(100*time.Hour, 1)[0]
		a.publish(observation("young"))
		daily(l, time.Second)
		eventually(t, "a warning", func() bool {
			return strings.Contains(fmt.Sprint(get[object](a, "/v1/status")["warnings"]), "expiry waits while over a tenth")
		})
		time.Sleep(10 * time.Second) // twice the wait for an absent node
		same(t, "the lone claim during the split", codeOf(t, l, 0, lone), http.StatusOK)
		l.Heal()
		awaitExpired(t, l, lone, l.All()...)
		for node := range l.Nodes {
			eventually(t, "both witnesses", func() bool {
				var f httpapi.Finding
				return agentOf(t, l, node, 0).try(http.MethodGet, "/v1/findings/"+seen.Finding, nil, &f).Code == http.StatusOK && f.Count == 2
			})
		}
	})
}

// The node was down as the policy was signed, and takes a relay before it hears of that.
func TestAClaimWhoseParentHasExpiredIsStrandedUntilThatIsRestored(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a, late := agentOf(t, l, 0, 0), agentOf(t, l, 2, 0)
	l.Stop(2)
	parent := a.observeAgo(100*time.Hour, 1)[0]
	block := get[httpapi.Block](a, "/v1/claims/"+parent+"/block")
	a.publish(observation("young"))
	dailyDespiteAbsences(l, time.Second)
	awaitExpired(t, l, parent, 0, 1)
	l.Stop(0, 1)
	l.Start(2)
	l.Await("listening", listening, 2)
	relay := late.publishAs(httpapi.Pending, relayOf(parent))
	young := late.publishAs(httpapi.Pending, relayOf(oldID(0, 1)))
	l.Start(0, 1)
	l.Await("one of each", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Pending == 1 && s.Stranded == 1 }, 2)
	read := func(id string) httpapi.Reply {
		return late.try(http.MethodGet, "/v1/claims/"+id+"?stale=true", nil, nil)
	}
	wantProblem(t, read(relay.ID), http.StatusGone, "from before this node's horizon")
	same(t, "it is stranded", read(relay.ID).Stranded(), true)
	same(t, "the claim on a young parent", read(young.ID).Code, http.StatusAccepted)

	l.Administer(0, "retain", "--all")
	l.Await("no horizon", func(s httpapi.Status) bool { return s.Horizon == "" }, l.All()...)
	l.Await("the same with no policy", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Pending == 1 && s.Stranded == 1 }, 2)
	eventually(t, "the relay to be stranded still", func() bool { return read(relay.ID).Stranded() })
	late.importBlocks(block)
	eventually(t, "the relay to be accepted", func() bool { return read(relay.ID).Code == http.StatusOK })
}

func TestALoneWitnessWithAKeptVerdictMeetsItsSecond(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	sighting := func(verdict string) httpapi.Request {
		return httpapi.Request{Kind: httpapi.Observe, Subject: "png", Verdict: verdict}
	}
	first, benign := a.publish(dated(sighting("exploitable"), 100*time.Hour)), a.publish(dated(sighting("benign"), 100*time.Hour))
	a.publish(observation("young"))
	retain(l, time.Second, "--claims", "1", "--keep-verdict", "Exploitable")
	awaitExpired(t, l, benign.ID, 0)
	retain(l, time.Second, "--at-least", "23h")
	if shown := string(l.MustRun(a.Client, "retain")); !strings.Contains(shown, `"exploitable"`) {
		t.Errorf("after another flag has changed, the policy is: %s", shown)
	}
	if said := string(l.Administer(0, "retain", "--keep-verdict=", "--dry-run")); !strings.Contains(said, "1 claim,") {
		t.Errorf("without the verdict, a dry run says: %s", said)
	}
	agentOf(t, l, 0, 1).publish(sighting("exploitable"))
	same(t, "the count", a.finding(first.Finding).Count, 2)
}
