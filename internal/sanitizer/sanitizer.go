// Package sanitizer reads the logs of AddressSanitizer, with its leak checker,
// and of UndefinedBehaviorSanitizer, and names each fault in them.
//
// A fault's name holds nothing that changes from one run, checkout or compiler to
// the next, so two agents that hit one bug give it one name.
package sanitizer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tallowreach.example/echomem/internal/pattern"
)

// maxLine is the most of a line that is read as one. A program's own output may have no line ends.
const maxLine = 1 << 20

// A Fault is one report in a log. With Err set, only Line is too.
type Fault struct {
	Line int    // on which the report starts
	Name string // the kind of fault and its top frames
	Text string // what the sanitizer said, and the start of the stack
	Err  error
}

// A Log is what a log holds.
type Log struct {
	// Faults has each name once, in order of first appearance.
	Faults   []Fault
	Warnings []string
	// Hash covers the words of every line, so that line ends, blank lines, indentation and colour do not change it.
	Hash [sha256.Size]byte
}

// Patterns may match anywhere in a line, since CI systems and containers put a prefix on each.
var (
	colour      = pattern.Lazy(`\x1b\[[0-9;]*[mK]`)
	errorLine   = pattern.Lazy(`(?:ERROR|WARNING): ?(\w+Sanitizer): (.+)`)
	runtimeLine = pattern.Lazy(`([^\s:]+:[0-9]+(?::[0-9]+)?|<unknown>|\(\S+\+0x[0-9a-f]+\)): runtime error: (.+)`)
	leakLine    = pattern.Lazy(`(Direct|Indirect) leak of [0-9]+ byte.*`)
	accessLine  = pattern.Lazy(`(READ|WRITE) of size [0-9]+`)
	// afterStack starts a later part of a report, whose stack is not the fault's.
	afterStack = pattern.Lazy(`SUMMARY: |(allocated|freed) by thread|is located |created by `)
)

// Starts reports whether a line starts a sanitizer's report.
func Starts(line []byte) bool {
	line = bytes.TrimSpace(colour().ReplaceAll(line, nil))
	return !isObject(line) && (errorLine().Match(line) || runtimeLine().Match(line))
}

// isObject reports a line of JSON, which can only quote a report.
func isObject(line []byte) bool {
	return bytes.HasPrefix(line, []byte("{")) && bytes.HasSuffix(line, []byte("}"))
}

// Read reads a whole log. Lines that are the program's own may hold any bytes.
func Read(log io.Reader) (*Log, error) {
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, 2*maxLine)
	lines.Split(splitLines)
	hash := sha256.New()
	r := reader{named: map[string]bool{}}
	for number := 1; lines.Scan(); number++ {
		line := lines.Bytes()
		if bytes.IndexByte(line, '\x1b') >= 0 {
			line = colour().ReplaceAll(line, nil)
		}
		if line = bytes.Join(bytes.Fields(norm.NFC.Bytes(line)), []byte(" ")); len(line) > 0 {
			hash.Write(append(line, '\n'))
			if !isObject(line) {
				r.take(number, string(line))
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if r.open != nil && r.open.cutShort() {
		r.warn(r.open.line, "the log ends inside this stack, so the fault may not meet others' reports of it")
	}
	r.close()
	if len(r.log.Faults) == 0 {
		return nil, ErrNoReport
	}
	hash.Sum(r.log.Hash[:0])
	return &r.log, nil
}

// ErrNoReport is Read's answer to a file in which no sanitizer reports a fault.
var ErrNoReport = errors.New("it holds no report of AddressSanitizer or UBSan")

// splitLines ends a line at LF, CRLF or CR.
func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	end := bytes.IndexAny(data[:min(len(data), maxLine)], "\r\n")
	switch {
	case end < 0 && (len(data) >= maxLine || atEOF && len(data) > 0):
		end = min(len(data), maxLine)
		return end, data[:end], nil
	case end < 0 || data[end] == '\r' && end+1 == len(data) && !atEOF:
		return 0, nil, nil
	case bytes.HasPrefix(data[end:], []byte("\r\n")):
		return end + 2, data[:end], nil
	}
	return end + 1, data[:end], nil
}

// A reader gathers reports from a log's lines.
type reader struct {
	log        Log
	named      map[string]bool
	open       *report // the report whose stack is being read
	directLeak bool    // the present list of leaks has had a direct one
}

func (r *reader) take(number int, line string) {
	if m := find(errorLine(), "Sanitizer: ", line); m != nil {
		r.close()
		r.startError(number, m[1], m[2])
	} else if m := find(runtimeLine(), ": runtime error: ", line); m != nil {
		r.close()
		r.open = &report{line: number, kind: kindOf(m[2]), site: m[1], heading: "UndefinedBehaviorSanitizer: " + m[0]}
	} else if m := find(leakLine(), " leak of ", line); m != nil {
		r.close()
		// An indirect leak follows from a direct one, and those are listed first. Only a cycle has none.
		if r.directLeak = r.directLeak || m[1] == "Direct"; m[1] == "Direct" || !r.directLeak {
			r.open = &report{line: number, kind: "memory-leak", heading: "LeakSanitizer: " + m[0]}
		}
	} else if r.open != nil && !r.open.take(line) {
		r.close()
	}
}

// find spares the lines without the marker, which are nearly all, the slower pattern.
func find(pattern *regexp.Regexp, marker, line string) []string {
	if !strings.Contains(line, marker) {
		return nil
	}
	return pattern.FindStringSubmatch(line)
}

func (r *reader) startError(number int, tool, message string) {
	switch {
	case !slices.Contains([]string{"AddressSanitizer", "LeakSanitizer", "UndefinedBehaviorSanitizer"}, tool):
		r.log.Faults = append(r.log.Faults, Fault{Line: number, Err: fmt.Errorf("reports of %s are not supported", tool)})
	case strings.HasPrefix(message, "detected memory leaks"):
		r.directLeak = false
	default:
		r.open = &report{line: number, kind: kindOf(message), heading: tool + ": " + message}
	}
}

func (r *reader) close() {
	report := r.open
	if r.open = nil; report == nil {
		return
	}
	name, err := report.name()
	if err != nil {
		r.log.Faults = append(r.log.Faults, Fault{Line: report.line, Err: err})
	} else if !r.named[name] {
		r.named[name] = true
		r.log.Faults = append(r.log.Faults, Fault{Line: report.line, Name: name, Text: report.text()})
		if top := report.top(); len(top) > 0 && top[0].function == "" {
			r.warn(report.line, "the top frame has no symbol, so only runs of the same build will meet")
		}
	}
}

func (r *reader) warn(line int, text string) {
	r.log.Warnings = append(r.log.Warnings, fmt.Sprintf("line %d: %s", line, text))
}
