package sanitizer

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

const (
	// namedFrames is how many frames name a fault. One would join all callers of
	// a helper that copies, and many would split a bug by each way of reaching it.
	namedFrames = 3
	shownFrames = 16
	// shownBytes keeps a fault's text well within a claim's body, whatever C++ makes of a name.
	shownBytes = 512
)

// A report is the start of what a sanitizer says of one fault.
type report struct {
	line    int
	heading string
	kind    string
	access  string // such as "READ of size 4"
	site    string // the check that failed, for undefined behaviour
	frames  []frame
}

// take adds a line, and reports whether the fault's own stack may go on.
func (r *report) take(line string) bool {
	if f, ok := parseFrame(line); ok {
		if f.number != len(r.frames) {
			return false
		}
		r.frames = append(r.frames, f)
	} else if r.access == "" && len(r.frames) == 0 && r.site == "" {
		r.access = accessLine().FindString(line)
	}
	return !afterStack().MatchString(line)
}

// own returns the program's own frames, down to where it was entered.
func (r *report) own() (own []frame, entered bool) {
	for _, f := range r.frames {
		if !f.foreign() {
			if own = append(own, f); f.function == "main" || f.function == "LLVMFuzzerTestOneInput" {
				return own, true
			}
		}
	}
	return own, false
}

// top returns the frames that name the fault. A stack overflows at any step of
// a recursion, so there they are the functions that recur, in order of name.
func (r *report) top() []frame {
	top, _ := r.own()
	if r.kind == "stack-overflow" {
		calls := map[string]int{}
		var recurring []frame
		for _, f := range top {
			if calls[f.name()]++; calls[f.name()] == 3 {
				recurring = append(recurring, f)
			}
		}
		if len(recurring) > 0 {
			top = slices.SortedFunc(slices.Values(recurring), func(a, b frame) int { return strings.Compare(a.name(), b.name()) })
		}
	}
	return top[:min(len(top), namedFrames)]
}

// cutShort reports whether a log that ends here may have lost a part of the name.
func (r *report) cutShort() bool {
	own, entered := r.own()
	return len(r.frames) > 0 && !entered && len(own) <= namedFrames
}

// name is the kind, the top frame's file and the top functions. Lines move with
// every edit, so it has one only for undefined behaviour, which may have no stack.
// It has no column, on which compilers differ.
func (r *report) name() (string, error) {
	access, _, _ := strings.Cut(r.access, " ")
	file, line := splitSource(r.site)
	var functions []string
	for i, f := range r.top() {
		if functions = append(functions, f.name()); i == 0 && line == "" {
			file = f.file
		}
	}
	if line == "" && len(functions) == 0 {
		return "", errors.New("the report has no frame of the program's own to name the fault by; build it with -g -fno-omit-frame-pointer, and keep the whole log")
	}
	name := strings.Join([]string{r.kind, access, baseName(file) + line, strings.Join(functions, " < ")}, " ")
	return strings.ToValidUTF8(strings.Join(strings.Fields(name), " "), "?"), nil
}

func (r *report) text() string {
	lines := []string{r.heading}
	if r.access != "" {
		lines = append(lines, r.access)
	}
	for _, f := range r.frames[:min(len(r.frames), shownFrames)] {
		lines = append(lines, fmt.Sprintf("#%d %s", f.number, f.text))
	}
	for i, line := range lines {
		lines[i] = strings.ToValidUTF8(line[:min(len(line), shownBytes)], "?")
	}
	return strings.Join(lines, "\n")
}

var (
	// values are what a message says of this run: types and names in quotes, and numbers.
	values = pattern.Lazy(`'[^']*'?|\S*[0-9]\S*|-?\b(nan|inf)\b`)
	// particulars start the part of a message that only gives those values.
	particulars = pattern.Lazy(`[:;,(]| on | which | (of|for|in|to|with) (\S+-bit )?type\b`)
	// shortKinds are the names by which the sanitizer's summary calls its wordiest faults.
	shortKinds = map[string]string{
		"attempting-double-free":    "double-free",
		"attempting-free":           "bad-free",
		"requested-allocation-size": "allocation-size-too-big",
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
