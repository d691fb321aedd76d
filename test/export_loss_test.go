//go:build linux

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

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
	export(true, "once the loss is accepted")
}
