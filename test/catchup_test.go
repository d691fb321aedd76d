//go:build linux

package test

import (
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func (a agent) wantCatchingUp(held httpapi.Claim) {
	a.t.Helper()
	same(a.t, "state", get[httpapi.Status](a, "/v1/status").State, httpapi.CatchingUp)
	for _, path := range []string{
		"/v1/claims/" + held.ID, "/v1/claims/" + inventedID(1), "/v1/claims/" + held.ID + "/roots", "/v1/compare?a=" + held.ID + "&b=" + held.ID,
		"/v1/claims?finding=" + held.Finding, "/v1/findings?subject=s", "/v1/findings/" + held.Finding,
	} {
		wantProblem(a.t, a.try(http.MethodGet, path, nil, nil), http.StatusServiceUnavailable)
	}
}

func (a agent) awaitAnswer(path string, out any) httpapi.Reply {
	a.t.Helper()
	for began := time.Now(); time.Since(began) < lab.Patience; time.Sleep(time.Millisecond) {
		reply, err := a.Call(a.t.Context(), http.MethodGet, path, nil, out)
		if err == nil && reply.Code != http.StatusServiceUnavailable {
			return reply
		}
	}
	a.t.Fatalf("no answer to %s", path)
	return httpapi.Reply{}
}

var listening = lab.Listening

func TestAColdStartNeedsAMajority(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	a := agentOf(t, l, 0, 0)
	held := a.publish(observation("s"))
	l.Await("joined", func(s httpapi.Status) bool { return s.Connected == 4 && s.Roster == 4 }, l.All()...)
	l.Stop(l.All()...)

	l.Start(0)
	l.Await("listening", listening, 0)
	began := time.Now()
	alone := a.publishAs(httpapi.Local, observation("alone"))
	same(t, "it waited 2 s for a peer", time.Since(began) >= 2*time.Second, true)
	same(t, "count while catching up", alone.Count, nil)
	a.wantCatchingUp(held)
	same(t, "a stale count", countOf(t, get[httpapi.Claim](a, "/v1/claims/"+held.ID+"?stale=true")), 1)
	same(t, "stale findings", len(a.list("/v1/findings", "subject", "s", "stale", "true").Findings), 1)

	l.Start(1) // half is no majority, but it is a second disk
	l.Await("refilled", func(s httpapi.Status) bool { return s.Claims == 2 }, 1)
	a.publish(observation("two disks"))
	time.Sleep(3 * time.Second)
	a.wantCatchingUp(held)
	agentOf(t, l, 1, 0).wantCatchingUp(held)

	l.Start(2)
	l.AwaitAgreed(0, 1, 2)
	l.Await("three of four", func(s httpapi.Status) bool {
		return s.Connected == 3 && s.Roster == 4 && s.BytesSent > 0 && s.BytesReceived > 0
	}, 0, 1, 2)

	l.Stop(2) // a ready node stays ready with half of the lab, and says how little it sees
	l.Await("half", func(s httpapi.Status) bool { return s.Connected == 2 && s.State == httpapi.Ready }, 0, 1)
	page := get[object](a, "/v1/findings?subject=s")
	same(t, "connected and roster", []any{page["connected"], page["roster"]}, []any{2.0, 4.0})
	l.Stop(1) // and one ready peer is enough for another
	l.Start(3)
	l.AwaitAgreed(0, 3)

	l.Stop(3) // but a quarter is too little
	l.Await("alone", func(s httpapi.Status) bool { return s.Connected == 1 }, 0)
	a.wantCatchingUp(held)
	page = get[object](a, "/v1/findings?subject=s&stale=true")
	same(t, "connected and roster when alone", []any{page["connected"], page["roster"]}, []any{1.0, 4.0})
}

func TestAssumeReady(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3, Serve: []string{"--assume-ready"}})
	l.Start(0)
	l.AwaitReady(0)
	a := agentOf(t, l, 0, 0)
	same(t, "count", countOf(t, a.publishAs(httpapi.Local, observation("s"))), 1)
}

