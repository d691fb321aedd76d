package node

import (
	"runtime"
	"testing"

	"tallowreach.example/echomem/internal/pause"
)

func TestANodeWidensAheadOfWorkOnlyIfItHasACoreToItself(t *testing.T) {
	t.Cleanup(func() { pause.ShareMachine(0) })
	for others, want := range map[int]bool{runtime.NumCPU() - 1: true, runtime.NumCPU(): false} {
		pause.ShareMachine(others)
		c := &cores{all: runtime.GOMAXPROCS(0)}
		c.widen()
		if wide := !c.wideUntil.IsZero(); wide != want {
			t.Errorf("beside %d others on %d cores, it widens: %t", others, runtime.NumCPU(), wide)
		}
	}
}
