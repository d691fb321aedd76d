package crashlog

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Kinds of fault that change how a report is read or named.
const (
	aborted       = "ABRT"
	deadlySignal  = "deadly-signal"
	exited        = "fuzz-target-exited"
	leaked        = "memory-leak"
	leakList      = "detected-memory-leaks" // the heading above the leaks of one process
	panicked      = "panic"
	dataRace      = "data-race"
	lockOrder     = "lock-order-inversion"
	threadLeak    = "thread-leak"
	stackOverflow = "stack-overflow"
	deadlocked    = "deadlock"
	timedOut      = "timeout"
	usedAfterFree = "heap-use-after-free"
	outOfMemory   = "out-of-memory"
)

const (
	ubsan = "UndefinedBehaviorSanitizer"
	// sanitizers are listed, since a program may have an InputSanitizer that logs errors too.
	sanitizers = `(?:(?:HW)?Address|Leak|Thread|Memory|UndefinedBehavior|Type|Realtime|NumericalStability|DataFlow)Sanitizer`
	// goFatal is the kind of a fatal error whose message is not known to be the runtime's.
	goFatal = "fatal-error"
)

// A heading is one form of a report's first line. Its pattern may match anywhere in a line,
// since CI systems and containers put a prefix on each.
type heading struct {
	marker  string // a part of every match, which spares nearly all lines the pattern
	pattern func() *regexp.Regexp
	start   func(match []string) *report // or nil, if the line is the program's own after all
}

var (
	toolError = pattern.Lazy(`(==[0-9]+== ?)?(?:ERROR|WARNING): ?(` + sanitizers + `|libFuzzer): (.+)`)
	// The patterns of Go also match a program's own words, so its reports are tentative until a stack follows.
	goSignal = pattern.Lazy(`(\[signal )?SIG(SEGV|BUS|ABRT|ILL|FPE|TRAP): (?:segmentation violation|bus error|abort|illegal instruction|floating-point exception|trace trap)`)
	goPanic  = pattern.Lazy(`panic(?: serving \S+)?:(?: (.+)|$)`)
	// goRuntimeError and goThrow match the start of the runtime's own messages, as far as nothing of the program's can be in them.
	goRuntimeError = pattern.Lazy(`^runtime error: (index out of range( \[-?[0-9]+\]( with length [0-9]+)?)?|slice bounds out of range( \[[-:0-9]+\]( with (length|capacity) [0-9]+)?)?` +
		`|invalid memory address or nil pointer dereference|integer (divide by zero|overflow)|floating point error|negative shift amount|allocation size out of range` +
		`|(makeslice|growslice|unsafe\.(Slice|String)): (len|cap|ptr) (out of range|is nil and len is not zero)|(hash of unhashable|comparing uncomparable) type` +
		`|cannot convert slice with length [0-9]+ to array or pointer to array with length [0-9]+|cgo (argument|result|function result) (has|is) (unpinned )?Go pointer` +
		`|range function (continued iteration|recovered a loop body panic))`)
	// goPlainError has those that lack the words "runtime error".
	goPlainError = pattern.Lazy(`^(assignment to entry in nil map|close of (closed|nil) channel|send on closed channel|interface conversion|makechan: size out of range` +
		`|panic called with nil argument|value method|test timed out|sync: (negative WaitGroup counter|WaitGroup (is reused|misuse)|inconsistent mutex state)` +
		`|sync/atomic: (store|swap|compare and swap) of (nil|inconsistently typed) value|unaligned 64-bit atomic operation|hash of unhashable type)\b`)
	// goBubbleDeadlock has those of testing/synctest.
	goBubbleDeadlock = pattern.Lazy(`^deadlock: (all goroutines in bubble are blocked|main bubble goroutine has exited but blocked goroutines remain)`)

	goThrow = pattern.Lazy(`^(all goroutines are asleep - deadlock!|concurrent map (writes|read and map write|iteration and map write)|stack overflow|out of memory|fault$` +
		`|runtime: (out of memory|cannot allocate memory)|sync: (unlock|R?Unlock) of unlocked (RW)?[mM]utex|unexpected signal( during runtime execution)?|thread exhaustion` +
		`|checkptr: [a-z ]+$|found (bad pointer in Go heap|pointer to free object)|invalid pointer found on stack|go of nil func value|no goroutines)`)

	headings = []heading{
		{"Sanitizer", toolError, startToolError},
		{"Sanitizer", pattern.Lazy(`(?:ERROR|FATAL): ` + sanitizers + `\b|Sanitizer:? (?:CHECK failed|has encountered a fatal|nested bug)`),
			refuse("the sanitizer itself failed, so this says nothing of the program")},
		{"libFuzzer:", toolError, startToolError},
		{"runtime error:", undefinedLine, startUndefined},
		{"leak", pattern.Lazy(`(Direct|Indirect) leak of [0-9]+ byte(?:\(s\) in [0-9]+ object\(s\) allocated from:)?`), startLeak},
		{"RACE", pattern.Lazy(`WARNING: DATA RACE$`), startGoRace},
		{"panic", pattern.Lazy(`thread '.*' (\([0-9]+\) )?panicked at (?:'.*', )?(?:([^'].*?\.rs:[0-9]+)(?::[0-9]+)?:?$)?`), startRustPanic},
		{"panic", goPanic, startGoPanic},
		{"fatal error:", pattern.Lazy(`fatal error: (.+)`), startGoFatal},
		{"SIG", goSignal, startGoSignal},
		{"xception", pattern.Lazy(`=== Uncaught Python exception|== (?:Java|Uncaught) Exception:`),
			refuse("exceptions of Python, Java and JavaScript are not read")},
	}
)

