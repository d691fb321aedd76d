//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
)

func TestABackdatedClaimStaysForTheNextBackup(t *testing.T) {
	t.Parallel()
	for _, freedBy := range []string{"a backup", "--now"} {
		t.Run(freedBy, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			backUp := func() {
				if out, err := l.Command(l.Nodes[0].As(0), "backup", filepath.Join(l.Dir, "backups")).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			}
			a := agentOf(t, l, 1, 0)
			saved := a.observeAgo(100*time.Hour, 1)
			a.observeMany("young", 10)
			awaitWhole(l)
			backUp()
			a.observeAgo(50*time.Hour, 1)
			awaitWhole(l)
			if freedBy == "--now" { // so that only the claim's node knows, or else only the run's
				l.Stop(0)
				l.Start(0)
			} else {
				l.Stop(1)
				l.Wipe(1)
				l.Start(1)
			}
			awaitWhole(l)
			retain(l, 0, "--claims", "10")
			awaitExpired(t, l, saved[0], l.All()...)
			wantClaimsFor(t, l, time.Second, 11)
			if freedBy == "--now" {
				retain(l, 0, "--now")
			} else {
				backUp()
			}
			awaitClaims(l, 10)
		})
	}
}

func TestABackdatedClaimStaysForEachFolderWhileAnyNodeHeardOfItsRun(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	archive, copied := filepath.Join(l.Dir, "archive"), filepath.Join(l.Dir, "copied")
	run := func(args ...string) {
		if out, err := l.Command(l.Nodes[0].As(0), append(args, "--dir", filepath.Join(l.Dir, l.Nodes[0].Dir))...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	a := agentOf(t, l, 1, 0)
	saved := a.observeAgo(100*time.Hour, 1)
	a.observeMany("young", 10)
	awaitWhole(l)
	run("backup", archive)
	a.observeAgo(50*time.Hour, 1)
	awaitWhole(l)
	if err := os.CopyFS(copied, os.DirFS(archive)); err != nil {
		t.Fatal(err)
	}
	run("backup", copied)
	run("restore", archive)
	for i := range l.Nodes { // the run's node and the claim's lose their disks, and the third restarts
		l.Stop(i)
		if i < 2 {
			l.Wipe(i)
		}
		l.Start(i)
		awaitWhole(l)
	}
	retain(l, 0, "--claims", "10")
	awaitExpired(t, l, saved[0], l.All()...)
	wantClaimsFor(t, l, time.Second, 11)
	run("backup", archive)
	awaitClaims(l, 10)
}

func TestABackdatedClaimStaysForTheFolderThatTheLabWasRestoredFrom(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, archive := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "archive")
	saved := a.observeAgo(100*time.Hour, 1)
	a.observeMany("young", 10)
	l.MustRun(a.Client, "backup", archive)
	l.Stop(0)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	l.MustRun(a.Client, "restore", archive, "--dir", l.NodeDir(0))
	awaitWhole(l)
	a.observeAgo(50*time.Hour, 1)
	retain(l, 0, "--claims", "10")
	awaitExpired(t, l, saved[0], 0)
	wantClaimsFor(t, l, time.Second, 11)
	l.MustRun(a.Client, "backup", archive)
	awaitClaims(l, 10)
}
