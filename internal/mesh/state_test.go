package mesh

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestRecordsAreOldUnlessTheClockIsNearTheNewest(t *testing.T) {
	t.Parallel()
	lab := identitytest.NewLab(t)
	lab.AddNode("n", "")
	for after, want := range map[time.Duration]bool{0: false, 5 * time.Minute: false, time.Hour: true, -time.Hour: true} {
		if got := oldRecords(lab.Registry().View(), time.Now().Add(after)); got != want {
			t.Errorf("after %v: got %v", after, got)
		}
	}
}

func TestAFoundersBundleFoundsNoLabHoweverYoung(t *testing.T) {
	t.Parallel()
	lab, dir := identitytest.NewLab(t), t.TempDir()
	lab.AddNode("n", "")
	view := lab.Registry().View()
	if !StartOf(dir, view, "n", false).AwaitsLab {
		t.Error("a folder founds the lab unasked")
	}
	if err := os.WriteFile(filepath.Join(dir, FoundedFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if !foundedInPlace(dir, view, identity.Node{}) || foundedInPlace(dir, view, identity.Node{Joining: true}) {
		t.Error("the mark must stand for Found on a founder, and not on a newcomer")
	}
}
