//go:build linux

package test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestASecondWitnessGivesOneCountWhoeverHasDroppedTheFirst(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	first := a.publish(dated(observation("seen twice"), 48*time.Hour))
	a.observeAgo(48*time.Hour, 30_000) // so that the node that was away takes a while to work out what goes
	a.observeMany("young", 20)
	awaitWhole(l)
	l.Stop(2)
	retain(l, time.Second, "--claims", "10", "--now")
	awaitExpired(t, l, first.ID, 0, 1)
	l.Await("without the third", func(s httpapi.Status) bool { return s.Connected == 2 }, 0, 1)
	agentOf(t, l, 1, 0).publish(observation("seen twice"))
	l.AwaitAgreed(0, 1)
	l.Start(2)
	l.Await("listening", listening, 2)

	counts, answered, since := map[int]bool{}, map[int]bool{}, time.Now()
	eventually(t, "answers that cover the lab", func() bool {
		for node := range l.Nodes {
			var f httpapi.Finding
			if agentOf(t, l, node, 0).try(http.MethodGet, "/v1/findings/"+first.Finding, nil, &f).Coverage().Full() && f.Count > 0 {
				counts[f.Count], answered[node] = true, true
			}
		}
		if len(answered) < len(l.Nodes) {
			since = time.Now()
		}
		return time.Since(since) > 3*time.Second
	})
	if len(counts) != 1 {
		t.Errorf("answers that cover the whole lab gave the counts %v", counts)
	}
}

func TestWitnessesOnTwoSidesOfASplitMeetWithinTheGrace(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		a, b := agentOf(t, l, 0, 0), agentOf(t, l, 2, 0)
		old := a.observeAgo(time.Hour, 100)
		a.observeMany("young", 20)
		retain(l, 20*time.Second, "--claims", "10", "--at-least", "1s")
		awaitExpired(t, l, old[0], l.All()...)
		l.Split(2, 3)
		seen := a.publish(observation("one on each side"))
		b.publish(observation("one on each side"))
		for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(200 * time.Millisecond) {
			a.observeMany("a"+history.Now().String(), 10)
			b.observeMany("b"+history.Now().String(), 10)
		}
		l.Heal()
		awaitWhole(l)
		pushHorizon(t, l, history.Now(), l.All()...)
		for node := range l.Nodes {
			same(t, "the count", agentOf(t, l, node, 0).finding(seen.Finding).Count, 2)
		}
	})
}

func TestAVoidAfterExpiryDoesNotMakeACopyCount(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	ada, bo := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	report := func(a agent, days time.Duration) httpapi.Claim {
		r := dated(observation("reported"), days*24*time.Hour)
		r.Run = "job 17"
		return a.publish(r)
	}
	first := report(ada, 9)
	report(ada, 8)
	report(bo, 7)
	report(ada, 6)
	ada.publish(observation("reported"))
	old := ada.observeAgo(5*24*time.Hour, 100)
	ada.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10")
	awaitExpired(t, l, old[0], 0)
	at := instant(t, first.At)
	administer(l, "void", "agent", ada.name, "--since", at.Add(-time.Hour).Format(time.RFC3339), "--until", at.Add(time.Hour).Format(time.RFC3339))
	same(t, "the count", ada.finding(first.Finding).Count, 1)
}

func TestDrainHandsOverAnOldPendingClaim(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	l.Stop(0, 1, 2)
	lost := agentOf(t, l, 3, 0)
	parent := lost.publishAs(httpapi.Local, dated(observation("away"), 72*time.Hour))
	block := get[httpapi.Block](lost, "/v1/claims/"+parent.ID+"/block?stale=true")
	l.Stop(3)
	l.Start(0, 1, 2)
	l.AwaitReady(0, 1, 2)

	a, leaving := agentOf(t, l, 0, 0), agentOf(t, l, 2, 0)
	waiting := leaving.publishAs(httpapi.Pending, dated(derivation("waiting", parent.ID), 71*time.Hour))
	old := a.observeAgo(48*time.Hour, 100)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10", "--now")
	awaitExpired(t, l, old[0], 0, 1, 2)
	child := leaving.publishAs(httpapi.Pending, derivation("child", waiting.ID))
	l.Drain(2)
	l.Kill(2)
	l.Wipe(2)

	// The copies must outlive another move of the horizon, and a restart.
	later := a.observeAgo(10*time.Minute, 100)
	a.observeMany("younger", 20)
	retain(l, time.Hour, "--claims", "10", "--at-least", "1m", "--now") // since only half of the lab is left
	awaitExpired(t, l, later[0], 0, 1)
	l.Kill(0)
	l.Start(0)
	l.AwaitReady(0)
	a.importBlocks(block)
	for _, id := range []string{waiting.ID, child.ID} {
		eventually(t, "the claim to be accepted", func() bool {
			var c httpapi.Claim
			return a.try(http.MethodGet, "/v1/claims/"+id, nil, &c).Code == http.StatusOK && c.Status != httpapi.Pending
		})
	}
}

