package crashlog

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Nothing marks the end of Rust's full backtrace, and the program may go on writing during it and after it.
// So a line is a frame only if all of it has the form that Rust gives the frames of this backtrace.

var (
	rustCall = pattern.Lazy(`^(?:(0x[0-9a-f]+) - )?(.+)`)
	// rustSource takes a file of another kind, which Rust may include, only with a folder and a column.
	rustSource = pattern.Lazy(`^(.*? )??at (.+\.(?i:rs|s|c|cc|cpp|cxx|h|hpp|m|mm|inc)(?::[0-9]+){1,2}|(?:\.?[/\\]|[A-Za-z]:\\).+:[0-9]+:[0-9]+)$`)
	// rustSourceEnd is the end of a source's line as a backtrace has it: with a folder and a column.
	rustSourceEnd = pattern.Lazy(` at (?:\.?[/\\]|[A-Za-z]:\\).+\.rs:[0-9]+:[0-9]+$`)
	// rustSymbol is what a symbol has outside its angle brackets.
	rustSymbol = pattern.Lazy(`^(?:[\pL\pM\pN_:.$@]|\[[0-9a-f]+\]|\{[{\w.:#]+\}+)*$`)
	// notBrackets takes out the arrows and the characters in quotes that would pass for angle brackets.
	notBrackets = strings.NewReplacer("->", "", ".>", "", "'<'", "", "'>'", "")

	errWrittenInto = errors.New("other output has run into a frame of this backtrace; keep the program's standard error in a log of its own")
)

// takeRust reads a backtrace, in which a frame's source, if it is known, has a line of its own.
func (r *report) takeRust(line string, cache *frameCache) bool {
	if r.ended = strings.Contains(line, "note: Some details are omitted") || strings.Contains(line, "note: run with `RUST_BACKTRACE=1`"); r.ended {
		return r.inStack
	}
	if !r.inStack {
		if r.taken == 1 {
			r.takeRustMessage(line)
		}
		if prefix, ok := strings.CutSuffix(line, "stack backtrace:"); ok {
			r.lead = len(strings.Fields(prefix))
			r.startStack("")
		}
		return r.inStack
	}
	frames, call := r.frames(), r.function
	if m := find(rustSource(), "at ", line); m != nil && call.text != "" && len(strings.Fields(m[1])) <= r.lead {
		r.function = frame{}
		frames[len(frames)-1] = cache.rustFrame(call.text + " " + m[2])
		frames[len(frames)-1].address = call.address
		return true
	}
	if address, symbol, ok := r.rustCallIn(line, len(frames)); ok {
		r.function = cache.rustFrame("in " + symbol)
		r.function.address = address
		r.add(r.function)
		return true
	}
	if _, _, r.ended = r.rustCallIn(line, len(frames)+1); r.ended && !settled(frames) {
		r.err = errWrittenInto
	}
	// A frame whose symbol is the library's needs no source, unless it is a trait's method, which may be the program's.
	if call.text != "" && (!call.foreign || strings.HasPrefix(call.text, "in <")) && r.isBrokenSource(line) && !settled(frames[:len(frames)-1]) {
		r.err, r.ended = errWrittenInto, true
	}
	return r.ended
}

// isBrokenSource reports a frame's second line that other output has run into, before its "at" or after.
func (r *report) isBrokenSource(line string) bool {
	words := strings.Fields(line)
	return slices.Contains(words[:min(len(words), r.lead+1)], "at") || rustSourceEnd().MatchString(line)
}

// rustCallIn reads the first line of the frame with a number. Either every frame has an address, or none has.
// One with none must be a path of Rust, or have no more words before it than the backtrace's first line had.
func (r *report) rustCallIn(line string, number int) (address, symbol string, ok bool) {
	label := " " + strconv.Itoa(number) + ": "
	at := strings.LastIndex(" "+line, label)
	if at < 0 {
		return "", "", false
	}
	m := rustCall().FindStringSubmatch(line[at+len(label)-1:])
	address, symbol = m[1], m[2]
	if frames := r.frames(); len(frames) > 0 && (address == "") != (frames[0].address == "") {
		return "", "", false
	}
	return address, symbol, isRustSymbol(symbol) && (address != "" || strings.Contains(symbol, "::") || len(strings.Fields(line[:at])) <= r.lead)
}

func isRustSymbol(text string) bool {
	var outside []rune
	depth := 0
	for _, c := range notBrackets.Replace(text) {
		switch {
		case c == '<':
			depth++
		case c == '>' && depth > 0:
			depth--
		case depth == 0:
			outside = append(outside, c)
		}
	}
	return depth == 0 && rustSymbol().MatchString(string(outside))
}

var rustAbort = pattern.Lazy(`thread '.*' (\([0-9]+\) )?has overflowed its stack|memory allocation of [0-9]+ bytes failed`)

// noteRustAbort warns, once in a log, of the crashes for which Rust prints no panic.
func (r *reader) noteRustAbort(number int, raw []byte) {
	if !r.rustAbort && (bytes.Contains(raw, []byte("overflowed")) || bytes.Contains(raw, []byte("allocation of"))) && rustAbort().MatchString(plain(raw)) {
		r.rustAbort = true
		r.warn(number, "Rust's stack overflows and failed allocations are left out, unless a sanitizer or libFuzzer reports them too")
	}
}
