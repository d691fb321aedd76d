package crashlog

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Options are what a user knows, and a log does not say.
type Options struct {
	// Project is the name of what was run. A Go module or a crate of that name is its own.
	Project string
	// Own and Library say whose code is. Each is a part of a source's path, a module's name, or the start of a function's.
	Own, Library []string
	// HasFile reports whether the project has a file of some name. It is nil if the project is not at hand.
	HasFile func(name string) bool
}

// A naming is a way to name faults.
type naming struct {
	Options
	forRun bool
	// release may be an earlier one, so that an import can find the reports that were published then.
	release release
}

// A release stands for the rules by which it names faults.
type release int

// The releases, newest first.
const (
	thisRelease release = iota
	release060
	release050
)

// after reports whether a naming has the rules that came after a release. Runs and former names are stored formats, which no new rule may change.
func (by naming) after(former release) bool { return !by.forRun && by.release < former }

// owner returns the longest of the user's patterns that fits a frame, and whether it says that the frame is a library's.
func (o Options) owner(f frame) (pattern string, library bool) {
	for i, p := range slices.Concat(o.Own, o.Library) {
		if len(p) > len(pattern) && (startsWith(f.function, p) || startsWith(f.module, p) || hasPart(slashed(f.file), slashed(p))) {
			pattern, library = p, i >= len(o.Own)
		}
	}
	return pattern, library
}

// overrule lets the user's word replace the guess.
func (o Options) overrule(frames []frame) {
	for i, f := range frames {
		switch pattern, library := o.owner(f); {
		case library && f.library == "":
			frames[i].library, frames[i].overruled = pattern, true
		case !library && pattern != "":
			frames[i].library = ""
		}
	}
}

// owns reports a function that the user has claimed by name, though it would be left out as a runtime's or a logger's.
// A module or a folder does not claim it, since a sanitizer is linked into the program.
func (o Options) owns(f frame) bool {
	return slices.ContainsFunc(o.Own, func(p string) bool { return p != "" && startsWith(f.function, p) })
}

// startsWith cuts no word in two: png starts png::load and png.so, but not pngx or png_read.
func startsWith(text, start string) bool {
	rest, ok := strings.CutPrefix(text, start)
	last, _ := utf8.DecodeLastRuneInString(start)
	next, _ := utf8.DecodeRuneInString(rest)
	return ok && (last == '_' || !inWord(last) || !inWord(next))
}

func inWord(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) }

// hasPart reports whether a path, or a folder or file in it, starts with part.
func hasPart(path, part string) bool {
	for found := true; found; _, path, found = strings.Cut(path, "/") {
		if startsWith(path, part) {
			return true
		}
	}
	return false
}
