package sanitizer

import (
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A frame is one line of a stack. It has a function, or else a module and an offset.
type frame struct {
	number   int
	text     string // all but the number, address and build id
	function string // without its result, parameters and template arguments
	file     string
	module   string
	offset   string
}

var (
	frameLine  = pattern.Lazy(`#([0-9]+) 0x[0-9a-fA-F]+ (.*?)(?: \(BuildId: \w+\))?$`)
	inModule   = pattern.Lazy(`^(?:in (.*) )?\((.+?)(?::\w+)?(\+0x[0-9a-fA-F]+)\)$`)
	sourceLine = pattern.Lazy(`^(.+?)(:[0-9]+)(?::[0-9]+)?$`)
	// source is the last word if it has a line or an extension, or else all from the start of an absolute path, which may hold spaces.
	source = pattern.Lazy(`^in (.+?) ((?:/|[A-Za-z]:\\).*|\S+:[0-9]+|\S+\.\w+)$`)
)

func parseFrame(line string) (f frame, ok bool) {
	m := find(frameLine(), " 0x", line)
	if m == nil {
		return f, false
	}
	f.number, _ = strconv.Atoi(m[1]) // a number too large follows no frame
	f.text = m[2]
	if m := inModule().FindStringSubmatch(f.text); m != nil {
		f.function, f.module, f.offset = bareName(m[1]), baseName(m[2]), m[3]
	} else if m := source().FindStringSubmatch(f.text); m != nil {
		f.function, f.file = bareName(m[1]), m[2]
		if file, line := splitSource(f.file); line != "" {
			f.file = file
		}
	} else if function, named := strings.CutPrefix(f.text, "in "); named {
		f.function = bareName(function)
	}
	return f, true
}

// splitSource returns a location's file and ":LINE", or nothing if it has no line.
func splitSource(location string) (file, line string) {
	if m := sourceLine().FindStringSubmatch(location); m != nil {
		return m[1], m[2]
	}
	return "", ""
}

// baseName is all of a path that is the same in every checkout and build folder.
func baseName(path string) string { return path[strings.LastIndexAny(path, `/\`)+1:] }

func (f frame) name() string {
	if f.function == "" {
		return f.module + f.offset
	}
	return f.function
}

var (
	// noise is what compilers add to a name: tags of an ABI, an offset, and the suffixes of a function's optimised copies.
	noise = pattern.Lazy(`\(anonymous namespace\)::| ?\[[^\]]+\]|\.(part|isra|constprop|cold|llvm|lto_priv)\b[.\w]*| (const|volatile)\b| &&?$|\+0x[0-9a-f]+$`)
	// lambda matches the names that gcc and clang make up for one.
	lambda   = pattern.Lazy(`\{lambda[^}]*\}|'lambda[0-9]*'|\$_[0-9]+`)
	operator = pattern.Lazy(`\boperator(\(\)|\[\]|[-+*/%^&|~!=<>,]+| [^(]+)`)
)

// bareName leaves of a C++ signature only the qualified name, which compilers spell alike.
func bareName(signature string) string {
	signature = lambda().ReplaceAllString(noise().ReplaceAllString(signature, ""), "lambda")
	var symbol string
	var name []rune
	depth := 0
	operators := operator().FindAllStringIndex(signature, -1)
	for i, r := range signature {
		if len(operators) > 0 && i >= operators[0][0] { // whose brackets are no brackets
			if depth == 0 {
				symbol = signature[operators[0][0]:operators[0][1]]
			}
			if i < operators[0][1] {
				continue
			}
			operators = operators[1:]
		}
		switch {
		case r == '(' || r == '<':
			depth++
		case r == ')' || r == '>':
			depth = max(depth-1, 0)
		case depth > 0:
		case r == ' ' && symbol == "": // after the result's type
			name = name[:0]
		case symbol == "":
			name = append(name, r)
		}
	}
	return string(name) + symbol
}

// The sanitizer, the fuzzer and the C and C++ libraries are on the stacks of all
// bugs alike. Which of these marks their frames depends on the symbols at hand.
var (
	foreignModule   = pattern.Lazy(`^(lib(asan|ubsan|lsan|clang_rt|c|m|pthread|gcc_s|stdc\+\+|c\+\+(abi)?|system_\w+|dyld)[.-]|ld-|clang_rt\.|linux-vdso)`)
	foreignFile     = pattern.Lazy(`(^|[/\\])(libsanitizer|compiler-rt|sanitizer_common|sysdeps|nptl|csu|libio|stdio-common|libstdc\+\+-v3)[/\\]`)
	foreignFunction = pattern.Lazy(`^(__+(asan|lsan|ubsan|sanitizer|interceptor|interception|libc|GI|pthread|assert|cxa|cxxabiv1|gnu_cxx|isoc[0-9]+)(_|::)` +
		`|std::|fuzzer::|_IO_|operator (new|delete)` +
		`|(wrap_)?(_start|start_thread|asan_thread_start|_*clone3?|abort|raise|gsignal|pthread_kill|printf_common|scanf_common|MemcmpInterceptorCommon` +
		`|malloc|calloc|realloc|reallocarray|free|cfree|posix_memalign|aligned_alloc|bcmp|bcopy|bzero|mem(cpy|move|set|cmp|chr|rchr|mem)` +
		`|(str|wcs)n?(cpy|cat|len|dup|cmp|casecmp)|str(r?chr|str|c?spn|pbrk|tok|tol|toll)|ato(i|l|ll)|v?(f|s|sn|as)?printf|v?[fs]?scanf` +
		`|f?puts|fgets|f?read|f?write|pread|pwrite|recv|send)$)`)
)

// foreign reports a frame that is not the program's own, or says nothing.
func (f frame) foreign() bool {
	return f.name() == "" || foreignModule().MatchString(f.module) || foreignFile().MatchString(f.file) || foreignFunction().MatchString(f.function)
}
