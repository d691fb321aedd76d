package similar

import (
	"slices"
	"strings"
)

const mostStacks, mostFrames = 3, 8

// A crash is the stacks in a text. It is read for each new finding, so it allocates nothing and uses no regular expression.
type crash struct {
	stacks [mostStacks]stack
	count  int
}

// A stack is the program's own frames, innermost first, and each only once.
type stack struct {
	role   role
	frames [mostFrames]frame
	depth  int
}

// A frame has the last part of a function's name and of its file's, on which compilers and checkouts agree.
// Its scope, such as a class, is the part before that, which some compilers leave out.
type frame struct{ scope, function, file string }

func (f frame) mayBe(g frame) bool {
	agree := func(a, b string) bool { return a == b || a == "" || b == "" }
	return f.function == g.function && agree(f.file, g.file) && agree(f.scope, g.scope)
}

func (f frame) term(project string, r role) Term {
	return termOf(f.function, hashOf(project)+hashOf(f.file), r)
}

// parse reads stacks as the importer or a sanitizer writes them, each down to some depth.
// A frame with no source is the runtime's, unless the program has no debugging information at all.
func (c *crash) parse(body string, depth int) {
	if strings.IndexByte(body, '#') >= 0 && !c.read(body, depth, true) {
		c.read(body, depth, false)
	}
}

func (c *crash) read(body string, depth int, needsFile bool) (found bool) {
	var open *stack
	title, inStack := "", false
	for line := range strings.Lines(body) {
		line = strings.TrimSpace(line)
		if open != nil && open.depth == depth && inStack && strings.HasPrefix(line, "#") {
			continue
		}
		text, isFrame := cutFrameNumber(line)
		if !isFrame {
			title, inStack = line, false
			continue
		}
		if !inStack {
			r, matters := roleOf(title)
			if inStack, open = true, nil; matters && c.count < mostStacks {
				open = &c.stacks[c.count]
				open.role = r
			}
		}
		if open == nil {
			continue
		}
		f, own := parseFrame(text)
		if !own || needsFile && f.file == "" || slices.Contains(open.frames[:open.depth], f) {
			continue
		}
		open.frames[open.depth] = f
		if open.depth++; open.depth == 1 {
			c.count++
		}
	}
	return c.count > 0
}

// roleOf goes by the line before a stack. Where a thread was started does not matter.
func roleOf(title string) (r role, matters bool) {
	has := func(part string) bool { return strings.Contains(title, part) }
	switch {
	case has("freed by "):
		return freed, true
	case has("located "), has("Location is heap"), has("Uninitialized value was"):
		return allocated, true
	}
	return crashed, !has(" created ")
}

// cutFrameNumber returns what follows "#3 ", "#3 in " or "#3 0x4f1c in ", unless that is prose such as "#1 in our list".
func cutFrameNumber(line string) (text string, isFrame bool) {
	if len(line) < 2 || line[0] != '#' || !isDigit(line[1]) {
		return "", false
	}
	_, text, _ = strings.Cut(line, " ")
	if strings.HasPrefix(text, "0x") {
		_, text, _ = strings.Cut(text, " ")
	}
	last := text[strings.LastIndexByte(text, ' ')+1:]
	return strings.TrimPrefix(text, "in "), strings.ContainsAny(strings.TrimRight(last, ".:)"), ".:/+<") || strings.Contains(text, " (BuildId: ")
}

// Frames of sanitizers, fuzzers and languages' libraries are on the stacks of all bugs alike. Any that these lists miss
// loses its weight as soon as a few findings have it.
var (
	runtimeNames   = []string{"__", "_IO_", "std::", "fuzzer::", "runtime.", "testing.", "operator new", "operator delete", "abort ", "raise ", "panic "}
	runtimeFolders = []string{"libsanitizer/", "compiler-rt/", "../sysdeps/", "include/c++/", "/usr/include/x86", "/rustc/"}
)

// isRusts reports a function of Rust's own crates. C++ may have namespaces of those names, but gives a function its parameters.
func isRusts(signature, file string) bool {
	if !strings.HasPrefix(signature, "core::") && !strings.HasPrefix(signature, "alloc::") {
		return false
	} else if file != "" {
		return strings.HasSuffix(file, ".rs")
	}
	return !strings.HasSuffix(strings.TrimSuffix(signature, " const"), ")")
}

