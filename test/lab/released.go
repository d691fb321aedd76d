//go:build linux

package lab

import (
	"os/exec"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lengthy"
)

// These are the commits of the releases that this one must link with, and be able to go back to, by their highest feature level.
const (
	Level2Release = "1a5a7f9"
	Level3Release = "de97a1f"
)

// ReleasedBinary is BinaryOf the oldest of those.
func ReleasedBinary(t testing.TB) string {
	t.Helper()
	return BinaryOf(t, Level2Release)
}

// BinaryOf builds a release from git's history. That makes the test a lengthy one.
func BinaryOf(t testing.TB, release string) string {
	t.Helper()
	lengthy.Test(t)
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	if exec.Command("git", "-C", root, "cat-file", "-e", release).Run() != nil {
		t.Skip("needs a git checkout with the history back to " + release)
	}
	source := t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	run(t, "", "git", "-C", root, "archive", "--output", archive, release)
	run(t, "", "tar", "-C", source, "-xf", archive)
	binary := filepath.Join(source, "echomem")
	run(t, "", "go", "build", "-C", source, "-trimpath", "-o", binary, "./cmd/echomem")
	return binary
}
