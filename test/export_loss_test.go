//go:build linux

package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
)

func TestALoneNodeExportsOnlyOnceItHasWhatItLost(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, backup := agentOf(t, l, 0, 0), filepath.Join(t.TempDir(), "lab.jsonl")
	export := func(want bool, when string, flags ...string) {
		t.Helper()
		out, err := l.Command(l.Nodes[0].As(0), append([]string{"export", backup + ".next"}, flags...)...).CombinedOutput()
		if (err == nil) != want || !want && !bytes.Contains(out, []byte("has lost")) {
			t.Fatalf("%s, export gave %v: %s", when, err, out)
		}
	}
	restart := func() { l.Kill(0); l.Start(0); l.AwaitReady(0) }
	lose := func() {
		l.Stop(0)
		if err := os.RemoveAll(filepath.Join(l.DataDir(0), "log")); err != nil {
			t.Fatal(err)
		}
		l.Start(0)
		l.AwaitReady(0)
	}
	a.observeMany("before", 20)
	l.MustRun(l.Nodes[0].As(0), "export", backup)

	lose()
	export(false, "after the loss")
	a.observeMany("after", 30)
	restart()
	export(false, "after more claims and a restart")
	export(true, "when asked for what is left", "--stale")

	l.MustRun(l.Nodes[0].As(0), "restore", backup)
	export(true, "after the restore")
	restart()
	export(true, "after another restart")

	lose()
	export(false, "after a second loss")
	l.Stop(0)
	l.Serve = []string{"--assume-ready"}
	l.Start(0)
	l.AwaitReady(0)
	wantKept(t, l, 0, backup+".next", 50)
	if err := os.Remove(backup + ".next"); err != nil {
		t.Fatal(err)
	}
	export(true, "once the loss is accepted")
}

func TestALabThatLostEveryDiskExportsOnlyOnceItIsRestored(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	backup := filepath.Join(t.TempDir(), "lab.jsonl")
	agentOf(t, l, 0, 0).observeMany("before", 20)
	lose := func(nodes ...int) {
		l.AwaitAgreed(l.All()...)
		l.Stop(l.All()...)
		for _, node := range nodes {
			l.Wipe(node)
		}
		l.Start(l.All()...)
		l.AwaitAgreed(l.All()...)
	}
	lose(0, 1)
	l.MustRun(l.Nodes[0].As(0), "export", backup)

	lose(l.All()...)
	for node := range l.Nodes {
		agentOf(t, l, node, 0).observeMany(fmt.Sprint("after", node), 30)
	}
	l.AwaitAgreed(l.All()...)
	for _, node := range l.Nodes {
		if out, err := l.Command(node.As(0), "export", backup).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("has lost 20")) {
			t.Fatalf("on %s, export gave %v: %s", node.Name, err, out)
		}
	}
	l.MustRun(l.Nodes[0].As(0), "restore", backup)
	l.AwaitAgreed(l.All()...)
	l.MustRun(l.Nodes[2].As(0), "export", backup)
}

// wantKept wants an export to fail, and to leave a backup that has so many claims which the node lacks.
func wantKept(t *testing.T, l *lab.Lab, node int, backup string, lacks int) {
	t.Helper()
	before, _ := os.ReadFile(backup)
	out, err := l.Command(l.Nodes[node].As(0), "export", backup).CombinedOutput()
	if after, _ := os.ReadFile(backup); err == nil || !bytes.Equal(before, after) || !bytes.Contains(out, fmt.Appendf(nil, "holds %d claims", lacks)) {
		t.Fatalf("export gave %v, and left %d bytes for %d: %s", err, len(after), len(before), out)
	}
	beside, _ := filepath.Glob(backup + ".after-*")
	if len(beside) != 1 || os.Remove(beside[0]) != nil { // so the next export is the first to doubt it again
		t.Fatalf("the new export is not beside the old: %v", beside)
	}
}

func TestNodesThatKnowOfNoLossDoNotReplaceABackup(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	backup := filepath.Join(t.TempDir(), "lab.jsonl")
	agentOf(t, l, 0, 0).observeMany("before", 20)
	l.MustRun(l.Nodes[0].As(0), "export", backup)
	l.Stop(l.All()...)
	for node := range l.Nodes {
		l.Wipe(node)
		if err := os.Remove(filepath.Join(l.DataDir(node), "..", "flushed")); err != nil {
			t.Fatal(err)
		}
	}
	l.Start(l.All()...)
	l.AwaitAgreed(l.All()...)
	wantKept(t, l, 1, backup, 20)
	agentOf(t, l, 1, 0).observeMany("after", 30)
	wantKept(t, l, 1, backup, 20)
	l.MustRun(l.Nodes[0].As(0), "restore", backup)
	l.AwaitAgreed(l.All()...)
	l.MustRun(l.Nodes[2].As(0), "export", backup)
}

func TestAnExportReplacesOneWhoseClaimsHaveExpired(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, nightly, weekly := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "nightly"), filepath.Join(l.Dir, "weekly")
	old := a.observeAgo(48*time.Hour, 100)
	a.observeMany("young", 20)
	l.MustRun(a.Client, "export", nightly)
	l.MustRun(a.Client, "export", weekly)
	retain(l, time.Second, "--claims", "20")
	awaitExpired(t, l, old[0], 0)
	l.MustRun(a.Client, "export", nightly)
	administer(l, "retain", "--all")
	l.MustRun(a.Client, "export", nightly)
	wantKept(t, l, 0, weekly, 100) // the horizon has gone with the policy
}

func TestABackupIsKeptAfterTheHorizonHasPassedWhatWasLost(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, backup := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "lab.jsonl")
	for agent := range 2 {
		agentOf(t, l, 0, agent).publish(dated(observation("confirmed"), 72*time.Hour))
	}
	l.MustRun(a.Client, "export", backup)
	l.Stop(0)
	l.Wipe(0)
	l.Serve = []string{"--assume-ready"}
	l.Start(0)
	l.AwaitReady(0)
	old := a.observeAgo(48*time.Hour, 10)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "20")
	awaitExpired(t, l, old[0], 0)
	wantKept(t, l, 0, backup, 2)
}
