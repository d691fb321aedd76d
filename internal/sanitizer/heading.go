package sanitizer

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
)

const ubsan = "UndefinedBehaviorSanitizer"

// A heading is one form of a report's first line. Its pattern may match anywhere in a line,
// since CI systems and containers put a prefix on each.
type heading struct {
	marker  string // a part of every match, which spares nearly all lines the pattern
	pattern func() *regexp.Regexp
	start   func(match []string) *report
}

var (
	toolError = pattern.Lazy(`(==[0-9]+== ?)?(?:ERROR|WARNING): ?(\w+Sanitizer|libFuzzer): (.+)`)
	// The patterns of Go also match a program's own words, so its reports are tentative until a stack follows.
	goSignal = pattern.Lazy(`(?:^| )SIG(SEGV|BUS|ABRT|ILL|FPE|TRAP): [a-z].*`)
	goPanic  = pattern.Lazy(`(?:^| )panic(?: serving \S+)?: (runtime error: )?(.+)`)
	goFatal  = pattern.Lazy(`(?:^| )fatal error: (.+)`)

	headings = []heading{
		{"Sanitizer", toolError, startToolError},
		{"Sanitizer", pattern.Lazy(`(?:ERROR|FATAL): \w+Sanitizer\b|Sanitizer:? (?:CHECK failed|has encountered a fatal|nested bug)`),
			refuse("the sanitizer itself failed, so this says nothing of the program")},
		{"libFuzzer:", toolError, startToolError},
		{"runtime error:", pattern.Lazy(`([^\s:\]]+:[0-9]+(?::[0-9]+)?|<unknown>|\(\S+\+0x[0-9a-f]+\)): runtime error: (.+)`), startUndefined},
		{"leak", pattern.Lazy(`(Direct|Indirect) leak of [0-9]+ byte.*`), startLeak},
		{"RACE", pattern.Lazy(`WARNING: DATA RACE$`), startGoRace},
		{"panic", pattern.Lazy(`thread '.*' (\([0-9]+\) )?panicked at (?:'.*', )?(?:(.+?:[0-9]+)(?::[0-9]+)?:?$)?`), startRustPanic},
		{"panic", goPanic, startGoPanic},
		{"fatal error:", goFatal, func(m []string) *report { return startGo(kindOf(m[1]), m[0]) }},
		{"SIG", goSignal, func(m []string) *report { return startGo(m[1], m[0]) }},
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
			r := h.start(m)
			r.prefixWords = strings.Count(line[:strings.Index(line, m[0])], " ")
			return r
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
	return &report{kind: kindOf(m[3]), heading: m[2] + ": " + m[3], values: m[1] + m[3]}
}

func startUndefined(m []string) *report {
	return &report{kind: kindOf(m[2]), heading: ubsan + ": " + m[0], site: m[1], values: m[2]}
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
	message, _, _ := strings.Cut(m[2], " [recovered")
	if m[1] == "" {
		r := startGo(panicked, "panic")
		r.values = message
		return r
	}
	return startGo(kindOf(message), "panic: "+m[1]+message)
}

func startRustPanic(m []string) *report {
	return &report{syntax: rustSyntax, kind: panicked, heading: strings.TrimSuffix("Rust: panicked at "+m[2], " at "), site: m[2], values: m[1]}
}

var (
	// values are what a message says of this run: types and names in quotes, and numbers.
	values = pattern.Lazy(`'[^']*'?|\S*[0-9]\S*|-?\b(nan|inf)\b`)
	// particulars start the part of a message that only gives those values.
	particulars = pattern.Lazy(`[:;,(\[]| on | which | after [0-9]| (of|for|in|to|with) (\S+-bit )?type\b`)
	// shortKinds are the usual names of the wordiest faults.
	shortKinds = map[string]string{
		"attempting-double-free":                            "double-free",
		"attempting-free":                                   "bad-free",
		"requested-allocation-size":                         "allocation-size-too-big",
		"invalid-memory-address-or-nil-pointer-dereference": "nil-dereference",
		"all-goroutines-are-asleep---deadlock!":             "deadlock",
		"concurrent-map-read-and-map-write":                 "concurrent-map-access",
		"concurrent-map-iteration-and-map-write":            "concurrent-map-access",
		"concurrent-map-writes":                             "concurrent-map-access",
		"access-violation":                                  "SEGV", // on Windows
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
