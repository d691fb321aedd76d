//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// damagedLab has a bad page in the log of node 0, which nothing has yet read. It returns what each node should answer.
func damagedLab(t *testing.T, nodes int, first func(*lab.Lab)) (*lab.Lab, everything) {
	l := lab.Up(t, lab.Plan{Nodes: nodes})
	agentOf(t, l, 0, 0).observeMany("s", 400)
	l.AwaitAgreed(l.All()...)
	want, _ := readEverything(agentOf(t, l, 1, 0))
	first(l)
	file, err := os.OpenFile(filepath.Join(l.DataDir(0), "log", "00000001.log"), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt(make([]byte, 4096), 8192)
	must(t, err)
	must(t, file.Close())
	return l, want
}

func wantMendedInPlace(t *testing.T, l *lab.Lab) {
	eventually(t, "the mending", func() bool { return fileHas(t, l.LogPath(0), "mended the log") })
	same(t, "whether the store was reopened", fileHas(t, l.LogPath(0), "will be reopened"), false)
	l.Kill(0)
	l.Verify(0)
}

func TestABadPageOfTheLogIsMendedWhileTheNodeServes(t *testing.T) {
	t.Parallel()
	l, want := damagedLab(t, 2, func(*lab.Lab) {})
	awaitEverything(agentOf(t, l, 0, 0), want)
	wantMendedInPlace(t, l)
}

func TestABadPageWaitsForAPeerThatIsDown(t *testing.T) {
	t.Parallel()
	l, want := damagedLab(t, 2, func(l *lab.Lab) { l.Stop(1) })
	eventually(t, "a warning", func() bool {
		if l.Nodes[0].As(0).Export(t.Context(), func(httpapi.Block) {}) == nil {
			t.Error("it exported what it cannot read")
		}
		return fileHas(t, l.LogPath(0), "cannot be mended yet")
	})
	l.Start(1)
	awaitEverything(agentOf(t, l, 0, 0), want)
	wantMendedInPlace(t, l)
}