// isGos reports a frame of Go's own packages. A program may lie under go/src too, but in a folder that has a host's name, or not its package's.
func isGos(text, source string) bool {
	_, path, found := strings.Cut(source, "/go/src/")
	folder, _, _ := strings.Cut(path, "/")
	return found && !strings.Contains(folder, ".") && strings.HasPrefix(text, folder)
}

// parseFrame reads "FUNCTION SOURCE (MODULE+OFFSET)", which may lack either of the last two.
func parseFrame(text string) (f frame, own bool) {
	for _, name := range runtimeNames {
		if strings.HasPrefix(text, name) {
			return f, false
		}
	}
	text, _, _ = strings.Cut(text, " (BuildId: ")
	inModule := strings.HasSuffix(text, ")")
	if inModule {
		text = text[:max(strings.LastIndex(text, " ("), 0)]
	}
	space := strings.LastIndexByte(text, ' ')
	if source := text[space+1:]; space > 0 && (!inModule || strings.ContainsAny(source, ".:")) {
		slash := strings.LastIndexAny(source, `/\`)
		inFolder := func(folder string) bool { return strings.Contains(source, folder) }
		if slash > 0 && (slices.ContainsFunc(runtimeFolders, inFolder) || isGos(text, source)) {
			return f, false
		}
		if f.file, _, _ = strings.Cut(source[slash+1:], ":"); !strings.Contains(f.file, ".") || strings.HasSuffix(f.file, ".o") {
			f.file = "" // a symbolizer's stand-in, such as "??"
		}
		// A path may have spaces, and a function has none unless it has brackets too.
		if text, _, _ = strings.Cut(text[:space], " /"); strings.IndexByte(text, '(') < 0 && strings.IndexByte(text, '<') < 0 {
			text, _, _ = strings.Cut(text, " ")
		}
	}
	f.scope, f.function = splitSignature(text)
	return f, f.function != "" && !isRusts(text, f.file)
}

// splitSignature returns "Row" and "at" for "int png::Row<T>::at(int) const", "png.(*Row).at.func1" or "<png::Row as Index>::at".
// An operator's name has its sign, and a destructor's its tilde.
func splitSignature(signature string) (scope, name string) {
	var outer string // what the next name would be in
	inReceiver := false
	for i, depth := 0, 0; i < len(signature); i++ {
		switch b := signature[i]; {
		case b == '(' || b == '<' || b == '[' || b == '{':
			inReceiver = depth == 0 && (i == 0 || signature[i-1] == '.')
			depth++
		case b == ')' || b == '>' || b == ']' || b == '}':
			depth, inReceiver = max(depth-1, 0), false
		case b == ' ' && depth == 0:
			outer = ""
		case b == ' ':
			inReceiver = false
		case inName[b]:
			start := i
			word := signature[start:nameEnd(signature, start)]
			i += len(word) - 1
			switch {
			case inReceiver:
				outer = word
			case depth > 0 || isSuffix(word):
			case word == "operator" && name != "" && isLambda(signature[:start]): // which goes by its maker
				return scope, name
			case word == "operator":
				return outer, operatorAt(signature[start:])
			case start > 0 && signature[start-1] == '~':
				scope, name, outer = outer, signature[start-1:i+1], word
			default:
				scope, name, outer = outer, word, word
			}
		}
	}
	return scope, name
}

// isLambda reports whether a scope is inside a function, as in "load(int)::{lambda()#1}::" and "main::$_0::".
func isLambda(scope string) bool {
	return strings.Contains(scope, "lambda") || strings.Contains(scope, "$_")
}

// operatorAt returns the operator with which some text starts, without its parameters.
func operatorAt(text string) string {
	const call = "operator()"
	if strings.HasPrefix(text, call) {
		return call
	}
	name, _, _ := strings.Cut(text, "(")
	return name
}

// nameEnd returns the end of the name that starts at i. Every byte that is not ASCII is a letter.
func nameEnd(signature string, i int) int {
	for i < len(signature) && inName[signature[i]] {
		i++
	}
	return i
}

// isSuffix reports a word that a compiler puts after a function's name.
func isSuffix(word string) bool {
	const rustHashLength = len("h0123456789abcdef")
	switch strings.TrimRight(word, "0123456789") {
	case "", "const", "part", "isra", "constprop", "cold", "llvm":
		return true
	case "func":
		return word != "func"
	}
	return len(word) == rustHashLength && word[0] == 'h' && strings.Trim(word[1:], "0123456789abcdef") == ""
}
