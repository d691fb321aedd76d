package crashlog

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A signalSite is where a signal came to a Go program. If that is in C, Go prints no frame of it, and the Go callers are alike for all the bugs of that library.
type signalSite struct {
	pc      string
	address string // of the memory that could not be reached
	before  string // the program's last line before an abort
	inC     bool   // Go has said so
}

var (
	signalPC      = pattern.Lazy(`(?:\bPC=|\[signal SIG.* pc=)(0x[0-9a-f]+)`)
	signalAddress = pattern.Lazy(`\baddr=(0x[0-9a-f]+)`)
	failedAssert  = pattern.Lazy("([^\\s:/]+:[0-9]+): .*: Assertion `.*' failed\\.$")
	// libcSource has the C library's own asserts, which many bugs fail.
	libcSource = pattern.Lazy(`^(malloc\.c|arena\.c|tpp\.c|pthread_)`)
)

// take reads a line between Go's heading and its first goroutine.
func (s *signalSite) take(line string) {
	if m := signalPC().FindStringSubmatch(line); m != nil && s.pc == "" {
		s.pc = m[1]
		if m := signalAddress().FindStringSubmatch(line); m != nil {
			s.address = m[1]
		}
	}
	s.inC = s.inC || strings.Contains(line, "signal arrived during cgo execution")
}

// frameInC stands for the top frame of a fault beneath cgo, and is "" for any other fault.
func (r *report) frameInC() string {
	frames := r.first()
	inC := r.signal.inC || len(frames) > 0 && frames[0].function == "runtime.cgocall"
	switch {
	case r.signal.pc == "" || !inC:
		return ""
	case r.kind == aborted:
		return "cgo " + r.placeOfAbort()
	}
	return "cgo+" + r.signal.place()
}

// placeOfAbort is that of the failed assert. Every abort has one address, in the C library, so any other may meet only its copies.
func (r *report) placeOfAbort() string {
	if m := failedAssert().FindStringSubmatch(r.signal.before); m != nil && !libcSource().MatchString(m[1]) {
		return m[1]
	}
	addresses := r.signal.pc
	for _, f := range r.first() {
		addresses += " " + f.address
	}
	return shortHash(r.numbers(name{addresses: addresses}))
}

// place is the instruction. Of one in a shared library, only the last three digits are the same in each run. Those alone would join
// all the bugs that fault in memcpy or strlen, so they serve only with an address of memory that can tell such bugs apart.
func (s *signalSite) place() string {
	drawn := drawnAddress(name{addresses: " " + s.pc + " "}) != ""
	if !drawn || s.address == "" || s.address == "0x0" {
		return s.pc
	}
	return s.pc[len(s.pc)-3:] + "@" + s.address
}
