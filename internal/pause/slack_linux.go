package pause

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// exactSlack is how late a sharpened thread's timers may fire, in nanoseconds.
const exactSlack = 1000

var (
	usualSlack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	sharpened     atomic.Bool
)

// Sharpen takes the slack out of the calling thread's timers, for work that is shared between cores.
//
// Before an idle thread takes a goroutine from a busy one, Go has it nap for 3 µs, and wakes no other
// meanwhile. With a node's slack that nap lasts milliseconds. A thread can change only its own.
func Sharpen() {
	sharpened.Store(true)
	setSlack(exactSlack)
}

// Relax gives the calling thread back the slack with which the process started.
func Relax() {
	if sharpened.Load() {
		setSlack(usualSlack)
	}
}

func setSlack(nanoseconds int) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0) // failing costs only speed
}
