//go:build linux

package test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// A lab without a policy fills every disk, and is restarted. A policy must then bring it back, with no help.
func TestAPolicyRescuesALabWhoseDisksAreAllFull(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		for node := range l.Nodes {
			l.SmallDisk(node, int64(48+node)<<20)
		}
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		var acknowledged []string
		lastWeek := history.Now().Add(-7 * 24 * time.Hour)
		for node := range l.Nodes {
			for a := agentOf(t, l, node, 0); ; {
				request, c := observation("large"), httpapi.Claim{}
				request.Body, request.At = largeBody(), lastWeek.Add(time.Duration(len(acknowledged))*time.Minute).String()
				if reply := a.try(http.MethodPost, "/v1/claims", request, &c); reply.Code/100 != 2 {
					wantProblem(t, reply, http.StatusInsufficientStorage)
					break
				}
				acknowledged = append(acknowledged, c.ID)
			}
		}
		l.Kill(l.All()...)
		l.Start(l.All()...)
		l.Await("listening", listening, l.All()...)

		const kept = 300
		l.Administer(0, "retain", "--claims", "300", "--step", "1s", "--dry-run", "--stale")
		l.Retain(history.Policy{Claims: kept, Step: time.Second}, 0)
		eventually(t, "the drop", func() bool { return l.Status(0).Claims < 2*kept })
		l.AwaitAgreed(l.All()...)
		for node := range l.Nodes {
			a := agentOf(t, l, node, 0)
			for _, id := range acknowledged[len(acknowledged)-kept:] {
				if reply := a.try(http.MethodGet, "/v1/claims/"+id, nil, nil); reply.Code != http.StatusOK {
					t.Fatalf("%s is kept, and node %d answers %d", id, node, reply.Code)
				}
			}
		}
		for node := range l.Nodes { // each takes its room back after its drop
			a := agentOf(t, l, node, 0)
			eventually(t, "room", func() bool { return get[object](a, "/v1/status")["disk_full"] == false })
			a.observeMany("after", 10)
		}
		l.Stop(0)
		l.Verify(0)
	})
}

// The store has had nothing to write since the disk filled, so the policy's record is the first write that fails.
func TestAPolicyReachesANodeWhoseDiskFilledWhileItWasIdle(t *testing.T) {
	t.Parallel()
	for through, name := range []string{"from the operator", "from a peer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.New(t, lab.Plan{Nodes: 2})
				fill, _ := l.SmallDisk(0, 48<<20)
				l.Start(l.All()...)
				l.AwaitReady(l.All()...)
				a, large := agentOf(t, l, 1, 0), observations("old", 100)
				for i := range large {
					large[i] = dated(large[i], 48*time.Hour)
					large[i].Body = largeBody()
				}
				a.batchAs(httpapi.Stored, large...)
				a.observeMany("young", 20)
				awaitWhole(l)
				awaitLogUnder(t, l, 0, "*.log", len(large)*len(large[0].Body)*4/5) // or packing would give room back
				l.Stop(0)                                                          // so that it has nothing left to write
				l.Start(0)
				awaitWhole(l)
				fill()
				l.Retain(history.Policy{Claims: 10, Step: time.Second}, through)
				l.Await("with room", func(s httpapi.Status) bool { return s.Claims <= 20 && s.State == httpapi.Ready }, 0)
			})
		})
	}
}

