//go:build linux

package lab

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lengthy"
)

// These are the commits of releases. This one opens the folders of all, but links only with the last two, and can go back only to those.
const (
	Level2Release = "1a5a7f9"
	Level3Release = "de97a1f"
	Level4Release = "4fc47e43"
	Level5Release = "5da41bdf"
)

// ReleasedBinary is BinaryOf the oldest release that links with this one.
func ReleasedBinary(t testing.TB) string {
	t.Helper()
	return BinaryOf(t, Level4Release)
}

// BinaryOf builds a release from git's history, once for all tests and runs: the user's cache folder keeps it. That makes the test a lengthy one.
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
	cache, err := os.UserCacheDir()
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(cache, "echomem-releases", release)
	err = buildOnce(dir, func(path string) error {
		source := t.TempDir()
		archive := filepath.Join(t.TempDir(), "source.tar")
		run(t, "", "git", "-C", root, "archive", "--output", archive, release)
		run(t, "", "tar", "-C", source, "-xf", archive)
		run(t, "", "go", "build", "-C", source, "-trimpath", "-o", path+".part", "./cmd/echomem")
		return os.Rename(path+".part", path) // so that a build which is killed leaves nothing for later runs to use
	})
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "echomem")
}
