package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

// released is the commit of the last release.
const released = "9f18561"

var newArchiveName = regexp.MustCompile(`echomem-\S+-linux-amd64.tar.gz`)

// The released program makes and fills a lab, by its own guide. The changelog's
// steps then take the place of that guide's upgrade, and the rest of it runs on
// the new program, with the checks that it was released with.
func TestTheChangelogUpgradesAReleasedLab(t *testing.T) {
	t.Parallel()
	need(t, "git")
	if exec.Command("git", "cat-file", "-e", released).Run() != nil {
		t.Skip("needs a git checkout with the history back to " + released)
	}
	source := t.TempDir()
	run(t, "..", nil, "git", "archive", "--output", filepath.Join(source, "source.tar"), released)
	run(t, source, nil, "tar", "-xf", "source.tar")
	run(t, source, os.Environ(), "deploy/release.sh", "old", "dist", runtime.GOARCH)

	steps := shellBlock.FindString(read(t, "../CHANGELOG.md"))
	before, rest, _ := strings.Cut(read(t, filepath.Join(source, "docs/operations.md")), "\n## Upgrade\n")
	_, after, found := strings.Cut(rest, "\n## ")
	if steps == "" || !found {
		t.Fatal("the changelog has no steps, or the released guide no place for them")
	}
	steps = newArchiveName.ReplaceAllLiteralString(steps, archive(t))
	guide := before + "\n## Upgrade\n" + steps + "\n## " + after
	checks := read(t, filepath.Join(source, "deploy/testdata/checks.sh")) + read(t, "testdata/upgrade.sh")
	followGuide(t, filepath.Join(source, "dist", "echomem-old-linux-"+runtime.GOARCH+".tar.gz"), guide, checks)
}
