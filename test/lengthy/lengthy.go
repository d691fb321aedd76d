// Package lengthy keeps the costliest tests out of a plain `go test ./...`, which is to take under ten minutes on four cores.
package lengthy

import (
	"flag"
	"testing"
)

// Test skips t unless a -run pattern has picked it. So `-run .` runs every test, as CI does.
func Test(t testing.TB) {
	t.Helper()
	if _, isTest := t.(*testing.T); isTest && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("lengthy: runs with -run . or by name")
	}
}
