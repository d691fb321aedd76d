package crashlog

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Another writer's output can run into a report's line. It may be a secret, so only what has the tool's own form is kept.

var (
	// wholeMessage matches the sanitizers' messages that have no particulars.
	wholeMessage = pattern.Lazy(`^(deadly signal|use-of-uninitialized-value|detected memory leaks|fuzz target (exited|overwrites its const input)|unsafe-library-call|blocking-call)`)
	// particular is a number, or a word that the sanitizers put between their numbers.
	particular = pattern.Lazy(`^[(\[]*((pid|tid|size)=)?(-?(0x[0-9a-fA-F]+|T?-?[0-9]+)(Mb)?[,)]*)*[\]):;,]*$|^[(\[]*(\*|\[\]|<unknown|module>|unknown|address|on|at|pc|bp|sp|in|thread|which|was|not|malloc\(\)-ed` +
		`|memory|ranges|and|overlap|after|seconds|used|limit|exceeds|potential|deadlock|operator|new|delete|malloc(\([0-9]+)?|free|vs|bytes|adjustments|for|alignment|red|zones|etc\.|maximum|supported|size|of` +
		`|or|by|a|wrong|e\.g\.|uninitialized|destroyed|count|cannot|be|represented|type|size_t|must|power|two|the|requested|multiple|signal|inside` +
		`|vptr|ctor/dtor|virtual|call|pointer|is|owned|sizeof\(void\*|==|rounded|up|to|system|page)[\]):;,]*$`)
)

// toolsMessage returns as much of a heading's message as the tool can have written.
func toolsMessage(message string) string {
	if whole := wholeMessage().FindString(message); whole != "" {
		return whole
	}
	kindEnds, kept := len(message), 0
	if at := particulars().FindStringIndex(message); at != nil {
		kindEnds = at[0]
	}
	for word := range strings.SplitSeq(message, " ") {
		if kept >= kindEnds && !particular().MatchString(word) {
			break
		}
		kept += len(word) + len(" ")
	}
	return message[:min(kept, len(message))] // a last space may be a part of what ends the kind
}

const sourceEnd = `\.(?i:c|cc|cpp|cxx|h|hh|hpp|hxx|inc|inl|ipp|tcc|m|mm|s|rs|go)`

// frameEnd matches a frame up to the end of its source or module. A bracket would follow one that is a part of a lambda's name.
var frameEnd = pattern.Lazy(`^(.*?(?:` + sourceEnd + `(?::[0-9?]+){1,2}|\+0x[0-9a-fA-F]+\)))(?:$|[^):'0-9/\\])`)

var (
	moduleNext = pattern.Lazy(`^ \(.*?\+0x[0-9a-fA-F]+\)`)
	// afterBareSource is what follows a source that has no line, unless it goes on like a path with a space.
	afterBareSource = pattern.Lazy(`^(.*[/\\]\S+` + sourceEnd + `) [^/\\(]*$`)
)

// toolsFrame returns as much of a frame's text as a sanitizer can have written.
func toolsFrame(text string) string {
	if m := frameEnd().FindStringSubmatch(text); m != nil {
		return m[1] + moduleNext().FindString(text[len(m[1]):])
	}
	return afterBareSource().ReplaceAllString(text, "$1")
}

// shownGoSource leaves out the folders of a relative path, unless they start as its function's package does. Output may have run into them.
func shownGoSource(function, source string) string {
	first, rest, _ := strings.Cut(source, "/")
	if len(first) <= len("C:") || rest == "" || strings.HasPrefix(function, first) {
		return source
	}
	return ".../" + baseName(source)
}