func TestARefilledNodeHasTheHorizonFromItsFirstAnswer(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 2, 0)
	old := a.observeAgo(48*time.Hour, 100)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10")
	awaitExpired(t, l, old[0], l.All()...)
	l.Stop(2)
	l.Wipe(2)
	l.Start(2)
	l.Await("listening", listening, 2)
	var reply httpapi.Reply
	for deadline := time.Now().Add(lab.Patience); time.Now().Before(deadline); {
		if reply = a.try(http.MethodGet, "/v1/claims/"+old[0], nil, nil); reply.Code != http.StatusServiceUnavailable {
			break
		}
	}
	wantProblem(t, reply, http.StatusGone)
	wantProblem(t, a.try(http.MethodPost, "/v1/claims", httpapi.Request{Kind: httpapi.Retract, Parents: old[:1]}, nil), http.StatusGone)
}

func TestANodeThatComesBackKeepsTheParentThatAPeerWaitsFor(t *testing.T) {
	t.Parallel()
	awaitAnAbsentParent(t, func(agent) {}, func(*lab.Lab) {})
}

func TestAnAwaitedParentOutlastsARestartOfTheLab(t *testing.T) {
	t.Parallel()
	awaitAnAbsentParent(t, func(agent) {}, func(l *lab.Lab) {
		l.Stop(0, 1, 2)
		l.Start(0, 1, 2)
	})
}

func TestAnAwaitedParentIsNotCrowdedOutByOlderOnes(t *testing.T) {
	t.Parallel()
	awaitAnAbsentParent(t, func(a agent) {
		for batch := range 8 {
			var crowd []httpapi.Request
			for i := range 600 {
				at := time.Now().Add(-100*time.Hour + time.Duration(600*batch+i)*time.Second)
				crowd = append(crowd, derivation("crowd", fmt.Sprintf("%016x-%064x", at.UnixMicro(), i)))
			}
			a.batchAs(httpapi.Pending, crowd...)
		}
	}, func(*lab.Lab) {})
}

// awaitAnAbsentParent has node 0 wait for a parent that only node 3 holds, which is down while the horizon passes it.
func awaitAnAbsentParent(t *testing.T, before func(agent), afterDrop func(*lab.Lab)) {
	t.Helper()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	l.Stop(0, 1, 2)
	parent := agentOf(t, l, 3, 0).publishAs(httpapi.Local, dated(observation("away"), 72*time.Hour))
	l.Stop(3)
	l.Start(0, 1, 2)
	l.AwaitReady(0, 1, 2)
	a := agentOf(t, l, 0, 0)
	child := a.publishAs(httpapi.Pending, derivation("waiting", parent.ID))
	before(a)
	old := a.observeAgo(48*time.Hour, 100)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10", "--now")
	awaitExpired(t, l, old[0], 0, 1, 2)
	afterDrop(l)
	l.Start(3)
	awaitWhole(l)
	for node := range l.Nodes {
		wantHeld(agentOf(t, l, node, 0), a.name, []string{child.ID})
	}
}

func TestANodeThatIsCutOffFromItsStartPromisesNothingOnAParentThatMayHaveExpired(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	old, young := a.observeAgo(48*time.Hour, 100), a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "10")
	awaitExpired(t, l, old[0], 0, 1, 2)
	l.Stop(0, 1, 2)
	l.Wipe(2)
	l.Start(2)
	l.Await("to serve", func(s httpapi.Status) bool { return s.State == "catching_up" }, 2)
	c := agentOf(t, l, 2, 0)
	wantProblem(t, c.try("POST", "/v1/claims", derivation("on an old one", old[0]), nil), http.StatusServiceUnavailable, "expired")
	c.publishAs(httpapi.Pending, derivation("on a young one", young[0]))
}

func TestAPendingClaimOutlivesADiskThatIsLostAsTheHorizonPasses(t *testing.T) {
	t.Parallel()
	for name, retired := range map[string]bool{"the node returns": false, "the node is retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			absent := fmt.Sprintf("%016x-%064x", time.Now().Add(-72*time.Hour).UnixMicro(), 1)
			a, up := agentOf(t, l, 0, 0), []int{0, 1}
			waiting := agentOf(t, l, 2, 0).publishAs(httpapi.Pending, dated(derivation("waiting", absent), 71*time.Hour))
			old := a.observeAgo(48*time.Hour, 100)
			a.observeMany("young", 20)
			l.Kill(2)
			l.Wipe(2)
			if retired {
				l.Administer(0, "retire", l.Nodes[2].Name)
			}
			retain(l, time.Second, "--claims", "10", "--now")
			awaitExpired(t, l, old[0], up...)

			holds := func(node int) bool { return codeOf(t, l, node, waiting.ID) == http.StatusAccepted }
			if !retired {
				l.Start(2)
				l.AwaitReady(2)
				eventually(t, "the node to fetch its claim back", func() bool { return holds(2) })
				up = append(up, 2)
			}
			// The claim must outlive a further cut too, by which the first has been settled.
			later := a.observeAgo(10*time.Minute, 100)
			a.observeMany("younger", 20)
			retain(l, time.Second, "--claims", "10", "--at-least", "1m")
			awaitExpired(t, l, later[0], up...)
			if !slices.ContainsFunc(up, holds) {
				t.Error("no node holds the pending claim")
			}
		})
	}
}
