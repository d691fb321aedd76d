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
		var ranAlone, waited time.Duration
		line, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat") // the thread may have ended
		_, _ = fmt.Sscan(string(line), &ranAlone, &waited)
		u.waited += waited
	}
	return u
}
