package limit

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// After a slice of work for each core, readers wait until the process has nothing else to do, but no longer than longestRest.
	slice, longestRest = 2 * time.Millisecond, 10 * time.Millisecond
	// It has nothing else to do if a look at the network takes less than idlePoll.
	idlePoll = 100 * time.Microsecond
)

// GiveWay lets ingest and heartbeats go ahead of readers. Go's scheduler has no priorities, and while anything can
// run it looks at the network only every 10 ms, so a crowd of readers would stand in front of each stage of a publish.
type GiveWay struct {
	Cores int
	used  atomic.Int64 // nanoseconds of work since the last rest
	mu    sync.Mutex
}

// Wait returns at once, unless a slice has been used. Then all who call it wait together.
func (g *GiveWay) Wait() {
	if !g.due() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.due() {
		return
	}
	for began, busy := time.Now(), true; busy; {
		polled := time.Now()
		poller().await()
		busy = time.Since(polled) > idlePoll && time.Since(began) < longestRest
	}
	g.used.Store(0)
}

func (g *GiveWay) due() bool { return time.Duration(g.used.Load()) >= slice*time.Duration(g.Cores) }

// Worked counts the work that began at a time.
func (g *GiveWay) Worked(since time.Time) { g.used.Add(int64(time.Since(since))) }

// selfPipe is a pipe that the process writes to itself. A sleep in its place takes a millisecond or two even on an idle core.
type selfPipe struct {
	in  syscall.RawConn
	out *os.File
}

var poller = sync.OnceValue(func() (p selfPipe) {
	if in, out, err := os.Pipe(); err == nil {
		p.in, _ = in.SyscallConn() // it fails only for a nil file
		p.out = out
	}
	return p
})

// await returns once the scheduler has looked at the network, which it does when a processor has nothing to run.
// With no pipe, or after any error, it returns at once.
func (p selfPipe) await() {
	if p.in == nil {
		return
	}
	var b [1]byte
	written := false
	_ = p.in.Read(func(fd uintptr) (done bool) {
		if written {
			_, _ = syscall.Read(int(fd), b[:])
			return true
		}
		_, err := p.out.Write(b[:])
		written = true
		return err != nil
	})
}