// A wiped founder must not take itself for a one-node lab.
func TestAWipedNodeWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	held := a.publish(observation("s"))
	l.Kill(0, 1)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	a.publishAs(httpapi.Local, observation("alone"))
	a.wantCatchingUp(held)
	l.Start(1)
	same(t, "its first answer", a.awaitAnswer("/v1/claims/"+held.ID, nil).Code, http.StatusOK)
}

// Each time, everything dies just after the 201s, and the publisher loses its disk.
func TestStoredMeansASecondDisk(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	for node := range l.Nodes {
		a := agentOf(t, l, node, 0)
		ids := a.observeMany("s", 300)
		l.Kill(l.All()...)
		l.Wipe(node)
		l.Start(l.All()...)
		l.AwaitAgreed(l.All()...)
		same(t, "claims of "+a.name, a.claimIDs("agent", a.name), sorted(ids...))
	}
}

func TestStoredMeansAnotherHostAskedAfresh(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4, Hosts: 2})
	a := agentOf(t, l, 0, 0)
	request := observation("s")
	request.At = "2026-01-01T00:00:00Z"
	a.publish(request)
	l.AwaitAgreed(l.All()...)
	l.Kill(1, 3) // node 2 shares node 0's host
	a.publishAs(httpapi.Local, request)
	request.Subject = "new"
	a.publishAs(httpapi.Local, request)
	l.Start(3)
	l.AwaitAgreed(0, 2, 3)
	a.publish(request)
}

// awaitQuiet returns a node's status once it gets only heartbeats. Its neighbours go on naming claims to it after all hold them.
func awaitQuiet(t *testing.T, l *lab.Lab, node int) (status httpapi.Status) {
	t.Helper()
	const longestHeartbeat, bytesOfHeartbeats = time.Second, 8000
	eventually(t, "a quiet second", func() bool {
		before := l.Status(node)
		time.Sleep(longestHeartbeat)
		status = l.Status(node)
		return status.BytesReceived-before.BytesReceived < bytesOfHeartbeats
	})
	return status
}

// The peers move on during the pause. The node's first answer must have it all,
// and nothing old may go round again.
func TestAPausedNodeCatchesUpFirst(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	agentOf(t, l, 3, 0).observeMany("early", 1000)
	l.AwaitAgreed(l.All()...)
	l.Pause(3)
	time.Sleep(sized(11*time.Second, 3*time.Minute))
	a := agentOf(t, l, 0, 0)
	missed := a.observeMany("missed", 5000)
	l.AwaitAgreed(0, 1, 2)
	feed, before := a.stream(http.StatusOK, "/v1/feed", ""), awaitQuiet(t, l, 0)

	l.Resume(3)
	same(t, "its first answer", agentOf(t, l, 3, 0).awaitAnswer("/v1/claims/"+missed[len(missed)-1], nil).Code, http.StatusOK)
	l.AwaitAgreed(l.All()...)
	marker := a.publish(observation("marker"))
	same(t, "a peer's next event", next[httpapi.Claim](t, feed).ID, marker.ID)
	if received := l.Status(0).BytesReceived - before.BytesReceived; received > 100_000 {
		t.Errorf("a peer that lacked nothing received %d bytes", received)
	}
}

func TestAnOldDiskDoesNotFork(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	ids := a.observeMany("before the copy", 100)
	l.Stop(0)
	putBack := l.Copy(0)
	l.Start(0)
	l.AwaitAgreed(l.All()...)
	ids = append(ids, a.observeMany("after the copy", 3000)...)
	l.AwaitAgreed(l.All()...)
	l.Kill(0)
	putBack()

	l.Start(0)
	l.Await("listening", listening, 0)
	for _, r := range a.batch(observation("at once"), relayOf(ids[len(ids)-1])) {
		ids = append(ids, r.ID)
	}
	same(t, "its first answer", a.awaitAnswer("/v1/claims/"+ids[3099], nil).Code, http.StatusOK)
	l.Await("whole", func(s httpapi.Status) bool { return s.Claims == len(ids) }, l.All()...)
	same(t, "claims on a peer", agentOf(t, l, 2, 0).claimIDs("agent", a.name), sorted(ids...))
}

