// Package sanitizer reads crash logs, and names each fault in them: the reports of the
// sanitizers and of libFuzzer, and the panics and data races of Go and Rust.
//
// A fault's name holds nothing that changes from one run, checkout or compiler to
// the next, so two agents that hit one bug give it one name. Where a report leaves
// a doubt, the name errs towards parting one bug, and never towards joining two.
package sanitizer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"tallowreach.example/echomem/internal/pattern"
)

// maxLine is the most of a line that is read as one. A program's own output may have no line ends.
const maxLine = 1 << 20

// A Fault is one report in a log. With Err set, only Line is too.
type Fault struct {
	Line int               // on which the report starts
	Name string            // the kind of fault and its top frames
	Text string            // what the tool said, and the start of the stack
	Run  [sha256.Size]byte // equal for the copies of one report
	// Repeats has the runs of the next reports of that fault. The start of a log has none that the whole log lacks.
	Repeats [][sha256.Size]byte
	// Arrived is when the last of its reports did, for ReadLive.
	Arrived time.Time
	Err     error

	overfull bool // a run found no room in Repeats
}

// maxRepeats bounds the claims that one fault becomes. A fuzzer's log may have it a million times.
const maxRepeats = 255

// repeat adds a run, and reports whether it is the first that finds no room.
func (f *Fault) repeat(run [sha256.Size]byte) bool {
	if f.overfull || run == f.Run || slices.Contains(f.Repeats, run) {
		return false
	}
	if f.overfull = len(f.Repeats) == maxRepeats; !f.overfull {
		f.Repeats = append(f.Repeats, run)
	}
	return f.overfull
}

// A Log is what a log holds.
type Log struct {
	// Faults has each name once, in order of first appearance. It comes again only where it may be of other functions.
	Faults   []Fault
	Warnings []string
}

// ErrNoReport is Read's answer to a file in which no fault is reported.
var ErrNoReport = errors.New("it holds no report of a sanitizer or libFuzzer, and no panic of Go or Rust")

// Read reads a whole log. Lines that are the program's own may hold any bytes.
func Read(log io.Reader) (*Log, error) {
	return ReadLive(log, func(int64) time.Time { return time.Time{} })
}

// ReadLive reads a log that may still be written. arrived says when so many of its bytes had come, and is asked in order.
func ReadLive(log io.Reader, arrived func(length int64) time.Time) (*Log, error) {
	lines := bufio.NewScanner(log)
	lines.Buffer(make([]byte, 64<<10), 2*maxLine)
	var length int64
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := splitLines(data, atEOF)
		length += int64(advance)
		return advance, line, err
	})
	r := newReader()
	for number := 1; lines.Scan(); number++ {
		r.arrived = arrived(length)
		r.take(number, withoutEscapes(lines.Bytes()))
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if r.finish(); len(r.log.Faults) == 0 {
		return nil, ErrNoReport
	}
	return &r.log, nil
}

// Starts reports whether a line starts a report.
func Starts(line []byte) bool {
	line = withoutEscapes(line)
	if !mayStart(line) {
		return false
	}
	text := plain(line)
	return !isObject(text) && started(text) != nil
}

// escape matches what a terminal does not show: colours, links, and the times that CI systems hide in a line.
var escape = pattern.Lazy(`\x1b(?:\[[0-?]*[ -/]*[@-~]|[\]_P^X][^\x07\x1b]*(?:\x07|\x1b\\)|[()][0-9A-Z])`)

func withoutEscapes(line []byte) []byte {
	if bytes.IndexByte(line, '\x1b') < 0 {
		return line
	}
	return escape().ReplaceAll(line, nil)
}

// plain gives a line one spelling, with single spaces between its words.
func plain(line []byte) string {
	return strings.Join(strings.Fields(string(norm.NFC.Bytes(line))), " ")
}

// isObject reports a line of JSON, which can only quote a report.
func isObject(line string) bool { return strings.HasPrefix(line, "{") && strings.HasSuffix(line, "}") }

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
