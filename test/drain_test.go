//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// publishAlone has each agent of a node that is cut off publish its share of n claims.
func publishAlone(t *testing.T, l *lab.Lab, node, n int) (ids map[string][]string) {
	agents := agentsOf(t, l, node)
	shares := make([][]string, len(agents))
	t.Run("publish", func(t *testing.T) {
		for i, a := range agents {
			t.Run(a.name, func(t *testing.T) {
				t.Parallel()
				requests := make([]httpapi.Request, n/len(agents))
				for j := range requests {
					requests[j] = observation(fmt.Sprint(a.name, j))
				}
				a.t = t
				shares[i] = a.batchAs(httpapi.Local, requests...)
			})
		}
	})
	ids = map[string][]string{}
	for i, a := range agents {
		ids[a.name] = shares[i]
	}
	return ids
}

// The guide's way to retire a node, with each of the two signs that it is safe to stop.
func TestARetiredNodeHandsOverEverything(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(*testing.T, *lab.Lab){
		"gauge": func(t *testing.T, l *lab.Lab) {
			eventually(t, "the gauge to fall", func() bool { return l.OneCopyClaims(2) == 0 })
		},
		"drain": func(t *testing.T, l *lab.Lab) { same(t, "drained", drains(t, l, 2, lab.Patience), true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 3, Agents: 10})
				l.Split(2)
				acknowledged := publishAlone(t, l, 2, sized(30_000, 100_000))
				same(t, "the gauge is above 0", l.OneCopyClaims(2) > 0, true)
				l.Kill(2)
				l.Start(2)
				l.Await("listening", listening, 2)
				same(t, "the gauge is above 0 after a restart", l.OneCopyClaims(2) > 0, true)
				administer(l, "retire", l.Nodes[2].Name)
				l.Heal()
				await(t, l)
				l.Kill(l.All()...)
				l.Wipe(2)
				l.Start(0, 1)
				l.AwaitAgreed(0, 1)
				for name, ids := range acknowledged {
					wantHeld(agentOf(t, l, 0, 0), name, ids)
				}
			})
		})
	}
}

// A drained node's log and pool, others' claims included, survive the loss of its disk and one more.
func TestDrainWantsTwoOtherHosts(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		awaitWhole(l)
		l.Split(0, 1)
		time.Sleep(time.Second)
		publisher := agentOf(t, l, 0, 0)
		stored := publisher.observeMany("s", 100)
		pending := agentOf(t, l, 1, 0).publishAs(httpapi.Pending, relayOf(inventedID(1)))
		same(t, "drained with one other host", drains(t, l, 1, 7*time.Second), false)
		l.Heal()
		same(t, "drained", drains(t, l, 1, lab.Patience), true)

		l.Kill(l.All()...)
		l.Wipe(0)
		l.Wipe(1)
		l.Start(l.All()...)
		l.AwaitAgreed(l.All()...)
		wantHeld(publisher, publisher.name, stored)
		same(t, "the pending claim is held", slices.ContainsFunc(l.All(), func(node int) bool {
			return agentOf(t, l, node, 0).try(http.MethodGet, "/v1/claims/"+pending.ID, nil, nil).Code/100 == 2
		}), true)
	})
}

// The gauge counts an acknowledged claim again when the disk with its second copy is lost.
func TestASecondCopyIsVoidOnceItsDiskIsWiped(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	stored := a.observeMany("s", 20_000)
	eventually(t, "the gauge to fall", func() bool { return l.OneCopyClaims(0) == 0 })
	l.Kill(1)
	l.Wipe(1)
	same(t, "drained with its peer gone", drains(t, l, 0, 7*time.Second), false)
	l.Start(1)
	same(t, "drained", drains(t, l, 0, lab.Patience), true)
	l.Kill(0)
	refilled := l.Status(1).State == httpapi.Ready // a drain waits for the copies, which their holder has before it records its refill
	l.Kill(1)
	l.Wipe(0)
	l.Start(0, 1)
	if !refilled {
		l.Found(1, "--again")
	}
	l.AwaitAgreed(0, 1)
	wantHeld(a, a.name, stored)
}

func TestTwoSpellingsOfAHostAreOneHost(t *testing.T) {
	t.Parallel()
	for _, hosts := range [][2]string{{"localhost", "LOCALHOST"}, {"[::ffff:127.1.0.1]", "[0:0:0:0:0:FFFF:7F01:1]"}} {
		t.Run(hosts[1], func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				port := lab.FreePorts(t, 6)
				l := foundFrom(t, fmt.Sprintf("a %s:%d ada\nb %s:%d bob\nc 127.1.0.3:%d cy\n", hosts[0], port+1, hosts[1], port+3, port+5))
				l.Start(l.All()...)
				l.Found(0)
				awaitWhole(l)
				l.Kill(2)
				agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("s"))
			})
		})
	}
}

// foundFrom makes a lab from the text of a members file, and starts nothing.
func foundFrom(t *testing.T, members string) *lab.Lab {
	l := lab.New(t, lab.Plan{Nodes: 1})
	l.Dir = filepath.Join(filepath.Dir(l.Dir), "members")
	must(t, os.WriteFile(l.Dir+".txt", []byte(members), 0o600))
	l.MustRun(httpapi.Client{}, "cluster", "init", "--dir", l.Dir, "--members", l.Dir+".txt", "--one-site")
	nodes, err := httpapi.LoadCluster(filepath.Join(l.Dir, "cluster.json"))
	must(t, err)
	l.Nodes[0] = nodes[0]
	for _, node := range nodes[1:] {
		l.Add(node)
	}
	return l
}
