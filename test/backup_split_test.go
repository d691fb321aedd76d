//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
)

// Both copies are on the small side, which the lab stops waiting for. Its nodes restart before they return.
func TestA201FromTheSmallSideOfASplitReachesABackup(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 5})
		a, folder, small := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "backups"), []int{3, 4}
		backUpUntil := func(what string, reached func() bool) {
			eventually(t, what, func() bool {
				a.observeMany(history.Now().String(), 10)
				l.MustRun(a.Client, "backup", folder)
				return reached()
			})
		}
		passHorizon := func(nodes ...int) {
			now := history.Now().Add(time.Second).String()
			for _, node := range nodes {
				backUpUntil("the horizon to pass", func() bool { return l.Status(node).Horizon > now })
			}
		}
		awaitWhole(l)
		l.MustRun(a.Client, "backup", folder)
		retain(l, time.Second, "--claims", "10", "--at-least", "12s")
		backUpUntil("a first cut", func() bool { return l.Status(3).Horizon != "" && l.Status(4).Horizon != "" })

		l.Split(small...)
		apart := agentOf(t, l, 3, 0)
		lone := apart.publish(observation("lone")).ID
		for _, node := range small {
			l.Administer(0, "retire", l.Nodes[node].Name)
		}
		l.AwaitReady(0)
		passHorizon(0)
		for _, node := range small {
			eventually(t, "the list to be written", func() bool {
				_, err := os.Stat(filepath.Join(l.NodeDir(node), "data", "unshared"))
				return err == nil
			})
		}
		l.Stop(small...)
		l.Start(small...)
		l.Await("listening", listening, small...)
		l.MustRun(a.Client, "backup", folder) // a drop waits only for a folder that is in use
		l.Heal()
		for _, node := range small {
			backUpUntil("the small side to follow", func() bool { return l.Status(node).State == "ready" })
		}
		passHorizon(0)

		administer(l, "retain", "--all")
		l.MustRun(a.Client, "restore", folder, "--dir", l.NodeDir(0))
		wantHeld(a, apart.name, []string{lone})
	})
}
