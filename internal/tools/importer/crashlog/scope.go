package crashlog

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// gcc names a C++ function that only its own file can call without any scope, and clang gives all of it. The two
// meet only if clang's scope goes, so wherever gcc may have left it out a function is known by its file and bare name.
// A method keeps its class all the same, since Reader::get and Writer::get are often in one file and have the same callers.
// So does a function keep a namespace that the rest of its stack does not give.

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

// localClass returns the class of a method that only its own file can call, or "". A lambda's class has no name that lasts.
func (f frame) localClass(signature string) string {
	if f.linkage != ownFile {
		return ""
	}
	scope, bare := splitScope(f.function)
	class := scope[strings.LastIndexByte(scope, ':')+1:]
	signature = anonymous().ReplaceAllString(signature, "()::") // as a function's scope ends
	switch {
	case class == "lambda", strings.Contains(signature, ")::"+bare):
		return ""
	case strings.Contains(signature, ")::"+class), methodSign().MatchString(signature), !inNamespace().MatchString(f.function):
		return class
	}
	return "" // a namespace, as in png::detail::f((anonymous namespace)::Row)
}

// splitScope parts a function's name from its scope.
func splitScope(name string) (scope, bare string) {
	scope, _, _ = strings.Cut(name, "::operator ") // whose type may have a scope too
	if scope == name {
		scope = name[:strings.LastIndex(name, "::")]
	}
	return scope, name[len(scope)+len("::"):]
}

// sharedName drops the scope of a function that is plainly its file's own.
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

var (
	// otherLanguage matches the files whose functions every compiler names alike.
	otherLanguage = pattern.Lazy(`\.(c|m|s|S|go|rs)$`)
	conversion    = pattern.Lazy(`^operator [^(]+$`)
	allocation    = pattern.Lazy(`^operator (new|delete)( ?\[\])?$`)
)

// spell gives each of the program's frames the name that every build's log can. at has the place of each in its stack.
func (by naming) spell(own []frame, at []int, recursion bool) {
	for i := range own {
		f := &own[i]
		caller, direct := callerOf(own, at, i)
		if f.closure != "" {
			f.function, f.bare = f.closure, true
			continue
		}
		keepsNamespace := by.after(release050) && !recursion && by.inOtherNamespace(*f, own[i+1:])
		if !keepsNamespace {
			f.function = f.sharedName(caller, direct)
		}
		if f.function == "" || f.entry || !f.mayBeCxx {
			continue
		}
		if conversion().MatchString(f.function) && !allocation().MatchString(f.function) { // gcc keeps a typedef, and clang does not
			f.function = "operator T"
		}
		f.function = strings.Replace(f.function, " []", "[]", 1)
		if direct && caller.file != f.file && !recursion { // it is taken to be public, but a recursion has no one caller
			continue
		}
		if f.linkage == maybeStatic && !keepsNamespace {
			_, f.function = splitScope(f.function)
		}
		f.bare = !strings.Contains(f.function, "::")
	}
	for i, f := range own {
		if by.after(release050) && f.class != "" {
			own[i].function = f.class + "::" + f.function
		}
	}
}

// inOtherNamespace reports a function whose namespace nothing else gives: not the project's name, nor its file's, nor a caller.
// Without it, tga::open and pcx::open of one file would be one function.
func (o Options) inOtherNamespace(f frame, callers []frame) bool {
	if f.linkage == anyFile || f.class != "" {
		return false
	}
	scope, _ := splitScope(f.function)
	stem, _, _ := strings.Cut(baseName(f.file), ".")
	outermost, _, _ := strings.Cut(scope, "::")
	inScope := func(caller frame) bool { return strings.HasPrefix(caller.function, scope+"::") }
	isGiven := o.isProject(outermost) || outermost == stem || slices.ContainsFunc(callers, inScope)
	return !isGiven && !strings.HasSuffix(scope, "lambda")
}

// callerOf returns the program's next frame, if there is one, and whether no library lies between the two.
func callerOf(own []frame, at []int, i int) (caller frame, direct bool) {
	if i+1 == len(own) {
		return frame{}, false
	}
	return own[i+1], at[i+1] == at[i]+1
}

// functionsOf names the frames that name a fault. A bare name says little, so it has its file, unless the frame before has the same.
func functionsOf(top []frame) []string {
	names := make([]string, len(top))
	for i, f := range top {
		names[i] = f.name()
		if f.bare && i > 0 && baseName(f.file) != baseName(top[i-1].file) {
			names[i] = baseName(f.file) + ":" + names[i]
		}
	}
	return names
}
