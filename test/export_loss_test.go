//go:build linux

package test

import (
	"bytes"
	"errors"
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
	wantKept(t, l, 0, backup+".next", 50, true)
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

// wantKept wants an export to keep a backup that has so many claims which the node lacks, and to fail if they cannot have
// expired. It then puts the backup back.
func wantKept(t *testing.T, l *lab.Lab, node int, backup string, lacks int, fails bool) {
	t.Helper()
	before, _ := os.ReadFile(backup)
	out, err := l.Command(l.Nodes[node].As(0), "export", backup).CombinedOutput()
	kept, _ := filepath.Glob(backup + ".kept-*")
	if (err != nil) != fails || len(kept) != 1 || !bytes.Contains(out, fmt.Appendf(nil, "holds %d claims", lacks)) {
		t.Fatalf("export gave %v, and kept %v: %s", err, kept, out)
	}
	if after, _ := os.ReadFile(kept[0]); !bytes.Equal(before, after) || os.Rename(kept[0], backup) != nil {
		t.Fatalf("it kept %d bytes for %d", len(after), len(before))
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
	wantKept(t, l, 1, backup, 20, true)
	agentOf(t, l, 1, 0).observeMany("after", 30)
	wantKept(t, l, 1, backup, 20, true)
	l.MustRun(l.Nodes[0].As(0), "restore", backup)
	l.AwaitAgreed(l.All()...)
	l.MustRun(l.Nodes[2].As(0), "export", backup)
}

// A claim that was lost looks like one that has expired, once the horizon has passed it.
func TestABackupIsKeptAfterTheHorizonHasPassedWhatWasLost(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, backup, image := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "lab.jsonl"), filepath.Join(l.Dir, "image")
	confirm := func(subject string) {
		for agent := range 2 {
			agentOf(t, l, 0, agent).publish(dated(observation(subject), 72*time.Hour))
		}
	}
	restartAfter := func(change func(folder string) error) {
		l.Stop(0)
		if err := change(filepath.Dir(l.DataDir(0))); err != nil {
			t.Fatal(err)
		}
		l.Start(0)
		l.AwaitReady(0)
	}
	confirm("in the image")
	restartAfter(func(folder string) error { return os.CopyFS(image, os.DirFS(folder)) })
	confirm("in the backup alone")
	l.MustRun(a.Client, "export", backup)
	restartAfter(func(folder string) error { return errors.Join(os.RemoveAll(folder), os.Rename(image, folder)) })
	old := a.observeAgo(48*time.Hour, 10)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "20")
	awaitExpired(t, l, old[0], 0)
	wantKept(t, l, 0, backup, 2, false)
}

func TestNoExportOfAHealthyLabFails(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, backup := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "lab.jsonl")
	old := a.observeAgo(48*time.Hour, 100)
	for agent := range 2 {
		agentOf(t, l, 0, agent).publish(dated(observation("confirmed"), 72*time.Hour))
	}
	l.MustRun(a.Client, "export", backup)
	a.observeMany("young", 20)
	retain(l, time.Second, "--claims", "20", "--keep-count", "3")
	awaitExpired(t, l, old[0], 0)
	wantKept(t, l, 0, backup, 102, false)
	administer(l, "retain", "--all") // the horizon goes with the policy
	wantKept(t, l, 0, backup, 102, false)
}
