package pause

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readUsage adds up all threads, since goroutines move between them. Without /proc it finds no wait, and nothing rests.
func readUsage() usage {
	var ran unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ran) // it fails only for a bad argument
	u := usage{at: time.Now(), ran: time.Duration(ran.Nano())}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		u.waited += waitOf(thread.Name())
	}
	return u
}

// waitOf returns 0 for a thread that has ended. It makes three system calls, where os.ReadFile would make ten.
func waitOf(thread string) time.Duration {
	file, err := unix.Open("/proc/self/task/"+thread+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(file) }()
	var line [64]byte
	n, _ := unix.Read(file, line[:])
	var ran, waited time.Duration
	_, _ = fmt.Sscan(string(line[:max(n, 0)]), &ran, &waited)
	return waited
}
