//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

// loadedNodesPerCore is how many nodes under the tests' usual load a core carries, with room for their bursts.
const loadedNodesPerCore = 2

// Reserve waits until the processors have room for this lab under load, and keeps that room until the test ends.
// A lab that is starved of CPU is right to refuse, and `-parallel` counts tests, whether they have one idle node or 16 busy ones.
//
// Each node takes a place, which is a locked file in the folder of builds. So all tests that share that folder share the
// places, in whatever process they run, and one that is killed gives its own back. A lab that needs more than there are runs alone.
func (l *Lab) Reserve() {
	l.t.Helper()
	if l.reserved {
		return
	}
	l.reserved = true
	// One lab gathers at a time, or two might each hold half of what they need.
	turn := l.openLock("turn")
	defer func() { _ = turn.Close() }()
	l.must(syscall.Flock(int(turn.Fd()), syscall.LOCK_EX))

	places := loadedNodesPerCore * runtime.NumCPU()
	for needed := min(len(l.Nodes), places); ; time.Sleep(100 * time.Millisecond) {
		for place := 0; place < places && needed > 0; place++ {
			if l.take(place) {
				needed--
			}
		}
		if needed == 0 {
			return
		}
	}
}

// take reports whether the place was free.
func (l *Lab) take(place int) bool {
	file := l.openLock(fmt.Sprint("place-", place))
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		l.must(file.Close())
		return false
	}
	l.must(err)
	l.t.Cleanup(func() { _ = file.Close() })
	return true
}

func (l *Lab) openLock(name string) *os.File {
	file, err := os.OpenFile(filepath.Join(os.Getenv(buildsVariable), name), os.O_CREATE|os.O_RDONLY, 0o600)
	l.must(err)
	return file
}
