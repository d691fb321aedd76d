package sanitizer

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// No name can make gcc's peek equal clang's png::peek, keep that apart from gif::peek, and outlast an edit.
// But two reports can be compared, since they have lines: one file has one peek at line 18.

// A Sighting is a fault's Name and Text, as they were published. The name may follow a project.
type Sighting struct{ Name, Text string }

// A Likeness says how well two sightings of different names show that they are of one fault.
type Likeness int

// The likenesses, in rising order.
const (
	// OtherFunctions is that both give a function's scope, and the two differ.
	OtherFunctions Likeness = iota - 1
	Unlike
	// SameFunctions is that the functions in which the names differ are printed alike, at other lines.
	SameFunctions
	// SameLines is that they are at the same lines, and differ at most by a scope that gcc left out.
	SameLines
)

var (
	cxxFile  = pattern.Lazy(`\.(C|cc|cpp|cxx|c\+\+|mm|hh|hpp|hxx)$`)
	textLine = pattern.Lazy(`(?m)^#[0-9]+ (.*)$`)
)

func (s Sighting) frames() (own []frame) {
	for _, m := range textLine().FindAllStringSubmatch(s.Text, -1) {
		if f := parseFrame(m[1], false); !f.foreign {
			own = append(own, f)
		}
	}
	return own
}

// Stem returns the start of the name that any compiler gives the fault, or "" unless it is in C++.
func (s Sighting) Stem() string {
	if !slices.ContainsFunc(s.frames(), func(f frame) bool { return cxxFile().MatchString(f.file) }) {
		return ""
	}
	if before, _, recurs := strings.Cut(s.Name, " "+stackOverflow+" "); recurs { // whose file depends on the order of the names
		return before + " " + stackOverflow + " "
	}
	top, _, _ := strings.Cut(strings.ReplaceAll(s.Name, " / ", " < "), " < ")
	return top[:strings.LastIndexByte(top, ' ')+1]
}

// InFull returns the sighting with the scopes in its name that were left out to match gcc's. A lambda's has no one spelling.
func (s Sighting) InFull() Sighting {
	words := strings.Split(s.Name, " ")
	for i, word := range words {
		if calls := s.callsOf(word); len(calls) > 0 && calls[0].linkage == ownFile && !strings.Contains(calls[0].function, "operator") {
			words[i] = calls[0].function
		}
	}
	return Sighting{strings.Join(words, " "), s.Text}
}

func (s Sighting) recurs() bool { return strings.Contains(s.Name, " "+stackOverflow+" ") }

// words returns those of the name. A recursion's are in an order that no scope changes.
func (s Sighting) words() []string {
	words := strings.Fields(s.Name)
	if s.recurs() {
		slices.SortStableFunc(words, func(a, b string) int { return strings.Compare(withoutScope(a), withoutScope(b)) })
	}
	return words
}

// Resembles reports whether another name differs in scopes alone.
func (s Sighting) Resembles(name string) bool {
	return slices.EqualFunc(s.words(), Sighting{Name: name}.words(), func(a, b string) bool { return withoutScope(a) == withoutScope(b) })
}

// Compare judges two sightings by the frames of the functions whose scopes differ in their names.
func (s Sighting) Compare(other Sighting) Likeness {
	if !s.Resembles(other.Name) {
		return Unlike
	}
	likeness, theirs := SameLines, other.words()
	for i, word := range s.words() {
		if word == theirs[i] {
			continue
		}
		a, b := s.callsOf(withoutScope(word)), other.callsOf(withoutScope(word))
		if len(a) == 0 || len(b) == 0 {
			return Unlike
		}
		for n := range min(len(a), len(b)) {
			likeness = min(likeness, compareFrames(a[n], b[n]))
		}
	}
	return likeness
}

// callsOf returns the frames of the functions of one name. A stack overflows at any line, so its top frame says nothing.
func (s Sighting) callsOf(bare string) []frame {
	frames := s.frames()
	if s.recurs() && len(frames) > 0 {
		frames = frames[1:]
	}
	return slices.DeleteFunc(frames, func(f frame) bool { return withoutScope(f.function) != bare })
}

func compareFrames(a, b frame) Likeness {
	sameLine := a.line != "" && a.line == b.line
	switch {
	case baseName(a.file) != baseName(b.file):
	case sameLine && (a.function == b.function || a.lostScope() || b.lostScope()):
		return SameLines
	case a.function == b.function && a.lostScope() == b.lostScope():
		return SameFunctions
	case a.function != b.function && !a.lostScope() && !b.lostScope():
		return OtherFunctions
	}
	return Unlike
}

// lostScope reports a function as gcc prints one that only its own file can call: with no scope and no parameters.
func (f frame) lostScope() bool {
	return !strings.Contains(f.function, "::") && !strings.Contains(f.text, f.function+"(")
}

func withoutScope(name string) string {
	if strings.Contains(name, "::") {
		_, name = splitScope(name)
	}
	return name
}
