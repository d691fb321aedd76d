//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestAMixedLabThatLostEveryDiskWaitsForItsRestore(t *testing.T) {
	t.Parallel()
	for upgraded := 1; upgraded <= 2; upgraded++ {
		t.Run(fmt.Sprint(upgraded, " upgraded"), func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.ReleasedBinary(t)})
			stored, export := agentOf(t, l, 0, 0).observeMany("s", 1), filepath.Join(t.TempDir(), "export")
			l.MustRun(l.Nodes[0].As(0), "export", export)
			l.Kill(l.All()...)
			for _, node := range l.All() {
				l.Wipe(node)
			}
			l.Start(l.All()[upgraded:]...)
			l.Binary = lab.Binary(t)
			l.Start(l.All()[:upgraded]...)
			l.Await("listening", listening, l.All()...)
			wantRefusalsFor(t, l, 5*time.Second, l.All()...)
			wantUnfounded(t, l, 0)
			if l.Command(l.Nodes[0].As(0), "export", "-").Run() == nil {
				t.Fatal("the empty lab was exported")
			}
			l.MustRun(l.Nodes[0].As(0), "restore", export, "--dir", l.NodeDir(0))
			for _, node := range l.All() {
				same(t, "the first answer", agentOf(t, l, node, 0).awaitAnswer("/v1/claims/"+stored[0], nil).Code, http.StatusOK)
			}

			l.Kill(0) // beside sound disks, an empty one hides from nobody
			l.Wipe(0)
			l.Start(0)
			l.AwaitReady(0)
			time.Sleep(coverageExpires)
			awaitWhole(l)
		})
	}
}

func TestAKilledNodeThatIsUpgradedAtANewAddressIsCovered(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.ReleasedBinary(t)})
		awaitWhole(l)
		l.Binary = lab.Binary(t)
		for _, node := range l.All() {
			l.Kill(node)
			l.Silence(node)
			readdress(t, l, node, fmt.Sprintf("127.2.0.%d:7401", 1+node))
			l.Start(node)
			l.AwaitReady(node)
			l.Await("covering all", func(s httpapi.Status) bool { return s.Connected == 3 }, l.All()...)
		}
	})
}

// A new path stands for a new container's host name. A folder from before the manifest then says no more than that of a copy which has run.
func TestAKilledNodeThatIsUpgradedInANewPlaceNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.BinaryOf(t, lab.Level2Release)})
		awaitWhole(l)
		l.Kill(0)
		l.Stop(1, 2)
		l.Silence(0)
		readdress(t, l, 0, "127.2.0.1:7401")
		was := l.NodeDir(0)
		l.Nodes[0].Dir += "-elsewhere"
		must(t, os.Rename(was, l.NodeDir(0)))
		l.Binary = lab.Binary(t)
		l.Start(l.All()...)
		wantWarning(t, l, 0, "duplicate", "--moved")
		l.Await("covering the others", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Connected == 2 }, l.All()...)
		l.Stop(0)
		l.Serve = []string{"--moved"}
		l.Start(0)
		l.Await("covering all", func(s httpapi.Status) bool { return s.Connected == 3 }, l.All()...)
	})
}
