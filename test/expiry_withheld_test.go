//go:build linux

package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestWithheldTextLeavesTheDictionariesOnceItHasExpired(t *testing.T) {
	t.Parallel()
	sharedTextExpires(t, true)
}

func TestSharedTextLeavesTheDictionariesOnceItHasExpired(t *testing.T) {
	t.Parallel()
	sharedTextExpires(t, false)
}

func sharedTextExpires(t *testing.T, withheld bool) {
	const secret = "correct horse battery staple"
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a, requests := agentOf(t, l, 0, 0), observations("report", 1000)
	for i := range requests {
		requests[i].Body = strings.Repeat(fmt.Sprint("a line of report ", i, "\n"), 40)
		if i%50 == 1 {
			requests[i] = dated(requests[i], 48*time.Hour)
			requests[i].Body += secret
		}
	}
	claims := a.batchAs(httpapi.Stored, requests...)
	z, _ := zstd.NewReader(nil) // it has no options
	defer z.Close()
	leaks := func(node int) bool {
		files, _ := filepath.Glob(filepath.Join(l.DataDir(node), "log", "*.dictionary*"))
		return slices.ContainsFunc(files, func(path string) bool {
			stored, _ := os.ReadFile(path) // it may have just gone
			text, _ := z.DecodeAll(stored, nil)
			return bytes.Contains(text, []byte(secret))
		})
	}
	eventually(t, "the secret in each node's dictionary", func() bool { return leaks(0) && leaks(1) })
	if withheld {
		l.Administer(0, "withhold", claims[1])
	}
	retain(l, time.Second, "--claims", "10")
	awaitClaims(l, 980)
	eventually(t, "the secret in none", func() bool { return !leaks(0) && !leaks(1) })
	for node := range l.Nodes {
		// The wait after any drop is seconds in so small a store. Only a retirement with no wait changes the edition, which begins this file.
		eventually(t, "a retirement with no wait, only for a withheld claim", func() bool {
			stored, _ := os.ReadFile(filepath.Join(l.DataDir(node), "log", "retired"))
			return bytes.HasPrefix(stored, []byte{1}) == withheld
		})
		l.Stop(node)
		l.Verify(node)
	}
}
