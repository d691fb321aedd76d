package sanitizer

import (
	"cmp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A Sighting is a fault's Name and Text, as they were published. The name may follow a project.
type Sighting struct{ Name, Text string }

// A call is a function in a sighting's name, and what the text adds to that.
type call struct {
	word  int    // its place among the words of the name
	named string // that word
	bare  string // the same, without a scope
	scope string // as in a frame, or "" if neither the name nor the text gives one
	// line is "" if the text does not have it. lost says that the text has the function with no scope.
	line string
	lost bool
	// public says that the text has it as a method, or as gcc prints a function that other files can call.
	public bool
}

// A reading is a sighting taken apart. Its calls are in an order that no scope changes.
type reading struct {
	words []string
	calls []call
}

var (
	// otherLanguage matches the files whose functions every compiler names alike.
	otherLanguage = pattern.Lazy(`\.(c|m|s|S|go|rs)$`)
	lineSuffix    = pattern.Lazy(`:[0-9]+$`)
)

// Stem returns the start of the name that any compiler gives the fault, or "" if it cannot be in C++.
func (s Sighting) Stem() string {
	if !slices.ContainsFunc(slices.Concat(s.stacks(frameCache{})...), frame.mayBeCxx) {
		return ""
	}
	if before, _, recurs := strings.Cut(s.Name, " "+stackOverflow+" "); recurs { // whose file depends on the order of the names
		return before + " " + stackOverflow + " "
	}
	top, _, _ := strings.Cut(strings.ReplaceAll(s.Name, " / ", " < "), " < ")
	words := wordsOf(top)
	return strings.TrimSuffix(top, words[len(words)-1])
}

// wordsOf splits a name at its spaces, but for those in a conversion, such as "operator bool", that follows a file or a call.
func wordsOf(name string) (words []string) {
	inOperator, before := false, ""
	for word := range strings.SplitSeq(name, " ") {
		if inOperator = inOperator && word != "<" && word != "/"; inOperator {
			words[len(words)-1] += " " + word
			continue
		}
		inOperator = strings.HasSuffix(word, "::operator") || word == "operator" && strings.ContainsAny(before, "<.")
		words, before = append(words, word), word
	}
	return words
}

func (f frame) mayBeCxx() bool { return f.function != "" && !otherLanguage().MatchString(f.file) }

// Resembles reports whether another name differs in scopes alone.
func (s Sighting) Resembles(name string) bool {
	return slices.Equal(Sighting{Name: s.Name}.read(nil).outline(), Sighting{Name: name}.read(nil).outline())
}

// outline is the name with no scopes.
func (r reading) outline() []string {
	words := slices.Clone(r.words)
	var bare []string
	for _, c := range r.calls {
		words[c.word], bare = "", append(bare, c.bare)
	}
	return append(slices.DeleteFunc(words, func(word string) bool { return word == "" || word == "<" }), bare...)
}

// stacks returns the program's own frames in each stack of the text.
func (s Sighting) stacks(cache frameCache) [][]frame {
	var stacks [][]frame
	inStack := false
	for line := range strings.SplitSeq(s.Text, "\n") {
		number, text, _ := strings.Cut(line, " ")
		if !strings.HasPrefix(number, "#") {
			inStack = false
		} else if f := cache.frame(text); !f.foreign {
			if !inStack {
				stacks, inStack = append(stacks, nil), true
			}
			stacks[len(stacks)-1] = append(stacks[len(stacks)-1], f)
		}
	}
	return stacks
}

func (s Sighting) read(cache frameCache) reading {
	r := reading{words: wordsOf(s.Name)}
	sides := [][]call{nil}
	for i, word := range r.words {
		if word == "/" {
			sides = append(sides, nil)
		} else if i+1 == len(r.words) || r.words[i+1] == "<" || r.words[i+1] == "/" {
			sides[len(sides)-1] = append(sides[len(sides)-1], callOf(i, word))
		}
	}
	stacks := s.stacks(cache)
	if slices.Contains(r.words, stackOverflow) {
		r.calls = inRecursion(slices.Concat(sides...), slices.Concat(stacks...))
		return r
	}
	for i := range sides {
		sides[i], stacks = inStacks(sides[i], stacks)
	}
	slices.SortFunc(sides, func(a, b []call) int {
		return cmp.Or(slices.CompareFunc(a, b, byBareName), slices.CompareFunc(a, b, func(a, b call) int { return byNumber(a.line, b.line) }))
	})
	r.calls = slices.Concat(sides...)
	return r
}

func callOf(i int, word string) call {
	if at := strings.Index(word, byLine); at > 0 {
		return call{word: i, named: word, bare: word[:at], scope: word[at:]}
	}
	bare := withoutScope(word)
	return call{word: i, named: word, bare: bare, scope: strings.TrimSuffix(word, bare)}
}

// inFull is the word of which callOf makes the call.
func (c call) inFull() string {
	if c.unsure() {
		return c.bare + c.scope
	}
	return c.scope + c.bare
}

// byLine starts what stands for the scope of a function that may be any of several, as in peek@18.
const byLine = "@"

func (c call) unsure() bool { return strings.HasPrefix(c.scope, byLine) }

func byBareName(a, b call) int { return strings.Compare(a.bare, b.bare) }
func byNumber(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// inStacks completes the calls of one side by the stack that has most of them, and returns the other stacks.
func inStacks(side []call, stacks [][]frame) (best []call, others [][]frame) {
	best, others = side, stacks
	most := 0
	for n, frames := range stacks {
		calls, found := slices.Clone(side), 0
		for i, c := range calls {
			if at := slices.IndexFunc(frames, func(f frame) bool { return c.mayBe(f) && !conflict(c.scope, f.scope) }); at >= 0 {
				calls[i], frames, found = c.in(frames[at]), frames[at+1:], found+1
			}
		}
		if found > most {
			best, others, most = calls, slices.Concat(stacks[:n], stacks[n+1:]), found
		}
	}
	return best, others
}

// inRecursion completes each call that is of just one function, by its lowest line. A stack
// overflows at any line, so the top frame says nothing.
func inRecursion(calls []call, frames []frame) []call {
	frames = frames[min(len(frames), 1):]
	for i, c := range calls {
		found := slices.DeleteFunc(slices.Clone(frames), func(f frame) bool { return !c.mayBe(f) })
		if len(found) == 0 || slices.ContainsFunc(found, func(f frame) bool { return f.scope != found[0].scope }) {
			continue
		}
		if !c.unsure() {
			c.scope = "" // a recursion's name only supposes a namespace
		}
		calls[i] = c.in(slices.MinFunc(found, func(a, b frame) int { return byNumber(a.line, b.line) }))
	}
	slices.SortStableFunc(calls, byBareName)
	return calls
}

// mayBe reports whether a frame may be the call's.
func (c call) mayBe(f frame) bool {
	return withoutScope(f.function) == lineSuffix().ReplaceAllString(c.bare, "")
}

func (c call) in(f frame) call {
	c.scope, c.line, c.lost = cmp.Or(c.scope, f.scope), f.line, f.scope == ""
	asGcc := f.linkage != ownFile && f.line != "" && !f.column
	c.public = !c.lost && (asGcc || f.linkage == anyFile && f.scope != "::")
	return c
}

func withoutScope(name string) string {
	if strings.Contains(name, "::") && !strings.HasPrefix(name, "operator ") {
		_, name = splitScope(name)
	}
	return name
}
