package crashlog

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Go names a closure by its package, its maker and its number there: png.rows.func2. Where the maker is inlined,
// the closure takes the package and the numbering of the function that it was inlined into: main.main.rows.func5.
// The body of a range over a function is a closure too: png.rows-range1.

var (
	// closureFrame gives, from a frame's text, all between a closure's package and its numbers, and those.
	closureFrame = pattern.Lazy(`^in (?:\S*/)?[^./ ]+\.(\S+?)((?:\.func|-range)[0-9]+(?:(?:\.func|\.|-range)[0-9]+)*) .*\.go:[0-9]+$`)
	// maker matches the end of that: a function, a method with its receiver if that is a pointer, or an initialiser.
	maker = pattern.Lazy(`(\(\*[^)]+\)\.)?[^.]+(\.[0-9]*)?$`)
)

// closureName returns a Go closure's maker and numbers, or "" for any other frame. One whose maker may have been
// inlined is taken for its first, since only small makers are. A receiver that is no pointer looks like such a caller.
func closureName(text string) string {
	if !strings.Contains(text, ".func") && !strings.Contains(text, "-range") {
		return ""
	}
	m := closureFrame().FindStringSubmatch(noise().ReplaceAllString(text, ""))
	if m == nil {
		return ""
	}
	name, numbers := maker().FindString(m[1]), m[2]
	if name != m[1] || strings.Count(numbers, "func") > 1 {
		numbers = strings.Replace(number().ReplaceAllString(strings.ReplaceAll(numbers, "func", ""), "1"), ".", ".func", 1)
	}
	return goReceiver.Replace(name) + numbers
}
