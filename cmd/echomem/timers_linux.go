package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// A timer's slack is how late Linux may fire it, in nanoseconds.
const (
	defaultSlack = 50_000
	nodeSlack    = 10_000_000
)

// init gives a node's timers more slack, unless whoever started it chose some.
//
// Each time a node wakes, the Go runtime's monitor thread wakes too, and then
// naps for 20 µs at a time until the node is idle again. Slack stretches those
// naps, and no timer of a node needs to be exact. A thread inherits its slack,
// and the monitor exists before any of our code runs, so the program has to
// start over. That must happen on the main thread, as init does, to keep the
// parent's death signal. If any step fails, the node only costs a little more.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "serve" || timerSlack() != defaultSlack {
		return
	}
	self, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, nodeSlack, 0, 0, 0) == nil && timerSlack() == nodeSlack {
		_ = unix.Exec(self, os.Args, os.Environ())
	}
}

func timerSlack() int {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return slack
}
