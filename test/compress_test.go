//go:build linux

package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestACompressedLogIsReadVerifiedAndRepaired(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2})
	l.Set(0, "compress = true")
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	requests := observations("long", 3000)
	for i := range requests {
		requests[i].Body = strings.Repeat(fmt.Sprint("a line of report ", i, "\n"), 100)
	}
	agentOf(t, l, 1, 0).batchAs(httpapi.Stored, requests...)
	want, _ := readEverything(agentOf(t, l, 1, 0))
	var compressed []string
	eventually(t, "a compressed file", func() bool {
		compressed, _ = filepath.Glob(filepath.Join(l.DataDir(0), "log", "*.zst"))
		return len(compressed) > 0
	})
	awaitEverything(agentOf(t, l, 0, 0), want)
	l.Kill(0)
	l.Verify(0)

	t.Log(flipBit(t, compressed[0], 0.5))
	if out, err := l.Command(httpapi.Client{}, "verify", "--dir", l.NodeDir(0)).CombinedOutput(); err == nil {
		t.Errorf("verify did not find it: %s", out)
	}
	l.Start(0)
	awaitEverything(agentOf(t, l, 0, 0), want)
	l.AwaitAgreed(l.All()...)
}
