package crashlog

import (
	"cmp"
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/pattern"
)

// A frame is one call in a stack. It has a function, or else a module and an offset.
type frame struct {
	text     string // all but the number, address and build id
	address  string // in Go, the arguments too
	function string // without its result, parameters and template arguments
	closure  string // its name as closureName gives it, if it is one of Go
	class    string // of a C++ method that only its own file can call, if the log gives it
	mayBeCxx bool   // by its file, if it has one
	rust     bool
	linkage  linkage
	file     string
	line     string // with its colon
	module   string
	offset   string
	library  string // the folder or name of the library that it is in, if any

	repository string // of its package, in Go

	overruled bool // its folder does not say that it is in a library
	bare      bool // function has no scope or package, and may have lost one
	ownNew    bool // though foreign by its name, it is operator new or delete of a file's own class, as gcc prints that
	foreign   bool // not the program's own
	system    bool // in one of the system's libraries, with no symbol
	entry     bool // nothing below it is the program's
}

func (f frame) name() string {
	if f.function == "" {
		return f.module + f.offset
	}
	return f.function
}

// A frameCache holds parsed frames by their text, since a long log repeats few of them many times.
type frameCache struct{ cache.Map[frameText, frame] }

// A frameText is a frame as it was printed. Rust's short backtraces have names that could as well be C++.
type frameText struct {
	text string
	rust bool
}

const maxCached = 1 << 14

func (c *frameCache) frame(text string) frame     { return c.parsed(frameText{text, false}) }
func (c *frameCache) rustFrame(text string) frame { return c.parsed(frameText{text, true}) }

func (c *frameCache) parsed(text frameText) frame {
	f, ok := c.Map[text]
	if !ok {
		f = parseFrame(toolsFrame(text.text), text.rust)
		c.Put(text, f, maxCached)
	}
	return f
}

var (
	frameStart = pattern.Lazy(`#([0-9]+) (0x[0-9a-fA-F]+ )?`)
	// debuggerFrame is gdb's form, which gives the values of the arguments.
	debuggerFrame = pattern.Lazy(`^in .* \((\w+=.*)?\)( (at|from) .*)?$|^in \S+ \(\w+=`)
)

// sanitizerFrame reads a line of a sanitizer's stack. ThreadSanitizer's have no address, and always end in a module.
func (c *frameCache) sanitizerFrame(line string) (number int, f frame, ok bool) {
	for strings.Contains(line, "#") {
		m := frameStart().FindStringSubmatch(line)
		if m == nil {
			break
		}
		_, line, _ = strings.Cut(line, m[0])
		text, _, _ := strings.Cut(line, " (BuildId: ")
		if debuggerFrame().MatchString(text) {
			break
		}
		if m[2] == "" {
			if !strings.HasSuffix(text, ")") || !strings.Contains(text, "+0x") || frameStart().MatchString(text) || startsLaterPart(text) {
				continue // a prefix, such as the number of a build's step
			}
			text = "in " + text
		}
		number, _ = strconv.Atoi(m[1]) // a number too large follows no frame
		f = c.frame(text)
		f.address = m[2]
		return number, f, true
	}
	return 0, f, false
}

var (
	inModule = pattern.Lazy(`^(?:(.*) )?\(((?:/|[A-Za-z]:\\).*?|[^ ()]+?)(?::\w+)?(\+0x[0-9a-fA-F]+)\)$`)
	// source is the last word if it has a line or an extension, or else all from the start of an absolute path, which may hold spaces.
	source       = pattern.Lazy(`^in (.+?) ((?:/|[A-Za-z]:\\).*|\S+:[0-9]+|\S+\.\w+|_\w+_rtl_)$`)
	absolutePath = pattern.Lazy(`^(/|[A-Za-z]:\\)`)
	// noSource is how symbolizers say that they know none. For Rust they then give the unit that was compiled.
	noSource = pattern.Lazy(`( (\?\?|<null>|\S+-cgu\.[0-9]+|[0-9][0-9a-z]{24}|:[?0])(:[?0])*)+$|:\?$`)
)

