package crashlog

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// This file says how functions are spelt in the hash that names a run. None of it is published. It is a stored
// format: with any other spelling, the copy of a log that an earlier release imported would be a second witness.
// It heeds no Options, so one report has one run whatever its fault is called.

// runNaming is the naming that a run's hash takes.
var runNaming = naming{forRun: true}

// spellForRun takes the program's frames, and the place of each in its stack.
func spellForRun(own []frame, at []int) {
	for i := range own {
		own[i].function = withoutInliners(own[i].function, own[i+1:])
		own[i].function = own[i].sharedName(callerOf(own, at, i))
	}
}

// runFunctions spells the frames that name a fault. A namespace is said once, by the outermost frame that has one.
func runFunctions(top []frame) []string {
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

// classes matches the end of a method's scope: its class, and those with a capital in which that is nested.
var classes = pattern.Lazy(`(::[A-Z]\w*)*(^|::)[^:]*$`)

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

// inlinedClosure is a package, a function into which others were inlined, and the rest, which ends in the maker of the first closure there.
var inlinedClosure = pattern.Lazy(`^((?:.*/)?[^./]+\.)(.+\.[^.]+\.func1)$`)

// withoutInliners names a closure by the function that made it. Where that was inlined, Go puts its callers first, as in
// main.main.decode.rows.func1. Those look like a receiver's type, so only what the stack shows to be a function is taken out.
func withoutInliners(function string, callers []frame) string {
	m := find(inlinedClosure(), ".func1", function)
	if m == nil {
		return function
	}
	for _, caller := range slices.Backward(callers) {
		name, samePackage := strings.CutPrefix(caller.function, m[1])
		if rest, inlined := strings.CutPrefix(m[2], name+"."); samePackage && inlined && strings.Contains(rest, ".") && !strings.HasPrefix(rest, "func") {
			m[2] = rest
		}
	}
	return m[1] + m[2]
}
