package crashlog

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"tallowreach.example/echomem/internal/pattern"
)

// With fixed addresses and a container's process ids, two fuzzers print the very same report. Only the lines around it differ.

// An execution is what a fuzzer has printed of its seed and its input, before a report and after it.
type execution struct{ seed, running, written string }

// executions follows those lines.
type executions struct {
	before execution
	// latest is that of the last report, until another execution begins.
	latest *execution
}

var (
	seedLine    = pattern.Lazy(`INFO: Seed: ([0-9]+)`)
	runningLine = pattern.Lazy(`Running: (\S+)`)
	writtenLine = pattern.Lazy(`(?:Test unit written to|Failing input written to|Base64:) (\S+)`)
)

func (e *executions) take(line []byte) {
	has := func(text string) bool { return bytes.Contains(line, []byte(text)) }
	switch {
	case has("Seed:"):
		if m := seedLine().FindStringSubmatch(plain(line)); m != nil {
			e.before, e.latest = execution{seed: m[1]}, nil
		}
	case e.before.seed != "" && has("Running:"):
		if m := runningLine().FindStringSubmatch(plain(line)); m != nil {
			e.before.running, e.latest = m[1], nil
		}
	case e.latest != nil && (has("written") || has("Base64:")):
		if m := writtenLine().FindStringSubmatch(plain(line)); m != nil {
			e.latest.written = fmt.Sprintf("%x", sha256.Sum256([]byte(e.latest.written+m[1])))
		}
	}
}

// begin returns the execution of a report that starts here.
func (e *executions) begin() *execution {
	e.latest = new(e.before)
	return e.latest
}

// seededRun returns a run that tells the report's execution from others with the same report, or zeros if the log shows
// none. One with an address that was drawn by lot needs none, and so keeps one run wherever its log is cut.
func (r *report) seededRun(name name, run Run) Run {
	if r.execution == nil || *r.execution == (execution{}) || drawnAddress(name) != "" {
		return Run{}
	}
	return sha256.Sum256(fmt.Appendf(run[:], "%q %q %q", r.execution.seed, r.execution.running, r.execution.written))
}
