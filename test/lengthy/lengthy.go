// Package lengthy keeps costly tests out of a plain `go test ./...`, which is to take under five minutes on four cores, without root.
package lengthy

import (
	"flag"
	"os"
	"strings"
	"testing"
)

// Test skips the rest of t in a plain run. It goes on if ECHOMEM_LENGTHY is set, as it is in CI, or if the command
// asks for something in particular: by a -run pattern, or by a flag of the tests' own, such as -seed.
func Test(t testing.TB) {
	t.Helper()
	if _, isTest := t.(*testing.T); isTest && plainRun() {
		t.Skip("lengthy: runs by name, or with ECHOMEM_LENGTHY=1")
	}
}

func plainRun() bool {
	plain := os.Getenv("ECHOMEM_LENGTHY") == ""
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "test.run" || !strings.HasPrefix(f.Name, "test.") {
			plain = false
		}
	})
	return plain
}
