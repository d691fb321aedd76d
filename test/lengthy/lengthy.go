// Package lengthy keeps costly tests out of a plain `go test ./...`, which is to take under five minutes on four cores, without root.
package lengthy

import (
	"flag"
	"os"
	"testing"
)

// Test skips t, unless ECHOMEM_LENGTHY is set, as it is in CI, or a -run pattern has asked for t.
func Test(t testing.TB) {
	t.Helper()
	_, isTest := t.(*testing.T)
	wanted := os.Getenv("ECHOMEM_LENGTHY") != "" || flag.Lookup("test.run").Value.String() != ""
	if isTest && !wanted {
		t.Skip("lengthy: runs by name, or with ECHOMEM_LENGTHY=1")
	}
}
