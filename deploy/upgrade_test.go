package deploy_test

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/test/lengthy"
)

// releases are the earlier releases' commits, by version.
var releases = map[string]string{"0.1.0": "9f18561", "0.2.0": "6bb436f"}

func TestEarlierReleases(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	need(t, "git", "python3")
	for version, commit := range releases {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
				t.Skip("needs a git checkout with the history back to " + commit)
			}
			source := t.TempDir()
			run(t, "..", nil, "git", "archive", "--output", filepath.Join(source, "source.tar"), commit)
			run(t, source, nil, "tar", "-xf", "source.tar")
			run(t, source, os.Environ(), "deploy/release.sh", "old", "dist", runtime.GOARCH)
			old := filepath.Join(source, "dist", "echomem-old-linux-"+runtime.GOARCH+".tar.gz")

			t.Run("are upgraded by the changelog", func(t *testing.T) { upgrade(t, version, source, old) })
			t.Run("refuse a store that this one has opened", func(t *testing.T) { downgrade(t, unpack(t, old)) })
		})
	}
}

// upgrade has the released program make and fill a lab, by its own guide. The
// changelog's steps then take the place of that guide's upgrade, and the rest of
// it runs on the new program, with the checks that it was released with.
func upgrade(t *testing.T, version, source, oldArchive string) {
	_, entry, _ := strings.Cut(read(t, "../CHANGELOG.md"), "\n## 0.3.0") // whose steps hold for any later release
	entry, _, _ = strings.Cut(entry, "\n## ")
	steps := strings.Join(shellBlock.FindAllString(entry, -1), "\n")
	before, rest, _ := strings.Cut(read(t, filepath.Join(source, "docs/operations.md")), "\n## Upgrade\n")
	_, after, found := strings.Cut(rest, "\n## ")
	if steps == "" || !found {
		t.Fatal("the changelog has no steps, or the released guide no place for them")
	}
	// By the changelog, a lab that is made again is ready only after its restore, which needs the operator's token.
	after = strings.NewReplacer("done\nwait_ready rack1\nexport", "done\nexport", "| echomem restore -\n", "| echomem restore - --dir lab/nodes/rack1\n").Replace(after)
	guide := useArchive(before, oldArchive) + "\n## Upgrade\n" + useArchive(steps, archive(t)) + "\n## " + after
	checks := read(t, filepath.Join(source, "deploy/testdata/checks.sh")) + read(t, "testdata/upgrade.sh") + read(t, "testdata/upgrade-"+version+".sh")
	followGuide(t, guide, checks, []int{http.StatusServiceUnavailable}, "OLD_SOURCE="+source, "OLD_PROGRAM="+unpack(t, oldArchive))
}

// downgrade has the released program make a lab of one node. Once the new one has opened that, the old one must not.
func downgrade(t *testing.T, old string) {
	port, release, err := cluster.ReservePorts(2)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	dir := filepath.Join(t.TempDir(), "lab")
	run(t, ".", nil, old, "cluster", "init", "--dir", dir, "--nodes", "1", "--port", strconv.Itoa(port))
	lab, err := cluster.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, binary := range []string{old, unpack(t, archive(t))} {
		process, err := lab.Start(lab.Nodes[0], cluster.Launch{Binary: binary})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(process.Kill)
		if err := cluster.WaitReady(t.Context(), process); err != nil {
			t.Fatal(err)
		}
		if binary == old { // 0.1.0 keeps no other sign that a lab has begun, so an empty one would wait for `found`
			run(t, ".", []string{"ECHOMEM_API=" + lab.Nodes[0].API, "ECHOMEM_TOKEN=" + lab.Nodes[0].Agents[0].Token}, old, "observe", "libfoo", "crashes")
		}
		process.Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, old, "serve", "--dir", lab.NodeDir(lab.Nodes[0])).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "has format version 5; this program reads version 1") {
		t.Errorf("%v\n%s", err, out)
	}
}
