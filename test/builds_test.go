//go:build linux

package test

import (
	"os/exec"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// The program with wrong clocks is made by editing Go's own runtime, which a new version of Go may change.
func TestEachEditOfTheRuntimeMatchesTheSource(t *testing.T) {
	for _, binary := range []string{lab.Binary(t), lab.SkewableBinary(t)} {
		if out, err := exec.Command(binary, "version").CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", binary, err, out)
		}
	}
}
