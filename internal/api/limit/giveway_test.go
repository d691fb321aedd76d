package limit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The scheduler's order is what is tested, and no time.
func TestReadersLetAllElseRunAfterASlice(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// A thread may still wait on the network for a processor that has just gone, and would end a rest at once. A timer calls it back.
	time.Sleep(time.Millisecond)
	g := GiveWay{Cores: 1}
	var ran atomic.Bool
	var others sync.WaitGroup
	others.Go(func() { ran.Store(true) })
	g.Worked(time.Now().Add(-slice))
	g.Wait()
	equal(t, "other work has run, and another rest is due", [2]bool{ran.Load(), g.due()}, [2]bool{true, false})
	others.Wait()
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