// A node is away until the lab's horizon has passed its last claims, and is retired. What the policy keeps of them must
// reach the others, though they pull nothing so old from it.
func TestARetiredNodeHandsOverWhatThePolicyKeeps(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(*testing.T, *lab.Lab){
		"gauge": func(t *testing.T, l *lab.Lab) {
			eventually(t, "the gauge to fall", func() bool { return l.OneCopyClaims(2) == 0 })
		},
		"drain": func(t *testing.T, l *lab.Lab) { same(t, "drained", drains(t, l, 2, lab.Patience), true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			retain(l, time.Hour, "--claims", "10", "--at-least", "0s", "--now")
			a, away := agentOf(t, l, 0, 0), agentOf(t, l, 2, 0)
			mistake, expiring := away.publish(observation("mistake")), away.publish(observation("cited"))
			a.publish(observation("mistake"))
			l.AwaitAgreed(l.All()...)
			l.Stop(0, 1)
			kept := away.batchAs(httpapi.Local, httpapi.Request{Kind: httpapi.Retract, Parents: []string{mistake.ID}}, observation("confirmed"))
			kept = append(kept, agentOf(t, l, 2, 1).batchAs(httpapi.Local, observation("confirmed"), derivation("confirmed", expiring.ID))...)
			kept = append(kept, away.publishAs(httpapi.Local, observation("one on each side")).ID)
			gone, left := away.publishAs(httpapi.Local, observation("alone")), history.Now()
			l.Stop(2)
			l.Start(0, 1)
			l.AwaitReady(0, 1)
			eventually(t, "the horizon to pass", func() bool {
				a.observeMany(history.Now().String(), 10)
				a.publish(observation("one on each side"))
				return min(l.Status(0).Horizon, l.Status(1).Horizon) > left.Add(time.Second).String()
			})
			administer(l, "retire", l.Nodes[2].Name)
			l.Start(2)
			l.Await("listening", listening, 2)
			await(t, l)
			l.Kill(2)
			l.AwaitAgreed(0, 1)
			for _, id := range kept {
				a.claim(id)
			}
			same(t, "the count after the retraction", a.finding(mistake.Finding).Count, 1)
			pushHorizon(t, l, history.Now(), 0, 1) // the others are offered the rest too, and judge it at their next cut
			awaitExpired(t, l, gone.ID, 0, 1)
			for _, id := range kept {
				a.claim(id)
			}
		})
	}
}

// Two nodes hold a retraction and a pinned finding, and are away until the others' horizon has passed those. Whoever covers them must have both.
func TestWhatIsKeptFromBeforeTheHorizonIsCovered(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5})
	retain(l, time.Hour, "--claims", "10", "--at-least", "0s", "--step", "2s", "--now") // or three of five would make no cut
	a, away := agentOf(t, l, 0, 0), agentOf(t, l, 4, 0)
	mistake := away.publish(observation("mistake"))
	a.publish(observation("mistake"))
	l.AwaitAgreed(l.All()...)
	l.Stop(0, 1, 2)
	away.publishAs(httpapi.Stored, httpapi.Request{Kind: httpapi.Retract, Parents: []string{mistake.ID}})
	confirmed := away.publish(observation("confirmed"))
	agentOf(t, l, 3, 0).publish(observation("confirmed"))
	left := history.Now()
	l.Stop(3, 4)
	l.Start(0, 1, 2)
	l.AwaitReady(0, 1, 2)
	eventually(t, "the horizon to pass", func() bool {
		a.observeMany(history.Now().String(), 10)
		return min(l.Status(0).Horizon, l.Status(1).Horizon, l.Status(2).Horizon) > left.Add(time.Second).String()
	})
	l.Start(3, 4)
	for deadline := time.Now().Add(lab.Patience); l.Status(0).Connected < 5 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	same(t, "the count", a.finding(mistake.Finding).Count, 1)
	same(t, "the count of the pinned finding", a.finding(confirmed.Finding).Count, 2)
}

// A node's lone observation has its second witness on the other side, and its watermark comes back only through the node that was away with it.
func TestAWitnessFromBeforeTheHorizonComesWithItsNodesWatermark(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5})
	const kept = 20_000 // a backlog, so that the returning node has yet to fetch the second witness
	retain(l, time.Hour, "--claims", strconv.Itoa(kept), "--at-least", "0s", "--now")
	l.AwaitAgreed(l.All()...)
	l.Stop(0, 1, 2)
	first, left := agentOf(t, l, 4, 0).publishAs(httpapi.Stored, observation("one on each side")), history.Now()
	l.Stop(3, 4)
	l.Start(0, 1, 2)
	l.AwaitReady(0, 1, 2)
	a := agentOf(t, l, 0, 0)
	a.observeMany("backlog", kept)
	eventually(t, "the horizon to pass", func() bool {
		a.observeMany(history.Now().String(), 500)
		a.publish(observation("one on each side"))
		return min(l.Status(0).Horizon, l.Status(1).Horizon, l.Status(2).Horizon) > left.Add(time.Second).String()
	})
	l.AwaitAgreed(0, 1, 2)
	l.Pause(0, 1, 2)
	l.Start(3, 4)
	l.Await("meeting", func(s httpapi.Status) bool { return s.Connected == 2 }, 3)
	l.Kill(4)
	l.Resume(0, 1, 2)
	// On a slow machine the watermark may be too old by now. The other node's must then do.
	for deadline := time.Now().Add(lab.Patience); l.Status(0).Connected < 4; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the returning node is still not covered: %+v", l.Status(0))
		}
	}
	same(t, "the count", a.finding(first.Finding).Count, 2)
}
