//go:build linux

package test

import (
	"bytes"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// wantUnfounded wants the nodes to have met, and to wait for the operator.
func wantUnfounded(t *testing.T, l *lab.Lab, nodes ...int) {
	t.Helper()
	l.Await("listening", listening, nodes...)
	for _, node := range nodes {
		eventually(t, "a wait for the operator", func() bool {
			reply := agentOf(t, l, node, 0).try(http.MethodGet, "/v1/findings", nil, nil)
			if reply.Code != http.StatusServiceUnavailable {
				t.Fatalf("%s answers: %v", l.Nodes[node].Name, reply)
			}
			return bytes.Contains(reply.Body, []byte("echomem found"))
		})
	}
	wantRefusalsFor(t, l, time.Second, nodes...)
}

func wantFoundRefused(t *testing.T, l *lab.Lab, node int, key, why string) {
	t.Helper()
	if out, err := l.Command(l.Nodes[node].As(0), "found", "--authority", key).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(why)) {
		t.Fatalf("found gave %v: %s", err, out)
	}
}

// The bundles are bit for bit those of the lab's first day, and the founders hear what they heard then.
func TestFoundersFromTheirBundlesBeginNoSecondLab(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 2, Init: []string{"--no-found"}})
		key, other := filepath.Join(l.Dir, "authority.key"), lab.New(t, lab.Plan{Nodes: 1})
		installs := []func(){copyAside(t, l.NodeDir(0)), copyAside(t, l.NodeDir(1))}
		l.Start(0, 1)
		wantUnfounded(t, l, 0, 1)
		wantFoundRefused(t, l, 0, filepath.Join(other.Dir, "authority.key"), "this lab's authority")
		l.Kill(1)
		l.Found(0)
		l.Kill(0) // the word lasts
		l.Start(0, 1)
		l.AwaitReady(0, 1)
		l.Start(l.Enrol(3)...)
		awaitWhole(l)
		stored := agentOf(t, l, 3, 0).observeMany("s", 1)

		l.Kill(0, 1)
		for _, install := range installs {
			install()
		}
		l.Split(0, 1)
		l.Start(0, 1)
		wantUnfounded(t, l, 0, 1)
		wantFoundRefused(t, l, 1, key, "--again")
		l.Heal()
		for node := range 2 {
			same(t, "the first answer", agentOf(t, l, node, 0).awaitAnswer("/v1/claims/"+stored[0], nil).Code, http.StatusOK)
		}
		l.MustRun(l.Nodes[0].As(0), "export", "-")
	})
}

func TestANewLabWaitsToBeFounded(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 1, Init: []string{"--no-found"}})
	l.Start(0)
	wantUnfounded(t, l, 0)
	a := agentOf(t, l, 0, 0)
	same(t, "a publish, which the lab may never get", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusAccepted)
	l.Kill(0) // its disk is no longer empty, and still knows no past
	l.Start(0)
	wantUnfounded(t, l, 0)
	l.Found(0)
	l.Await("ready", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Claims == 1 }, 0)
}

func TestATrialLabBeginsOnlyOnce(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 1})
	install := copyAside(t, l.NodeDir(0))
	l.Start(0)
	l.AwaitReady(0)
	l.Kill(0)
	install()
	l.Start(0)
	wantUnfounded(t, l, 0)
}

// The lab founded itself, so only its node knows that this would be a second time.
func TestAWipedLabIsFoundedOnlyAgain(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	l.Stop(0)
	l.Wipe(0)
	l.Start(0)
	wantUnfounded(t, l, 0)
	wantFoundRefused(t, l, 0, filepath.Join(l.Dir, "authority.key"), "--again")
	l.Found(0, "--again")
	l.AwaitReady(0)
	l.MustRun(l.Nodes[0].As(0), "export", "-")
}

func TestAMovedNodeKeepsTheLabAnsweringWithAnotherDead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		end     func(*lab.Lab, ...int)
		answers bool
	}{"stopped": {(*lab.Lab).Stop, true}, "crashed": {(*lab.Lab).Kill, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			a := agentOf(t, l, 0, 0)
			stored := a.observeMany("s", 1)
			awaitWhole(l)
			l.Kill(2)
			c.end(l, 0)
			copyAside(t, l.NodeDir(0))()
			l.Serve = []string{"--moved"}
			l.Start(0)
			if !c.answers {
				wantRefusalsFor(t, l, 3*time.Second, 0)
				administer(l, "retire", l.Nodes[2].Name)
			}
			l.AwaitReady(0, 1)
			wantHeld(a, a.name, stored)
		})
	}
}

// An operator learns that the word is needed by starting the copy without it.
func TestACopyCanBeVouchedForAfterItsFirstStart(t *testing.T) {
	t.Parallel()
	for name, ranOn := range map[string]bool{"the latest": false, "one that a peer has shown to be old": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			a := agentOf(t, l, 0, 0)
			stored := a.observeMany("s", 1)
			awaitWhole(l)
			l.Stop(0)
			putBack := copyAside(t, l.NodeDir(0))
			if ranOn {
				l.Start(0)
				l.AwaitReady(0)
				awaitWhole(l)
				l.Stop(0)
			}
			l.Kill(2)
			putBack()
			for _, end := range []func(...int){l.Stop, l.Kill} {
				l.Start(0)
				wantRefusalsFor(t, l, 2*time.Second, 0)
				end(0)
			}
			l.Serve = []string{"--moved"}
			l.Start(0)
			if ranOn {
				wantRefusalsFor(t, l, 3*time.Second, 0)
				administer(l, "retire", l.Nodes[2].Name)
			}
			l.AwaitReady(0, 1)
			wantHeld(a, a.name, stored)
		})
	}
}