// parseFrame reads "in FUNCTION SOURCE (MODULE+OFFSET)", of which any part may be missing.
func parseFrame(text string, rust bool) frame {
	f := frame{text: text}
	var modulePath, signature string
	if m := find(inModule(), "+0x", text); m != nil {
		text, modulePath, f.module, f.offset = m[1], m[2], baseName(m[2]), m[3]
	}
	if end := max(strings.LastIndexByte(text, ' '), 0); noSource().MatchString(text[end:]) {
		text = noSource().ReplaceAllString(text, "")
	}
	if m := source().FindStringSubmatch(text); m != nil {
		signature, f.file = splitAtFunction(m[1], m[2])
		if file, line := splitSource(f.file); line != "" {
			f.file, f.line = file, line
		}
	} else if rest, named := strings.CutPrefix(text, "in "); named {
		signature = rest
	}
	var library bool
	rust = rust || strings.HasSuffix(f.file, ".rs")
	if signature != "<unknown>" {
		f.function, library = functionName(signature, f.file, rust)
	}
	if f.rust = rust || rustSign().MatchString(signature); !f.rust {
		f.linkage = linkageOf(signature, f.function)
		f.class, f.repository = f.localClass(signature), goHosted().FindString(f.function)
	}
	f.foreign = library || f.saysNothing(signature)
	f.closure, f.mayBeCxx = closureName(f.text), f.file != "" && !otherLanguage().MatchString(f.file)
	f.ownNew = f.foreign && f.line != "" && allocation().MatchString(signature) && !foreignFile(f.file) && !libraryFile().MatchString(f.file)
	f.system = f.function == "" && systemFolder().MatchString(modulePath)
	f.library = f.findLibrary()
	f.entry = entryPoint().MatchString(f.function) || strings.HasSuffix(f.file, ".rs") && rustMain().MatchString(f.function)
	return f
}

var (
	// unbracketed is what has a bracket or a space that belongs to one word of a signature.
	unbracketed = pattern.Lazy("operator(\\(\\)|\\[\\]|[-+*/%^&|~!=<>,]+)|[-.]>|.anonymous namespace.|decltype ?")
	qualifier   = pattern.Lazy(`^(const\b|volatile\b|&&?$|\[clone )`)
)

// splitAtFunction moves to the file the words of a relative path that has spaces. The function
// ends with its parameters and what qualifies them, or is one word if it has no parameters.
func splitAtFunction(before, file string) (signature, path string) {
	if !strings.Contains(before, " ") || absolutePath().MatchString(file) {
		return before, file
	}
	shape := unbracketed().ReplaceAllStringFunc(before, func(part string) string {
		if strings.HasPrefix(part, "decltype") {
			return strings.Repeat("/", len(part)) // so that it is not taken for a function
		}
		return strings.Repeat("_", len(part))
	}) + " "
	end, first, start, depth := 0, 0, 0, 0
	for i, c := range []byte(shape) {
		switch {
		case strings.IndexByte("(<[{", c) >= 0:
			depth++
		case strings.IndexByte(")>]}", c) >= 0:
			depth--
		case c == ' ' && depth == 0:
			word := shape[start:i]
			hasParameters := strings.Index(word, "(") > 0 && !strings.HasPrefix(word, "/") && strings.HasSuffix(word, ")")
			if end == 0 && hasParameters || end > 0 && end == start-1 && qualifier().MatchString(word) {
				end = i
			}
			first, start = cmp.Or(first, i), i+1
		}
	}
	if end == 0 && !strings.Contains(before, "operator ") {
		end = first
	}
	if end == 0 || end == len(before) {
		return before, file
	}
	return before[:end], before[end+1:] + " " + file
}

// splitSource returns a location's file and ":LINE", or nothing if it has no line.
func splitSource(location string) (file, line string) {
	for range 2 { // the column, if there is one, and then the line
		rest := strings.TrimRight(location, "0123456789")
		if len(rest) == len(location) || len(rest) < 2 || !strings.HasSuffix(rest, ":") {
			break
		}
		file, line = rest[:len(rest)-1], location[len(rest)-1:]
		location = file
	}
	return file, line
}

// baseName is all of a path that is the same in every checkout and build folder.
func baseName(path string) string { return path[strings.LastIndexAny(path, `/\`)+1:] }
