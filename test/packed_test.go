//go:build linux

package test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// largeBody returns 60,000 bytes, of which packing saves only a quarter.
func largeBody() string {
	noise := make([]byte, 45_000)
	_, _ = rand.Read(noise)
	return base64.StdEncoding.EncodeToString(noise)
}

// awaitLogUnder waits until those files of a node's log that match a pattern have fewer than so many bytes.
func awaitLogUnder(t *testing.T, l *lab.Lab, node int, pattern string, most int) {
	t.Helper()
	eventually(t, fmt.Sprint("a log of under ", most, " bytes"), func() bool {
		var bytes int64
		files, _ := filepath.Glob(filepath.Join(l.DataDir(node), "log", pattern))
		for _, path := range files {
			info, err := os.Stat(path)
			if err != nil {
				return false
			}
			bytes += info.Size()
		}
		return bytes < int64(most)
	})
}

func TestAPackedLogIsReadVerifiedAndRepaired(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2})
	l.Set(0, "compress = true") // which is still read
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	requests := observations("long", 3000)
	for i := range requests {
		requests[i].Body = strings.Repeat(fmt.Sprint("a line of report ", i, "\n"), 100)
	}
	agentOf(t, l, 1, 0).batchAs(httpapi.Stored, requests...)
	want, _ := readEverything(agentOf(t, l, 1, 0))
	filesOf := func(pattern string) []string {
		files, _ := filepath.Glob(filepath.Join(l.DataDir(0), "log", pattern))
		return files
	}
	awaitLogUnder(t, l, 0, "*", 3000*2000/5)
	awaitEverything(agentOf(t, l, 0, 0), want)
	l.Kill(0)
	l.Verify(0)

	verifyFails := func(with string) {
		if out, err := l.Command(httpapi.Client{}, "verify", "--dir", l.NodeDir(0)).CombinedOutput(); err == nil || !strings.Contains(string(out), with) {
			t.Errorf("verify did not find it: %s", out)
		}
	}
	for _, path := range filesOf("*.dictionary") {
		t.Log(flipBit(t, path, 0.5))
	}
	verifyFails(".dictionary is missing or damaged")
	t.Log(flipBit(t, filesOf("*.log")[0], 0.5))
	verifyFails("is damaged before")
	l.Start(0)
	awaitEverything(agentOf(t, l, 0, 0), want)
	l.AwaitAgreed(l.All()...)
}
