//go:build linux

package test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// copyAside copies a folder of a node that is not writing, and returns what puts the copy in its place.
func copyAside(t *testing.T, dir string) (putBack func()) {
	aside := filepath.Join(lab.Scratch(t), "copy")
	must(t, exec.Command("cp", "-a", dir, aside).Run())
	return func() {
		names, err := filepath.Glob(filepath.Join(dir, "*"))
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(name))
		}
		must(t, errors.Join(err, exec.Command("cp", "-a", aside+"/.", dir).Run()))
	}
}

// The peer that is left has seen nothing of what was lost, and no epoch has risen since.
func TestARecentLossMakesNoMajority(t *testing.T) {
	t.Parallel()
	snapshot := func(dir func(*lab.Lab, int) string) loss {
		return func(t *testing.T, l *lab.Lab, node int) func() {
			l.Pause(node)
			defer l.Resume(node)
			return copyAside(t, dir(l, node))
		}
	}
	for name, prepare := range map[string]loss{
		"a snapshot of the store":  snapshot((*lab.Lab).DataDir),
		"a snapshot of the folder": snapshot((*lab.Lab).NodeDir),
		"an earlier run's folder, written over it": func(t *testing.T, l *lab.Lab, node int) func() {
			l.Stop(node)
			aside := filepath.Join(lab.Scratch(t), "copy")
			must(t, exec.Command("cp", "-a", l.NodeDir(node), aside).Run())
			l.Start(node)
			l.AwaitReady(node)
			return func() { must(t, exec.Command("cp", "-a", aside+"/.", l.NodeDir(node)).Run()) }
		},
		"a flipped bit": func(t *testing.T, l *lab.Lab, node int) func() {
			return func() { flipBit(t, filepath.Join(l.DataDir(node), "log", "00000001.log"), 1) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 3})
				a := agentOf(t, l, 0, 0)
				a.observeMany("before", 1)
				awaitWhole(l)
				l.Kill(2)
				lose := prepare(t, l, 0)
				stored := a.observeMany("s", 20)
				l.Kill(0, 1)
				lose()
				l.Start(0, 2)
				wantRefusalsFor(t, l, 4*time.Second, 0, 2)

				l.Start(1)
				l.AwaitReady(0)
				wantHeld(a, a.name, stored)
			})
		})
	}
}

// imageDisk copies the RealDisk of a node as it runs, and returns what rolls it back to that once the node has ended.
func imageDisk(t *testing.T, dir string) (putBack func()) {
	must(t, exec.Command("fsfreeze", "--freeze", dir).Run())
	must(t, errors.Join(exec.Command("cp", dir+".img", dir+".old").Run(), exec.Command("fsfreeze", "--unfreeze", dir).Run()))
	return func() {
		eventually(t, "the disk to be free", func() bool { return syscall.Unmount(dir, 0) == nil })
		must(t, os.Rename(dir+".old", dir+".img"))
		must(t, exec.Command("mount", "-o", "loop", dir+".img", dir).Run())
	}
}

// An image keeps each file's time of birth, and the peer that is left has seen no later epoch.
func TestARolledBackFileSystemMakesNoMajority(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		l.RealDisk(0, "128M")
		l.Start(l.All()...)
		awaitWhole(l)
		l.Kill(0, 2)
		l.Start(0)
		l.AwaitReady(0) // a crash alone raises no doubt
		putBack := imageDisk(t, l.NodeDir(0))
		a := agentOf(t, l, 0, 0)
		stored := a.observeMany("s", 20)
		l.Kill(0, 1)
		putBack()
		for range 2 {
			l.Start(0, 2)
			wantRefusalsFor(t, l, 3*time.Second, 0, 2)
			l.Stop(0, 2)
		}
		l.Start(l.All()...)
		l.AwaitReady(0)
		wantHeld(a, a.name, stored)
	})
}

