package crashlog

import (
	"errors"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
	"tallowreach.example/echomem/internal/severity"
)

// take reads a line that follows the heading, and reports whether it is a part of the report.
func (r *report) take(line string, cache *frameCache) bool {
	r.taken++
	switch r.syntax {
	case goSyntax:
		return r.takeGo(line, cache)
	case rustSyntax:
		return r.takeRust(line, cache)
	default:
		return r.takeSanitizer(line, cache)
	}
}

func (r *report) startStack(title string) {
	if r.inStack = len(r.stacks) < maxStacks; r.inStack {
		r.stacks = append(r.stacks, stack{title: title})
	}
}

// frames returns the stack that is being read.
func (r *report) frames() []frame { return r.stacks[len(r.stacks)-1].frames }

func (r *report) add(f frame) {
	if s := &r.stacks[len(r.stacks)-1]; len(s.frames) < maxFrames {
		s.frames = append(s.frames, f)
	} else {
		r.ended = true
	}
}

var (
	accessLine = pattern.Lazy(`(?i)(read|write) of size [0-9]+`)
	// sideLine starts the stack of one side of a race or deadlock.
	sideLine = pattern.Lazy(`(?i)(?:previous )?(?:atomic )?(?:read|write) (?:of size [0-9]+ )?at 0x.* by .*|Mutex \S+ acquired here while .*`)
	// laterParts have stacks that are not the fault's.
	laterParts = []string{
		"SUMMARY: ", "allocated by ", "freed by ", "is located ", "Location is ", "Previous write ", "Previous read ", "Uninitialized value was ",
		"can not provide additional", "As if synchronized", "previously acquired by", "created at:", "<empty stack>",
	}
	memoryLine = pattern.Lazy(`( [0-9a-f]{2}){8}$`)

	errBrokenInto = errors.New("another report starts before the stack of this one; give each process a log of its own, as with ASAN_OPTIONS=log_path=crash")
	errMixed      = errors.New("the frames of this report are out of order, or mixed with another's; give each process a log of its own")
)

// isNote reports a line that UBSan prints between its heading and its stack.
func isNote(line string) bool {
	return strings.Contains(line, "note: ") || strings.HasSuffix(strings.TrimRight(line, "~"), "^") || strings.HasSuffix(line, "<memory cannot be printed>") ||
		strings.Count(line, " ") >= 8 && memoryLine().MatchString(line)
}

func startsLaterPart(line string) bool {
	return slices.ContainsFunc(laterParts, func(part string) bool { return strings.Contains(line, part) })
}

// takeTitle reads a line that starts a side or a later part of a report, if it is one.
func (r *report) takeTitle(line string) bool {
	if r.twoSided() && strings.HasSuffix(line, ":") {
		if title := sideLine().FindString(line); title != "" {
			r.values += " " + title
			r.startStack(title)
			return true
		}
	}
	if startsLaterPart(line) || r.kind != threadLeak && strings.Contains(line, "created by ") {
		// With second_deadlock_stack, other stacks lie between the sides.
		r.inStack, r.ended = false, r.kind != lockOrder || strings.Contains(line, "created ")
		return true
	}
	return false
}

func (r *report) takeSanitizer(line string, cache *frameCache) bool {
	number, f, isFrame := cache.sanitizerFrame(line)
	if r.takeWrapped(line) {
		return true
	}
	r.wild = r.wild || strings.Contains(line, "Maybe a wild jump") || strings.Contains(line, "pc points to the zero page")
	r.wildWrite = r.wildWrite || len(r.stacks) == 0 && strings.Contains(line, severity.WildWrite)
	afterFrame := r.afterFrame
	// UBSan may print no stack, and no end to one. A frame that the tool wrote gives its place.
	if isFrame && r.site != "" && !afterFrame && f.file == "" && f.module == "" {
		isFrame = false
	}
	r.afterFrame = isFrame
	if !isFrame {
		if len(r.stacks) == 0 && r.access == "" && r.site == "" && !r.twoSided() {
			if m := find(accessLine(), " of size ", line); m != nil {
				r.access = strings.ToUpper(m[1]) + m[0][len(m[1]):]
				return true
			}
		}
		taken := r.takeTitle(line) || r.site != "" && isNote(line)
		r.gap = r.gap || !taken
		return taken
	}
	if len(r.stacks) == 0 {
		// UBSan may print no stack, so one that does not come at once is its own only if it starts at the site.
		if r.site != "" && !r.atSite(f) && (r.gap || f.function == "__sanitizer_print_stack_trace") {
			r.ended = true
			return false
		}
		r.startStack("")
	}
	switch {
	case !r.inStack:
	case number == len(r.frames()):
		r.add(f)
	case r.site != "" && len(r.frames()) == 0: // the rest of a stack that this line broke into
		r.stacks, r.ended = nil, true
	case r.interrupts || (number > 0 || afterFrame) && !settled(r.frames()):
		r.err, r.ended = errMixed, true
	default: // a stack under a title that is not known here
		r.inStack, r.ended = false, !r.twoSided()
	}
	return true
}
