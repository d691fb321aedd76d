package crashlog

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

const (
	// namedFrames is the fewest frames that name a fault. One would join all callers of
	// a helper that copies, and many would split a bug by each way of reaching it.
	namedFrames = 3
	// maxHelpers is how many frames in a row may be taken for the program's own helpers.
	maxHelpers = 5
	// maxLibraryFrames bounds the name of a stack that has only libraries.
	maxLibraryFrames = 3 * namedFrames
	// maxName leaves room for the project in a subject. A hash stands for the rest of a longer name.
	maxName = 768
)

// A name is what makes a report one fault and not another.
type name struct {
	text      string
	addresses string // of the frames in text
	byOffset  bool   // the top frame has no symbol
	inC       string // what stands for the top frame, if that is beneath cgo
}

var (
	errNoFrame  = errors.New("the report has no frame of the program's own to name the fault by; build it with -g -fno-omit-frame-pointer, and keep the whole log")
	errNoCaller = errors.New("the leak's stack ends inside a library, before any frame of the program's own; run it with ASAN_OPTIONS=fast_unwind_on_malloc=0:malloc_context_size=100")
	errOnlyGo   = errors.New("the stack has only Go's own packages, as when one of them raises a handler's panic again; if the bug is in such a package, name that with --own")
	errWildJump = errors.New("the program jumped to a wild address, and left no stack to name the fault by. That may well be exploitable, so publish it with `echomem observe`")
	errNoStack  = errors.New("the report has no stack, and no line of the program's own; run it with UBSAN_OPTIONS=print_stacktrace=1 or RUST_BACKTRACE=1")
)

// name is the kind and then, for each stack, the top frame's file and the top functions. Lines move
// with every edit, so it has one only where a report may have no stack. It has no column, on which
// compilers differ.
func (r *report) name(by naming) (n name, err error) {
	if r.err != nil {
		return n, r.err
	}
	if r.needsSummary && len(r.stacks) > 0 {
		return n, errMixed
	}
	if r.syntax == sanitizerSyntax && !slices.ContainsFunc(r.first(), r.atSite) && !passes(r.first(), r.site) {
		r.stacks = nil // printed by something else
	}
	if err := r.checkSite(by.HasFile); err != nil && !by.forRun {
		return n, err
	}
	kind, history := r.exactKind(), ""
	if by.after(release060) {
		kind = cmp.Or(r.laterKind, kind)
		n.inC = r.frameInC()
	}
	var sides []string
	for _, s := range r.stacksFor(by) {
		own, _ := by.ownFrames(r.withSitesCrate(s.frames), kind)
		if !by.forRun && !r.twoSided() && len(own) > 0 && !slices.ContainsFunc(own, outsideGo) {
			return n, errOnlyGo
		}
		if kind == leaked && endsInLibrary(own, s.frames) {
			return n, errNoCaller
		}
		top := by.topFrames(kind, own)
		if len(top) == 0 {
			continue
		}
		functions := functionsOf(top)
		if by.forRun {
			functions = runFunctions(top)
		}
		if n.inC != "" {
			functions = slices.Insert(functions, 0, n.inC)
		}
		for _, f := range top {
			n.addresses += " " + f.address
		}
		place := baseName(top[0].file)
		if site := r.place(); site != "" && (r.syntax == sanitizerSyntax || top[0].file == "") { // with no sources, inlined functions do not show
			place = site
			if top[0].library == "" || top[0].overruled { // the site is not of that crate
				place = r.sitesCrate() + site
			}
		}
		side := place + " " + strings.Join(functions, " < ")
		if top[0].function == "" && top[0].offset != "" {
			n.byOffset = true
			if len(own) > len(top) && kind != stackOverflow { // the top frames may be the sanitizer's, and alike for all bugs
				side += " " + hashOf(own)
			}
		}
		sides = append(sides, side)
		if by.after(release050) && !r.twoSided() {
			history = by.history(r.history, top)
		}
	}
	switch slices.Sort(sides); {
	case len(sides) > 0:
	case r.place() != "" && !r.sitesInLibrary(by.Options):
		sides = []string{r.place()}
	case r.wild:
		return n, errWildJump
	case r.site != "" && len(r.first()) == 0:
		return n, errNoStack
	default:
		return n, errNoFrame
	}
	if by.after(release060) && r.lostFreeing() { // so only its copies may meet it
		history = ", freed in " + shortHash(r.numbers(n))
	}
	access, _, _ := strings.Cut(r.access, " ")
	if by.after(release050) {
		kind = cmp.Or(r.goKind, kind) + " " + r.thrown.name(r.first())
	}
	if r.hangsFor(by) && by.release != release050 { // where any number of workers may wait at one place
		sides = slices.Compact(sides)
	}
	n.text = strings.ToValidUTF8(strings.Join(strings.Fields(kind+" "+access+" "+strings.Join(sides, " / ")+history), " "), "?")
	if n.text == "" {
		return n, errNoFrame
	}
	if by.after(release050) && len(n.text) > maxName {
		n.text = strings.TrimSpace(strings.ToValidUTF8(n.text[:maxName], "")) + " " + shortHash(n.text)
	}
	return n, nil
}

