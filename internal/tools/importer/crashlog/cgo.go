package crashlog

import (
	"errors"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A signalSite is where a signal came to a Go program. If that is in C, Go prints no frame of it, and the Go callers are alike for all the bugs of that library.
type signalSite struct {
	pc  string
	inC bool // Go has said so
}

var (
	signalPC = pattern.Lazy(`(?:\bPC=|\[signal SIG.* pc=)(0x[0-9a-f]+)`)

	errAbortInC = errors.New("the C code aborted beneath cgo, and Go prints no frame of it to name the fault by; build with -asan and run with ASAN_OPTIONS=handle_abort=1, or publish it with `echomem observe`")
)

// take reads a line between Go's heading and its first goroutine.
func (s *signalSite) take(line string) {
	if m := signalPC().FindStringSubmatch(line); m != nil && s.pc == "" {
		s.pc = m[1]
	}
	s.inC = s.inC || strings.Contains(line, "signal arrived during cgo execution")
}

// frameInC stands for the top frame of a fault beneath cgo, and is "" for any other fault. Every abort has one address, in the C library.
func (r *report) frameInC() (string, error) {
	frames := r.first()
	inC := r.signal.inC || len(frames) > 0 && frames[0].function == "runtime.cgocall"
	switch {
	case r.signal.pc == "" || !inC:
		return "", nil
	case r.kind == aborted:
		return "", errAbortInC
	}
	return "cgo+" + r.signal.pc, nil
}
