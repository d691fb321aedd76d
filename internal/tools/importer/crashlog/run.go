package crashlog

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

var number = pattern.Lazy(`0x[0-9a-fA-F]+|[0-9]+`)

// run is a hash of the fault, as runNaming spells it, and of the numbers in the lines that gave it. So a copy
// has the same run whatever is put round its lines, and wherever it is cut below those frames.
//
// UBSan without a stack may print no process id or address at all. Then only the program's
// last line before the report can tell two runs apart.
func (r *report) run(name name) Run {
	text := name.text + "\n" + r.numbers(name)
	if !strings.Contains(text, "0x") {
		text += "\n" + r.before
	}
	return sha256.Sum256([]byte(text))
}

// numbers returns those in the lines that gave a name.
func (r *report) numbers(name name) string {
	return strings.Join(number().FindAllString(r.values+" "+r.access+" "+name.addresses, -1), " ")
}

// randomAddress gives the megabyte of an address at which Linux has loaded code. unrandomised matches those that it takes if it draws no lots.
var (
	randomAddress = pattern.Lazy(`^ 0x0*([1-9a-f][0-9a-f]{6})[0-9a-f]{5} `)
	unrandomised  = pattern.Lazy(`^(55555|7ffff|aaaaa|fffff)`)
)

// process returns the one run of all of a process's reports of a fault, or zeros. A process id alone would not
// do, since containers give many processes the same. With an address that was drawn by lot, it names one.
func (r *report) process(name name) (run Run) {
	if address := drawnAddress(name); address != "" && r.pid != "" {
		return sha256.Sum256([]byte(r.pid + " " + address))
	}
	return run
}

// drawnAddress returns the megabyte of a fault's top frame if that was drawn by lot, and else "".
func drawnAddress(name name) string {
	if m := randomAddress().FindStringSubmatch(name.addresses); m != nil && !unrandomised().MatchString(m[1]) {
		return m[1]
	}
	return ""
}

// noteAbort takes a line that follows the report's heading.
func (r *report) noteAbort(line []byte) {
	if before, _, found := bytes.Cut(line, []byte("==ABORTING")); found && bytes.HasSuffix(before, []byte("=="+r.pid)) {
		r.fatal = true
	}
}
