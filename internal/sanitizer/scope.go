package sanitizer

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// gcc names a C++ function that only its own file can call without any scope, and clang gives all
// of it. The two meet only if clang's scope goes, so it goes wherever gcc may have left it out,
// unless that could give two functions that gcc does tell apart one name.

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
	// classes matches the end of a method's scope: its class, and those with a capital in which that is nested.
	classes    = pattern.Lazy(`(::[A-Z]\w*)*(^|::)[^:]*$`)
	methodSign = pattern.Lazy(`\) (const|volatile|&)[^()]*$|>::\w+(<.*>)?\(`)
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

// scopeOf returns "" for a function as gcc prints one that only its own file can call: with no scope
// and no parameters. So it does for a lambda, whose scope has no one spelling.
func scopeOf(signature, name string) string {
	switch {
	case strings.Contains(name, "lambda::"):
	case strings.Contains(name, "::"):
		return strings.TrimSuffix(name, withoutScope(name))
	case strings.HasSuffix(signature, ")") && !strings.HasSuffix(signature, "operator()"):
		return "::"
	}
	return ""
}

// splitScope parts a function's name from its scope.
func splitScope(name string) (scope, bare string) {
	scope, _, _ = strings.Cut(name, "::operator ") // whose type may have a scope too
	if scope == name {
		scope = name[:strings.LastIndex(name, "::")]
	}
	return scope, name[len(scope)+len("::"):]
}

// sharedName is the name that both compilers' logs can give to a frame. caller is the program's next
// frame, if there is one, and direct says that no library lies between the two.
func (f frame) sharedName(caller frame, direct bool) string {
	name := f.function
	if f.linkage == ownFile {
		_, name = splitScope(name)
	}
	// A lambda is known by the function that calls it. If that may call any, only its line is left.
	if name == "operator()" && (!direct || caller.file != "" && caller.file != f.file) {
		name += f.line
	}
	return name
}

// functionsOf names the frames that name a fault. A namespace is said once, by the outermost frame that
// has one. So the static helpers above that frame are alike for both compilers, and png::parse is never gif::parse.
func functionsOf(top []frame) []string {
	names := make([]string, len(top))
	outermost := ""
	for i, f := range slices.Backward(top) {
		names[i] = f.name()
		if f.linkage == ownFile || !strings.Contains(f.function, "::") {
			continue
		}
		switch scope, bare := splitScope(f.function); {
		case outermost == "":
			outermost = f.namespace()
		case f.linkage == maybeStatic && scope == outermost:
			names[i] = bare
		}
	}
	return names
}

// namespace is the one that a frame's name gives, or "".
func (f frame) namespace() string {
	if f.linkage == ownFile || !strings.Contains(f.function, "::") {
		return ""
	}
	scope, _ := splitScope(f.function)
	if f.linkage == maybeStatic {
		return scope
	}
	return classes().ReplaceAllString(scope, "") // a method, whose class may be in a namespace
}

// withNamespace puts a recursion's functions that have no scope in the namespace of the others, if that is only one.
// A recursion has no outermost frame, so both compilers' names must be alike before they are put in order.
func withNamespace(cycle []frame) []frame {
	only := ""
	for _, f := range cycle {
		switch namespace := f.namespace(); {
		case only == "":
			only = namespace
		case namespace != "" && namespace != only:
			return cycle
		}
	}
	for i, f := range cycle {
		if only != "" && f.function != "" && !strings.Contains(f.function, "::") {
			cycle[i].function, cycle[i].linkage = only+"::"+f.function, maybeStatic
		}
	}
	return cycle
}
