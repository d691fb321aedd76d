package mesh

import (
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

func TestOnlyAFounderOfAYoungLabFoundsIt(t *testing.T) {
	t.Parallel()
	lab, dir := identitytest.NewLab(t), t.TempDir()
	lab.AddNode("n", "")
	view := lab.Registry().View()
	for after, want := range map[time.Duration]bool{0: true, 9 * time.Minute: true, 11 * time.Minute: false, -time.Hour: false} {
		if got := foundsItself(dir, view, identity.Node{}, time.Now().Add(after)); got != want {
			t.Errorf("after %v: got %v", after, got)
		}
	}
	if foundsItself(dir, view, identity.Node{Joining: true}, time.Now()) {
		t.Error("a newcomer founds the lab")
	}
}