// mayStart reports whether a line has the marker of a heading. A report's summary has one too.
func mayStart(line []byte) bool {
	return bytes.IndexByte(line, ':') >= 0 && slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(line, marker) })
}

var markers = func() (all [][]byte) {
	for _, h := range headings {
		all = append(all, []byte(h.marker[strings.LastIndexByte(h.marker, ' ')+1:])) // a raw line may have any spacing
	}
	slices.SortFunc(all, bytes.Compare)
	return slices.CompactFunc(all, bytes.Equal)
}()

// started returns the report that a line starts, or nil.
func started(line string) *report {
	for _, h := range headings {
		if m := find(h.pattern(), h.marker, line); m != nil {
			if r := h.start(m); r != nil {
				r.prefix = line[:strings.Index(line, m[0])]
				return r
			}
		}
	}
	return nil
}

// find spares the lines without the marker the slower pattern.
func find(pattern *regexp.Regexp, marker, line string) []string {
	if !strings.Contains(line, marker) {
		return nil
	}
	return pattern.FindStringSubmatch(line)
}

func refuse(cause string) func([]string) *report {
	return func([]string) *report { return &report{err: errors.New(cause), ended: true} }
}

func startToolError(m []string) *report {
	message := toolsMessage(m[3])
	r := &report{kind: kindOf(message), heading: m[2] + ": " + strings.TrimSpace(message), values: m[1] + m[3]}
	r.brokenOff = message == m[3] && !endsHeading(message)
	if m[2] != "libFuzzer" { // which ends the process
		r.pid = number().FindString(m[1])
		r.forgetPidOfSignal()
	}
	return r
}

var headingEnd = pattern.Lazy(`(\)|^[^(]* sp 0x[0-9a-f]+|thread T[0-9]+:?|overlap)$`)

func endsHeading(message string) bool {
	return wholeMessage().MatchString(message) || headingEnd().MatchString(message)
}

// takeWrapped reads the rest of a heading that a mail program has broken into lines, since its numbers are a part of the run.
func (r *report) takeWrapped(line string) bool {
	if r.brokenOff = r.brokenOff && !slices.ContainsFunc(strings.Fields(line), func(word string) bool { return !particular().MatchString(word) }); !r.brokenOff {
		return false
	}
	if r.wrapped += " " + line; endsHeading(r.heading + r.wrapped) {
		r.heading, r.values, r.brokenOff = r.heading+r.wrapped, r.values+r.wrapped, false
		_, message, _ := strings.Cut(r.heading, ": ")
		r.kind = kindOf(message)
		r.forgetPidOfSignal()
	}
	return true
}

// forgetPidOfSignal is for the faults that no process outlives.
func (r *report) forgetPidOfSignal() {
	if r.kind == stackOverflow || strings.Contains(r.values, " on unknown address") {
		r.pid = ""
	}
}

