package sanitizer

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// gcc names a C++ function that only its own file can call without any scope, and clang gives all
// of it. The two meet only if clang's scope goes, so it goes wherever gcc may have left it out.

// A linkage says which files can call a C++ function, as far as its signature tells.
type linkage int

const (
	anyFile     linkage = iota // a method, or a function of another language
	maybeStatic                // a function in a namespace, whose signature is the same if it is static
	ownFile
)

var (
	// fileLocal matches an anonymous namespace, a lambda or a local class, also as an argument.
	fileLocal = pattern.Lazy("anonymous namespace|\\{anonymous\\}|\\{lambda|'lambda[0-9]*'|\\$_[0-9]|<lambda|\\)( const)?::")
	// inNamespace goes by custom. The outermost scope is a namespace if it is in lower case. One
	// inside that may as well be a class, as in boost::any, unless it has a name that classes do not.
	inNamespace = pattern.Lazy(`^[a-z_][a-z0-9_]*::(([a-z_][a-z0-9_]*::)*(details?|internal|utils?|helpers|priv|v[0-9]+)::)?\w+$`)
	methodSign  = pattern.Lazy(`\) (const|volatile|&)[^()]*$|>::\w+(<.*>)?\(`)
	headerFile  = pattern.Lazy(`(?i)\.(h|hh|hpp|hxx|inl|ipp)$`)
)

func linkageOf(signature, name string) linkage {
	scopes := strings.Split(name, "::")
	switch last := len(scopes) - 1; {
	case last == 0:
		return anyFile
	case fileLocal().MatchString(signature):
		return ownFile
	case inNamespace().MatchString(name) && !methodSign().MatchString(signature) && scopes[last] != scopes[last-1]:
		return maybeStatic
	}
	return anyFile
}

// sharedName is the name that both compilers' logs can give to a frame. caller is the program's next
// frame, if there is one, and direct says that no library lies between the two.
func (f frame) sharedName(caller frame, direct bool) string {
	name := f.function
	// A function that another file calls is not static.
	fromElsewhere := caller.file != "" && caller.file != f.file
	if f.linkage == ownFile || f.linkage == maybeStatic && f.file != "" && (!fromElsewhere || headerFile().MatchString(f.file)) {
		scope, _, _ := strings.Cut(name, "::operator ") // whose type may have a scope too
		if scope == name {
			scope = name[:strings.LastIndex(name, "::")]
		}
		name = name[len(scope)+len("::"):]
	}
	// A lambda is known by the function that calls it. If that may call any, only its line is left.
	if name == "operator()" && (!direct || fromElsewhere) {
		name += f.line
	}
	return name
}
