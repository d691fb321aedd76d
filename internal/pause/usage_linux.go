package pause

import (
	"bytes"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const threadsDir = "/proc/self/task"

// threads keeps each thread's schedstat open. A refill reads them all twice for each frame, and opening them took a twentieth of its CPU.
var threads struct {
	sync.Mutex
	files []int
	// links is the count of links that their folder had, which is two more than its threads.
	links uint64
}

// readUsage adds up all threads, since goroutines move between them. Without /proc it finds no wait, and nothing rests.
func readUsage() usage {
	var ran unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ran) // it fails only for a bad argument
	u := usage{at: time.Now(), ran: time.Duration(ran.Nano())}
	threads.Lock()
	defer threads.Unlock()
	var dir unix.Stat_t
	if unix.Stat(threadsDir, &dir) == nil && uint64(dir.Nlink) != threads.links { //nolint:unconvert // it is narrower on arm64
		openThreads()
	}
	for _, file := range threads.files {
		waited, ok := waitOf(file)
		if u.waited += waited; !ok {
			threads.links = 0 // another may have taken its place
		}
	}
	return u
}

func openThreads() {
	for _, file := range threads.files {
		_ = unix.Close(file) // it was only read
	}
	threads.files = threads.files[:0]
	all, _ := os.ReadDir(threadsDir)
	for _, thread := range all {
		if file, err := unix.Open(threadsDir+"/"+thread.Name()+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			threads.files = append(threads.files, file)
		}
	}
	threads.links = uint64(2 + len(threads.files))
}

// waitOf reads the second number of a schedstat. It fails for a thread that has ended.
func waitOf(file int) (waited time.Duration, ok bool) {
	var line [64]byte
	n, _ := unix.Pread(file, line[:], 0)
	_, rest, _ := bytes.Cut(line[:max(n, 0)], []byte(" "))
	second, _, _ := bytes.Cut(rest, []byte(" "))
	nanoseconds, err := strconv.ParseInt(string(second), 10, 64)
	return time.Duration(nanoseconds), err == nil
}
