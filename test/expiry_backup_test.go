//go:build linux

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
)

// backUpBeforeABackdatedClaim leaves a lab with ten young claims and two old ones, of which the folder has one.
func backUpBeforeABackdatedClaim(t *testing.T, l *lab.Lab, folder string) (unsaved string) {
	a := agentOf(t, l, len(l.Nodes)/2, 0)
	a.observeAgo(100*time.Hour, 1)
	a.observeMany("young", 10)
	awaitWhole(l)
	l.MustRun(l.Nodes[0].As(0), "backup", folder)
	unsaved = a.observeAgo(50*time.Hour, 1)[0]
	awaitWhole(l)
	return unsaved
}

func replaceDisks(l *lab.Lab, nodes ...int) {
	for _, node := range nodes {
		l.Stop(node)
		l.Wipe(node)
		l.Start(node)
		awaitWhole(l)
	}
}

// wantWaitForBackup wants nothing to expire until well after all nodes have marked, and the first node to say why.
func wantWaitForBackup(t *testing.T, l *lab.Lab, claims int) {
	t.Helper()
	eventually(t, "a warning of the wait", func() bool {
		return l.Status(0).Claims < claims || strings.Contains(warningsOf(agentOf(t, l, 0, 0)), "folder of backups")
	})
	wantClaimsFor(t, l, 2*time.Second, claims)
}

// wantInFolder restores a folder into the lab, whose policy it ends.
func wantInFolder(t *testing.T, l *lab.Lab, folder, id string) {
	t.Helper()
	administer(l, "retain", "--all")
	l.MustRun(l.Nodes[0].As(0), "restore", folder, "--dir", l.NodeDir(0))
	wantHeld(agentOf(t, l, 0, 0), agentOf(t, l, len(l.Nodes)/2, 0).name, []string{id})
}

func TestABackdatedClaimStaysForTheNextBackup(t *testing.T) {
	t.Parallel()
	for _, freedBy := range []string{"a backup", "--now"} {
		t.Run(freedBy, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 3})
			folder := filepath.Join(l.Dir, "backups")
			unsaved := backUpBeforeABackdatedClaim(t, l, folder)
			replaceDisks(l, l.All()...)
			retain(l, 0, "--claims", "10")
			wantWaitForBackup(t, l, 12)
			if freedBy == "--now" {
				retain(l, 0, "--now")
				awaitClaims(l, 10)
				return
			}
			l.MustRun(l.Nodes[2].As(0), "backup", folder)
			awaitClaims(l, 10)
			wantInFolder(t, l, folder, unsaved)
		})
	}
}

func TestABackdatedClaimStaysForEachFolder(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	archive, copied := filepath.Join(l.Dir, "archive"), filepath.Join(l.Dir, "copied")
	run := func(args ...string) { l.MustRun(l.Nodes[0].As(0), append(args, "--dir", l.NodeDir(0))...) }
	backUpBeforeABackdatedClaim(t, l, archive)
	must(t, os.CopyFS(copied, os.DirFS(archive)))
	run("backup", copied)
	retain(l, 0, "--claims", "10")
	wantWaitForBackup(t, l, 12)
	run("backup", copied)
	run("restore", archive)
	wantClaimsFor(t, l, 2*time.Second, 12)
	run("backup", archive)
	awaitClaims(l, 10)
}

func TestABackdatedClaimStaysForTheFolderThatTheLabWasRestoredFrom(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, archive := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "archive")
	a.observeAgo(100*time.Hour, 1)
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
	wantWaitForBackup(t, l, 12)
	l.MustRun(a.Client, "backup", archive)
	awaitClaims(l, 10)
}

// The node of the last release has a new disk, and so does not know which claims the folder lacks.
func TestANodeOfTheLastReleaseLeadsNoDropThatWaitsForABackup(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.ReleasedBinary(t)})
	folder := filepath.Join(l.Dir, "backups")
	unsaved := backUpBeforeABackdatedClaim(t, l, folder)
	replaceDisks(l, 2)
	l.Binary = lab.Binary(t)
	for node := range 2 {
		l.Stop(node)
		l.Start(node)
		awaitWhole(l)
	}
	retain(l, 0, "--claims", "10")
	wantWaitForBackup(t, l, 12)
	l.MustRun(l.Nodes[0].As(0), "backup", folder)
	awaitClaims(l, 10)
	wantInFolder(t, l, folder, unsaved)
}
