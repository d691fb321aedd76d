package crashlog

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/pattern"
	"tallowreach.example/echomem/internal/severity"
)

const (
	shownFrames = 16
	// shownBytes keeps a fault's text well within a claim's body, whatever C++ makes of a name.
	shownBytes = 512
	// maxStacks and maxFrames bound what is kept of a report. The sanitizers print at most 256 frames.
	maxStacks = 4
	maxFrames = 512
)

// A syntax is a way to write stacks.
type syntax int

const (
	sanitizerSyntax syntax = iota
	goSyntax
	rustSyntax
)

// A report is the start of what a tool says of one fault.
type report struct {
	line     int
	arrived  time.Time
	prefix   string // what comes before the heading on its line
	syntax   syntax
	heading  string
	kind     string
	goKind   string // what kind of panic it is, if Go's runtime has said
	access   string // such as "READ of size 4"
	site     string // where a check of UBSan failed, or Rust panicked
	message  string // of that check
	indirect bool   // a leak that is reached from another
	err      error  // why it cannot be read

	// laterKind replaces kind in names after release 0.6.0.
	laterKind string

	// values is text whose numbers tell one run from another: process ids, addresses and sizes.
	values string
	// pid is that of the process, if one can report this kind of fault twice. fatal says that it ended here.
	pid   string
	fatal bool
	// before is the program's last line before a report of UBSan.
	before string
	// execution may gain its input until the next report starts.
	execution *execution

	// stacks are those that name the fault: one, or one for each side of a race or deadlock.
	stacks []stack
	memory memoryHistory
	// history has the stacks of memory, once the report has ended.
	history []stack
	// goroutines has all of them, if the report hangs or is labelled.
	goroutines goroutines
	signal     signalSite
	// afterDirect says that a direct leak came before this one in its list.
	afterDirect bool
	// thrown is the C++ exception that led to an abort.
	thrown exception
	// quoted has the stack in a Go panic's message, if that lacks its first line.
	quoted *report
	// wrapped is what has come so far of the rest of a heading that was broken off.
	wrapped   string
	brokenOff bool

	// overlaps is the kind of an earlier report whose summary had not come when this one started.
	overlaps string
	// needsSummary is set if that report had no stack yet, so that only a summary says whose the next is.
	needsSummary bool

	confirmed   bool  // a frame or a summary has given the name of the site's file
	gap         bool  // other output has come between UBSan's line and any stack
	taken       int   // lines since the heading
	tentative   bool  // it may be the program's own words, until a stack follows
	interrupts  bool  // it started inside the stack of another report
	inStack     bool  // frames now belong to the last of stacks
	ended       bool  // no more frames belong to it
	endsLog     bool  // no report follows it
	exitSeen    bool  // the abort that followed it has been absorbed
	unwound     bool  // it is a panic that led to another, so the abort's stack is not its own
	afterFrame  bool  // the line before was a frame
	function    frame // in Go, the frame that waits for its second line
	lead        int   // the number of words before that frame's function, or before Rust's backtrace
	margin      int   // in Go, the number of words before the stack's first line
	touched     bool  // other output has run into that frame's function
	raisedAgain bool  // in Go, the goroutine that follows a quoted one has come
	wild        bool  // the sanitizer has said that the program jumped to where it has no code
	wildWrite   bool  // it has said that a write caused the signal
	indent      int   // in Go, of the heading
	recovered   bool  // Go's heading says that another panic follows
	hangs       bool  // in Go, it is a deadlock or a time-out, in which the first goroutine may only wait for others
	labelled    bool  // in Go, the first goroutine has a profiler's labels
	inBubble    bool  // in Go, the goroutine is in a bubble of testing/synctest
	aftermath   bool  // in Rust, its message says that an earlier panic could not unwind
	relay       relay // in Rust, whether it only passes on another thread's panic
}

// A stack is a list of frames, innermost first.
type stack struct {
	title  string // such as "Previous write of size 4 at 0x10 by thread T1"
	frames []frame
	whole  bool // in a history, a later part of the report has come
}

// twoSided reports a fault of several threads, which either may be the first to meet.
func (r *report) twoSided() bool { return r.kind == dataRace || r.kind == lockOrder }

// outranks reports whether next, a tentative heading that comes now, is a part of r, or output in the midst of it.
func (r *report) outranks(next *report) bool {
	switch {
	case r.syntax == rustSyntax:
		return r.taken == 0 // its message
	case r.tentative: // a panic during a panic, or its message
		return r.taken == 0 && r.kind != goFatal && (r.recovered || next.indent > r.indent || next.kind == goFatal)
	}
	return r.syntax == sanitizerSyntax && r.site == "" && !r.ended
}

// first returns the frames of the first stack.
func (r *report) first() []frame {
	if len(r.stacks) == 0 {
		return nil
	}
	return r.stacks[0].frames
}

var (
	goRaise   = pattern.Lazy(`^runtime\.(raise|dieFromSignal|crash|abort)`)
	rustPanic = pattern.Lazy(`^(__rustc::)?(rust_panic|rust_begin_unwind|__rust_start_panic|(std|core)::panicking::(panic|begin_panic|rust_panic))`)
)

// absorb takes in the next report if that only tells how the process ended after this one.
func (r *report) absorb(next *report) bool {
	if r.exitSeen {
		return false
	}
	if r.follows(next) {
		r.values, r.exitSeen = r.values+" "+next.values, next.message == ""
		return true
	}
	if r.syntax == rustSyntax && next.syntax == rustSyntax && next.endsUnwinding() {
		r.unwound = true
		return true
	}
	if next.syntax != sanitizerSyntax || next.err != nil || !slices.Contains([]string{aborted, deadlySignal, exited, "ILL", "TRAP"}, next.kind) {
		return false
	}
	switch frames := next.first(); {
	case r.syntax == goSyntax && r.kind != dataRace && calls(frames, goRaise()):
	case r.syntax == rustSyntax && calls(frames, rustPanic()) && (r.unwound || passes(frames, r.site)):
		if len(r.first()) == 0 && !r.unwound {
			r.stacks, r.ended = next.stacks, next.ended
		}
	case r.err != nil && r.kind == "" && next.kind == exited: // after an interpreter's exception
	default:
		return false
	}
	r.values, r.exitSeen = r.values+" "+next.values, true
	return true
}

// text is the body of the fault's claim.
func (r *report) text(*frameCache) string {
	lines := []string{r.heading}
	if r.message != "" {
		lines[0] += ": " + baseName(r.site) + ": runtime error: " + r.message
	}
	if r.access != "" {
		lines = append(lines, r.access)
	}
	if r.wildWrite {
		lines = append(lines, severity.WildWrite)
	}
	stacks := r.faultsStacks(naming{})
	for _, s := range slices.Concat(stacks[:min(len(stacks), maxStacks)], r.history) {
		s.frames = withoutStartUp(s.frames)
		if s.title != "" {
			lines = append(lines, s.title)
		}
		// A panic's own frames may lie deep, below those of the runtime.
		from := max(slices.IndexFunc(s.frames, func(f frame) bool { return !f.foreign })-shownFrames/2, 0)
		for i := from; i < min(len(s.frames), from+shownFrames); i++ {
			text := s.frames[i].text
			if s.frames[i].name() == "" { // nothing in it was understood, so it may be the program's output
				text = "<unknown>"
			}
			lines = append(lines, fmt.Sprintf("#%d %s", i, text))
		}
	}
	for i, line := range lines {
		lines[i] = strings.ToValidUTF8(line[:min(len(line), shownBytes)], "?")
	}
	return strings.Join(lines, "\n")
}
