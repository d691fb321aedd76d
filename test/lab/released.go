//go:build linux

package lab

import (
	"os/exec"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lengthy"
)

// LastRelease is the commit of the release that this one must link with, and be able to go back to.
const LastRelease = "1a5a7f9"

// ReleasedBinary builds the last release from git's history. That makes the test a lengthy one.
func ReleasedBinary(t testing.TB) string {
	t.Helper()
	lengthy.Test(t)
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	if exec.Command("git", "-C", root, "cat-file", "-e", LastRelease).Run() != nil {
		t.Skip("needs a git checkout with the history back to " + LastRelease)
	}
	source := t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	run(t, "", "git", "-C", root, "archive", "--output", archive, LastRelease)
	run(t, "", "tar", "-C", source, "-xf", archive)
	binary := filepath.Join(source, "echomem")
	run(t, "", "go", "build", "-C", source, "-trimpath", "-o", binary, "./cmd/echomem")
	return binary
}