// stacksFor returns the stacks that a naming goes by.
func (r *report) stacksFor(by naming) []stack {
	switch {
	case by.release == release050 && r.labelled:
		return r.goroutines.firstUnlabelled()
	case by.release == release050 && r.hangsFor(by), by.forRun && !r.hangsFor(by):
		return r.stacks
	}
	return r.faultsStacks(by)
}

// hangsFor reports whether a naming knows that the report is of a deadlock or a time-out.
func (r *report) hangsFor(by naming) bool {
	return r.hangs && (r.laterKind == "" || by.after(release060))
}

func outsideGo(f frame) bool { return f.library != goItself }

// place is the file and line of the report's site, or "" unless that is in the program's own code.
func (r *report) place() string {
	file, line := splitSource(r.site)
	switch {
	case line == "" || foreignFile(file):
		return ""
	case r.syntax == rustSyntax: // where many files are called mod.rs or lib.rs
		return cratePath().FindString(strings.TrimPrefix(slashed(file), r.sitesLibrary())) + line
	}
	return baseName(file) + line
}

// cratePath matches a relative path whole, and of an absolute one the part from the crate's folder on.
var cratePath = pattern.Lazy(`^[^/:]+(/.*)?$|[^/]+/src/([^/]+/){0,2}[^/]+$|[^/]*$`)

func hashOf(frames []frame) string {
	var names strings.Builder
	for _, f := range frames {
		names.WriteString(f.name() + "\n")
	}
	return shortHash(names.String())
}

func shortHash(text string) string {
	hash := sha256.Sum256([]byte(text))
	return fmt.Sprintf("#%x", hash[:8])
}

var (
	abortCall = pattern.Lazy(`^(__GI_)?(abort|__assert_fail|__assert_rtn)$`)
	// rustChecks are the functions by which Rust's library panics, and the kind that each stands for.
	rustChecks = []struct {
		function func() *regexp.Regexp
		kind     string
	}{
		{pattern.Lazy(`^core::panicking::panic_bounds_check`), "index-out-of-bounds"},
		{pattern.Lazy(`^core::(slice|str)::.*_fail`), "slice-out-of-bounds"},
		{pattern.Lazy(`^core::(option|result)::(unwrap|expect)_failed`), "unwrap-failed"},
		{pattern.Lazy(`^core::panicking::.*_overflow$`), "arithmetic-overflow"},
		{pattern.Lazy(`^core::panicking::.*_by_zero$`), "division-by-zero"},
	}
)

// exactKind gives a panic or an abort one kind, whichever tool caught it.
func (r *report) exactKind() string {
	if !stopsItself(r.kind) {
		return r.kind
	}
	frames := r.first()
	if calls(frames, rustPanic()) {
		for _, check := range rustChecks {
			if calls(frames, check.function()) {
				return check.kind
			}
		}
		return panicked
	}
	if r.kind == deadlySignal && calls(frames, abortCall()) {
		return aborted
	}
	return r.kind
}

// stopsItself reports the kinds of fault by which a program may end on purpose.
func stopsItself(kind string) bool {
	return slices.Contains([]string{aborted, deadlySignal, exited, panicked, "ILL", "TRAP"}, kind)
}

func calls(frames []frame, function *regexp.Regexp) bool {
	return slices.ContainsFunc(frames, func(f frame) bool { return f.foreign && function.MatchString(f.function) })
}

// passes reports whether a stack may be that of a site: it goes through the site's file, or does not say.
func passes(frames []frame, site string) bool {
	file, _ := splitSource(site)
	return file == "" || foreignFile(file) || slices.ContainsFunc(frames, func(f frame) bool { return baseName(f.file) == baseName(file) }) ||
		!slices.ContainsFunc(frames, func(f frame) bool { return !f.foreign && f.file != "" })
}

// ownFrames returns the program's own frames, and whether they reach down to where it was entered.
func (by naming) ownFrames(frames []frame, kind string) (own []frame, entered bool) {
	var at []int // of each own frame, in frames
	for i, f := range frames {
		if f.function == "panic" && strings.HasSuffix(f.file, "runtime/panic.go") {
			own, at = nil, nil // deferred calls, which ran after the fault
		}
		if !f.foreign || f.ownNew && !by.forRun || by.owns(f) {
			own, at = append(own, f), append(at, i)
		}
		if entered = f.entry; entered {
			break
		}
	}
	adoptLibraries(own)
	if by.after(release050) {
		by.adoptProject(own)
	}
	by.overrule(own)
	if by.forRun {
		spellForRun(own, at)
	} else {
		by.spell(own, at, kind == stackOverflow)
	}
	if !by.forRun && kind != stackOverflow {
		own = by.withoutGosCallers(own)
	}
	if by.after(release050) && kind != stackOverflow {
		by.doubtTopModule(own)
	}
	if !slices.ContainsFunc(own, func(f frame) bool { return f.function != "" }) {
		return own, entered
	}
	// Offsets in the system's libraries differ from one machine to the next. One that faults is named by itself.
	if top := &own[0]; top.system {
		top.module, _, _ = strings.Cut(top.module, ".so")
		top.offset, top.system = "", false
	}
	return slices.DeleteFunc(own, func(f frame) bool { return f.system }), entered
}