// A wiped node is killed again and again while it refills, and then its peers
// freeze in turn. It may never be ready with less than everything.
func TestInterruptedRefill(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	n := sized(40_000, 400_000)
	agentOf(t, l, 0, 0).observeMany("s", n)
	l.AwaitAgreed(l.All()...)
	refill := func(to int) (claims int) {
		t.Helper()
		for began := time.Now(); claims < to; time.Sleep(2 * time.Millisecond) {
			s := l.Status(2)
			if claims = s.Claims; s.State == httpapi.Ready && claims < n || time.Since(began) > lab.Patience {
				t.Fatalf("of %d claims, the node has %+v", n, s)
			}
		}
		return claims
	}
	restart := func(wipe bool) {
		l.Kill(2)
		if wipe {
			l.Wipe(2)
		}
		l.Start(2)
	}
	restart(true)
	interrupted := refill(1) < n
	for part := 1; part < 5; part++ {
		restart(false)
		refill(n * part / 5)
	}
	refill(n)
	same(t, "the first kill came during the refill", interrupted, true)

	for peer := range 2 {
		restart(true)
		refill(1)
		l.Pause(peer)
		refill(n)
		same(t, "the digest, refilled from one peer", l.Status(2).Digest, l.Status(1-peer).Digest)
		l.Resume(peer)
		l.AwaitAgreed(l.All()...)
	}
	l.Stop(2)
	l.Verify(2)
}

// Each node in turn stops reading while far more than its sockets hold is
// published. The others must agree without it.
func TestAFrozenPeerDelaysNoOther(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	request := observation("s")
	request.Body = string(make([]byte, 60_000))
	for frozen := range l.Nodes {
		publisher, other := (frozen+1)%3, (frozen+2)%3
		l.Pause(frozen)
		for range 4 {
			requests := make([]httpapi.Request, 50)
			for i := range requests {
				requests[i] = request
				requests[i].At = time.Now().Add(-time.Duration(i) * time.Hour).Format(time.RFC3339Nano)
			}
			agentOf(t, l, publisher, 0).batch(requests...)
		}
		l.AwaitAgreed(publisher, other)
		same(t, "claims", l.Status(other).Claims, 200*(frozen+1))
		l.Resume(frozen)
		l.AwaitAgreed(l.All()...)
	}
}

func TestNodesStartedAtOnceFormOneLab(t *testing.T) {
	t.Parallel()
	n := sized(24, 48)
	l := lab.Up(t, lab.Plan{Nodes: n, Agents: 1})
	l.Await("one tree", func(s httpapi.Status) bool { return s.Connected == n }, l.All()...)
	var finding string
	for node := range l.Nodes {
		finding = agentOf(t, l, node, 0).publish(observation("s")).Finding
	}
	l.AwaitAgreed(l.All()...)
	for node := range l.Nodes {
		same(t, "count on "+l.Nodes[node].Name, agentOf(t, l, node, 0).finding(finding).Count, n)
	}
}

// The founders would give 404 for such a claim, and say that they cover everyone.
func TestANewNodeTakesNoClaimsUntilTheLabKnowsOfIt(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 2})
		fresh := l.Enrol(1)[0]
		l.Split(fresh)
		l.Start(fresh)
		l.Await("serving", func(s httpapi.Status) bool { return s.Connected == 1 }, fresh)
		a := agentOf(t, l, fresh, 0)
		wantProblem(t, a.try(http.MethodPost, "/v1/claims", observation("s"), nil), http.StatusServiceUnavailable)
		l.Heal()
		awaitWhole(l)
		a.publish(observation("s"))
	})
}
