package pause

import (
	"context"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// crowd has the test's thread share one core with a busy loop.
func crowd(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
	loop := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := loop.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = loop.Wait() })
	ShareMachine(1 << 20)
	t.Cleanup(func() { ShareMachine(0) })
}

func spin(d time.Duration) {
	for until := readUsage().ran + d; readUsage().ran < until; {
	}
}

func TestWorkBesideABusyLoopRestsUnlessTheGateIsLifted(t *testing.T) {
	crowd(t)
	for _, lifted := range []bool{false, true} {
		// Only a rest is long enough to see this context end.
		ctx, cancel := context.WithCancel(t.Context())
		paced := Paced(ctx, func() bool {
			time.AfterFunc(longestRest/2, cancel)
			return lifted
		})
		spin(300 * time.Millisecond)
		if rested := paced.Err() != nil; rested == lifted {
			t.Errorf("lifted is %v, and rested is %v", lifted, rested)
		}
		cancel()
	}
}

func TestTheWaitOfANewThreadCounts(t *testing.T) {
	readUsage()
	var started, ended sync.WaitGroup
	release := make(chan struct{})
	before := len(threads.files)
	for range before + 1 { // so that at least one is new
		started.Add(1)
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			<-release
		})
	}
	started.Wait()
	readUsage()
	if now := len(threads.files); now <= before {
		t.Errorf("it reads %d threads, and read %d before", now, before)
	}
	close(release)
	ended.Wait()
}
