//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/test/httpapi"
)

// Faults that need RealDisks.
var (
	PowerCuts = []Fault{cutSome, cutAll}
	// MidCollection also needs a policy of retention with a short step.
	MidCollection = []Fault{cutWhileCollecting, killWhileCollecting}
)

// RealDisks gives each node a RealDisk.
func (l *Lab) RealDisks(size string) {
	for node := range l.Nodes {
		l.RealDisk(node, size)
	}
}

// RealDisk moves the folder of a stopped node to an ext4 file system of its own, so that CutPower can drop
// what was not flushed. It needs Isolate, and skips the test where there are no loop devices.
func (l *Lab) RealDisk(node int, size string) {
	mustBeIsolated(l.t)
	dir := l.NodeDir(node)
	if out, err := exec.Command("mkfs.ext4", "-q", "-d", dir, dir+".img", size).CombinedOutput(); err != nil {
		l.t.Skipf("needs mkfs.ext4: %v: %s", err, out)
	}
	if out, err := exec.Command("mount", "-o", "loop", dir+".img", dir).CombinedOutput(); err != nil {
		l.t.Skipf("needs a loop device: %v: %s", err, out)
	}
	l.realDisks[node] = true
	l.t.Cleanup(func() { l.must(syscall.Unmount(dir, syscall.MNT_DETACH)) })
}

// HasRealDisk reports whether the node was given one.
func (l *Lab) HasRealDisk(node int) bool { return l.realDisks[node] }

// CutPower kills the nodes, and stops their file systems without writing the cache or the journal.
func (l *Lab) CutPower(nodes ...int) {
	const shutdown, withoutFlushing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	l.note("cut the power of", nodes)
	l.end(syscall.SIGKILL, nodes)
	for _, node := range nodes {
		dir, err := os.Open(l.NodeDir(node))
		l.must(err)
		l.must(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlushing))
		l.must(dir.Close())
	}
	for _, node := range nodes {
		dir := l.NodeDir(node)
		l.must(unmount(dir))
		run(l.t, "", "mount", "-o", "loop", dir+".img", dir)
	}
}

// unmount waits for a dead node's mapped files, which stay open while any process reads its entry in /proc.
func unmount(dir string) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := syscall.Unmount(dir, 0); !errors.Is(err, syscall.EBUSY) || time.Since(began) > Patience {
			return err
		}
	}
}

func cutSome(l *Lab, rng *rand.Rand) {
	nodes := l.some(rng, len(l.Nodes)-1)
	l.CutPower(nodes...)
	Linger(rng, 2*time.Second)
	l.Start(nodes...)
}

// cutAll cuts the power again while the nodes recover.
func cutAll(l *Lab, rng *rand.Rand) {
	l.CutPower(l.All()...)
	l.Start(l.All()...)
	Linger(rng, 200*time.Millisecond)
	l.CutPower(l.All()...)
	l.Start(l.All()...)
}

func cutWhileCollecting(l *Lab, rng *rand.Rand)  { l.whileCollecting(rng, l.CutPower) }
func killWhileCollecting(l *Lab, rng *rand.Rand) { l.whileCollecting(rng, l.Kill) }

// A store of largeStore claims waits until a quarter of them are due. Under a steady load each wait is a third longer than the last.
const largeStore = 10_000

// whileCollecting ends a node within milliseconds of the moment at which its horizon moves, three times.
func (l *Lab) whileCollecting(rng *rand.Rand, end func(...int)) {
	node := rng.IntN(len(l.Nodes))
	for range 3 {
		l.AwaitReady(node)
		status := l.Status(node)
		before := status.Horizon
		l.RenewPolicy = l.RenewPolicy || status.Claims >= largeStore
		l.renewPolicy(node)
		moved := func(s httpapi.Status) bool { return s.Horizon != before }
		for began := time.Now(); !moved(l.Status(node)); time.Sleep(time.Millisecond) {
			if time.Since(began) > Patience {
				l.t.Fatalf("the horizon of %s stays at %q", l.Nodes[node].Name, before)
			}
		}
		time.Sleep(time.Duration(rng.ExpFloat64() * float64(5*time.Millisecond)))
		end(node)
		l.Start(node)
	}
}