// The power cut may take the manifest's note of the last claims too, so that the log shows no loss.
func TestALogThatLosesItsEndInAPowerCutMakesNoMajority(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes   int
		setting string
	}{
		"in a lab of three":      {nodes: 3},
		"on the operator's word": {nodes: 3, setting: "never_rolled_back = true"},
		"in a lab of one":        {nodes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.New(t, lab.Plan{Nodes: c.nodes})
				l.Set(0, c.setting)
				l.RealDisk(0, "128M")
				l.Start(l.All()...)
				awaitWhole(l)
				a := agentOf(t, l, 0, 0)
				a.observeMany("before", 1)
				awaitWhole(l)
				keeper, unaware := l.All()[1:min(2, c.nodes)], l.All()[min(2, c.nodes):]
				l.Kill(unaware...)
				loseEnd := markEnds(t, l, 0)
				stored := a.observeMany("s", 1)
				l.CutPower(0)
				l.Kill(keeper...)
				loseEnd()
				back := append([]int{0}, unaware...)
				l.Start(back...)
				wantRefusalsFor(t, l, 4*time.Second, back...)
				if len(keeper) > 0 {
					l.Start(keeper...)
					l.AwaitReady(0)
					wantHeld(a, a.name, stored)
				}
			})
		})
	}
}

func TestAFounderThatLostWhatItLearnedIsNoLabOfOne(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 1})
		l.Start(l.Enrol(1)...)
		awaitWhole(l)
		l.Stop(0)
		learned := func(node int) string { return filepath.Join(l.NodeDir(node), "records", "learned") }
		must(t, os.Remove(learned(0)))
		for _, command := range []string{"verify", "serve"} {
			cmd, out := l.Command(httpapi.Client{}, command, "--dir", l.NodeDir(0)), new(bytes.Buffer)
			cmd.Stdout, cmd.Stderr = out, out
			must(t, cmd.Start())
			stuck := time.AfterFunc(lab.Patience, func() { _ = cmd.Process.Kill() })
			if err := cmd.Wait(); !stuck.Stop() || err == nil || !strings.Contains(out.String(), "lost some of the lab's records") {
				t.Fatalf("%s gave %v: %s", command, err, out)
			}
		}
		must(t, exec.Command("cp", "-a", "--remove-destination", filepath.Dir(learned(1)), l.NodeDir(0)).Run())
		l.Start(0)
		awaitWhole(l)
	})
}

func TestAFolderThatWasJustCopiedSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 1})
		l.RealDisk(0, "128M")
		copyAside(t, l.NodeDir(0))()
		l.Start(0)
		l.AwaitReady(0)
		a := agentOf(t, l, 0, 0)
		stored := a.observeMany("s", 1)
		l.CutPower(0)
		l.Start(0)
		same(t, "the claim", a.awaitAnswer("/v1/claims/"+stored[0], nil).Code, http.StatusOK)
	})
}

// The peer that runs throughout sees just what it would if the third node had died, and the first been stopped and moved.
func TestACopyOfAStoppedNodeMakesNoMajorityWithAPeerThatRanOn(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		awaitWhole(l)
		l.Kill(2)
		l.Stop(0)
		putBack := copyAside(t, l.NodeDir(0))
		l.Split(1)
		l.Start(0, 2)
		l.AwaitReady(0, 2)
		a := agentOf(t, l, 0, 0)
		stored := a.observeMany("s", 20)
		l.Kill(0, 2)
		putBack()
		l.Heal()
		l.Start(0)
		wantRefusalsFor(t, l, 4*time.Second, 0)

		l.Start(2)
		l.AwaitReady(0)
		wantHeld(a, a.name, stored)
	})
}

// Both copies are on the one disk, and no other machine can show that it is behind.
func TestOneMachineWhoseLogsLoseTheirEndsInAPowerCutKnowsIt(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 2, Hosts: 1})
		l.RealDisks("128M")
		l.Start(l.All()...)
		awaitWhole(l)
		a := agentOf(t, l, 0, 0)
		a.observeMany("before", 1)
		awaitWhole(l)
		loseEnds := markEnds(t, l, l.All()...)
		a.observeMany("s", 1)
		l.CutPower(l.All()...)
		loseEnds()
		l.Start(l.All()...)
		wantRefusalsFor(t, l, 4*time.Second, l.All()...)
	})
}

// markEnds returns what takes from the nodes' logs all that they gain from now on.
func markEnds(t *testing.T, l *lab.Lab, nodes ...int) (loseEnds func()) {
	sizes := map[string]int64{}
	for _, node := range nodes {
		log := filepath.Join(l.DataDir(node), "log", "00000001.log")
		info, err := os.Stat(log)
		must(t, err)
		sizes[log] = info.Size()
	}
	return func() {
		for log, size := range sizes {
			must(t, os.Truncate(log, size))
		}
	}
}
