package mesh

import (
	"testing"
	"time"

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
