package crashlog

import (
	"bytes"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// An exception is one of C++ that nothing caught. Its library says so just before the abort.
type exception struct {
	line     int
	typeName string
	what     string // which may quote the input or a secret
}

// exceptionPatience is how many lines may lie between those words and the report of the abort.
const exceptionPatience = 32

var (
	// uncaught matches the words of libstdc++ and of libc++. Only the second has what() on the same line.
	uncaught = pattern.Lazy(`terminate called after throwing an instance of '([^']+)'` +
		`|terminating (?:with|due to) uncaught exception of type ((?:[^:]|::)+)(?:: ?(.*))?$`)
	// inlineNamespace matches what differs between those libraries in the name of a type.
	inlineNamespace = pattern.Lazy(`\b__(\w*[0-9]|fs)::|\[abi:\w+\]`)
	throwCall       = pattern.Lazy(`^(_+interceptor_(trampoline_)?)?__cxa_throw$`)
)

func (e *exception) take(number int, raw []byte) {
	if bytes.Contains(raw, []byte("terminat")) {
		if m := uncaught().FindStringSubmatch(plain(raw)); m != nil {
			*e = exception{line: number, typeName: m[1] + m[2], what: m[3]}
		}
	}
	if e.typeName != "" && e.what == "" && number-e.line <= exceptionPatience {
		_, e.what, _ = strings.Cut(plain(raw), "what(): ")
	}
}

// leadingTo returns the exception if a report can be of its abort, and otherwise none.
func (e *exception) leadingTo(r *report) exception {
	if r.syntax != sanitizerSyntax || !stopsItself(r.kind) || r.line-e.line > exceptionPatience {
		return exception{}
	}
	return *e
}

// name is the type, or "" for no exception. After `throw;` or a noexcept function the abort's stack may no longer show where
// it was thrown. Then only its words tell one std::runtime_error from another, so a hash of them, less their numbers, follows.
func (e *exception) name(abort []frame) string {
	name := inlineNamespace().ReplaceAllString(anonymous().ReplaceAllString(e.typeName, ""), "")
	name = strings.NewReplacer(" >", ">", ", ", ",", " ", "_").Replace(name)
	if e.what == "" || calls(abort, throwCall()) {
		return name
	}
	return name + " " + shortHash(number().ReplaceAllString(e.what, "0"))
}