func startLeak(m []string) *report {
	return &report{kind: leaked, heading: "LeakSanitizer: " + m[0], values: m[0], indirect: m[1] == "Indirect"}
}

func startGoRace([]string) *report {
	return &report{syntax: goSyntax, kind: dataRace, heading: "Go: data race"}
}

func startGo(kind, text string) *report {
	return &report{syntax: goSyntax, kind: kind, heading: "Go: " + strings.TrimSpace(text), values: text, tentative: true}
}

// startGoPanic keeps only the runtime's own messages. The program's may quote its input, or a secret.
func startGoPanic(m []string) *report {
	if message := goRuntimeError().FindString(m[1]); message != "" {
		return startGo(kindOf(strings.TrimPrefix(message, "runtime error: ")), "panic: "+message)
	}
	r := startGo(panicked, "panic")
	r.values, _, _ = strings.Cut(m[1], " [recovered")
	if message := goPlainError().FindString(strings.TrimPrefix(m[1], "runtime error: ")); message != "" {
		r.heading, r.goKind = "Go: panic: "+message, kindOf(strings.ReplaceAll(message, ":", ""))
		r.hangs = r.goKind == timedOut
	} else if message := goBubbleDeadlock().FindString(m[1]); message != "" {
		r.heading, r.laterKind, r.hangs = "Go: panic: "+message, deadlocked, true
	}
	return r
}

// startGoSignal returns nil for the line that gives the signal behind a panic.
func startGoSignal(m []string) *report {
	if m[1] != "" {
		return nil
	}
	return startGo(m[2], m[0])
}

// plainDashes undoes what a word processor does to a pasted log.
var plainDashes = strings.NewReplacer("\u2013", "-", "\u2014", "-")

func startGoFatal(m []string) *report {
	if message := goThrow().FindString(plainDashes.Replace(m[1])); message != "" {
		r := startGo(kindOf(message), "fatal error: "+message)
		r.hangs = r.kind == deadlocked
		if message == "runtime: out of memory" || message == "runtime: cannot allocate memory" {
			r.laterKind = outOfMemory
		}
		return r
	}
	return startGo(goFatal, "fatal error")
}

func startRustPanic(m []string) *report {
	r := &report{syntax: rustSyntax, kind: panicked, heading: strings.TrimSuffix("Rust: panicked at "+m[2], " at "), site: m[2], values: m[1]}
	r.takeRustMessage(m[0])
	return r
}

var (
	// values are what a message says of this run: types and names in quotes, and numbers.
	values = pattern.Lazy(`'[^']*'?|\S*[0-9]\S*|-?\b(nan|inf)\b`)
	// particulars start the part of a message that only gives those values.
	particulars = pattern.Lazy(`[:;,(\[]| on | which | after [0-9]| (of|for|in|to|with) (\S+-bit )?type\b`)
	// shortKinds are the usual names of the wordiest faults.
	shortKinds = map[string]string{
		"attempting-double-free":                              "double-free",
		"attempting-free":                                     "bad-free",
		"requested-allocation-size":                           "allocation-size-too-big",
		"allocator-is-out-of-memory-trying-to-allocate-bytes": outOfMemory,
		"invalid-memory-address-or-nil-pointer-dereference":   "nil-dereference",
		"all-goroutines-are-asleep---deadlock!":               deadlocked,
		"send":                                                "send-on-closed-channel",
		"test-timed-out":                                      timedOut,
		"value-method":                                        "nil-dereference", // "value method T.f called using nil *T pointer"
		"concurrent-map-read-and-map-write":                   "concurrent-map-access",
		"concurrent-map-iteration-and-map-write":              "concurrent-map-access",
		"concurrent-map-writes":                               "concurrent-map-access",
		"access-violation":                                    "SEGV", // on Windows
	}
)

// kindOf takes the kind of fault from the first line of its report, which every log has.
func kindOf(message string) string {
	if at := particulars().FindStringIndex(message); at != nil {
		message = message[:at[0]]
	}
	kind := strings.Join(strings.Fields(values().ReplaceAllString(message, "")), "-")
	if short, ok := shortKinds[kind]; ok {
		return short
	}
	return kind
}