// settled reports whether more frames could not change the run.
func settled(frames []frame) bool { return runNaming.settled(frames) }

func (by naming) settled(frames []frame) bool {
	own, entered := by.ownFrames(frames, "")
	callers := own[libraryFrames(own):]
	return entered || len(callers) > len(by.leading(callers))
}

// cutShort reports whether the report may have lost a part of its name.
func (r *report) cutShort() bool {
	open := !r.ended && (r.kind != leaked || r.endsLog) // the next leak ends one
	inStack := open && len(r.stacks) > 0 && !(naming{}).settled(r.frames())
	lostSide := r.twoSided() && len(r.stacks) == 1
	return inStack || lostSide || r.lostFreeing()
}

var (
	stopper   = pattern.Lazy(`(?i:fatal|abort|panic|assert|crash|unreachable|terminate|fail)|(^|[^A-Za-z])(?i:die|log|logger|logging|error|bug|check|throw|exit)([^a-z]|$)|[a-z](Die|Log|Error|Check)([^a-z]|$)`)
	allocator = pattern.Lazy(`(?i)alloc|strn?dup|memdup`)
)

// topFrames returns the frames that name a fault. Helpers by which the program stops or allocates
// are alike for all their callers, and only their names suggest what they are. So they stay, but do not count.
func (by naming) topFrames(kind string, own []frame) []frame {
	var helper *regexp.Regexp
	switch {
	case kind == stackOverflow:
		own = by.recurring(own)
	case stopsItself(kind):
		helper = stopper()
	case kind == leaked || kind == outOfMemory || kind == "allocation-size-too-big":
		helper = allocator()
	}
	helpers, own := cutHelpers(own, helper)
	libraries, callers := by.cutLibraries(own)
	if len(libraries) == 0 {
		return slices.Concat(helpers, by.leading(callers))
	}
	callersHelpers, callers := cutHelpers(callers, helper)
	return slices.Concat(helpers, libraries, callersHelpers, by.leading(callers))
}

// leading returns the first three frames, or more while they are all in one file.
func (by naming) leading(frames []frame) []frame {
	if top := throughFirstFile(frames); by.after(release050) && len(top) > namedFrames {
		return top
	}
	return firstFrames(frames)
}

// throughFirstFile returns the frames up to the first in another file. Those before it may all be helpers that many
// bugs share: get_u8 < get_u16 < get_varint of util.c says nothing until read_header follows. A function that
// recurs is kept once, since its depth goes by the input.
func throughFirstFile(frames []frame) (top []frame) {
	for i, f := range frames {
		recurs := slices.ContainsFunc(top, func(above frame) bool { return above.name() == f.name() && above.file == f.file })
		if !recurs || i < namedFrames {
			top = append(top, f)
		}
		if len(top) > maxHelpers || baseName(f.file) != baseName(frames[0].file) {
			break
		}
	}
	return top
}

func cutHelpers(frames []frame, helper *regexp.Regexp) (helpers, callers []frame) {
	n := 0
	for helper != nil && n < min(len(frames), maxHelpers) && helper.MatchString(frames[n].function) {
		n++
	}
	return frames[:n], frames[n:]
}

func firstFrames(frames []frame) []frame { return frames[:min(len(frames), namedFrames)] }

// recurring returns the functions that recur, the libraries' and then the program's, each in order of name, since a stack
// overflows at any step of a recursion. If none of the program's does, its calls that led there follow. If none at all does, it returns all.
func (by naming) recurring(frames []frame) []frame {
	calls := map[string]int{}
	var libraries, program, below []frame
	for _, f := range frames {
		switch calls[f.name()]++; {
		case calls[f.name()] < 3 && f.library == "":
			below = append(below, f)
		case calls[f.name()] < 3:
		case calls[f.name()] > 3:
			below = nil
		case f.library == "":
			program = append(program, f)
		default:
			libraries, below = append(libraries, f), nil
		}
	}
	switch {
	case len(program) > 0:
		return append(by.sorted(libraries), by.sorted(program)...)
	case len(libraries) > 0:
		return append(firstFrames(by.sorted(libraries)), below...)
	}
	return frames
}

func (by naming) sorted(cycle []frame) []frame {
	if by.forRun {
		cycle = withNamespace(cycle)
	}
	return slices.SortedFunc(slices.Values(cycle), func(a, b frame) int { return strings.Compare(a.name(), b.name()) })
}
