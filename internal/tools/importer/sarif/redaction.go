package sarif

import (
	"slices"
	"strings"
	"unicode"

	"tallowreach.example/echomem/internal/pattern"
)

// masked stands in for text that is not published.
const masked = "***"

// A redaction is a message and the bytes of it that are not published. Every rule reads the
// message as it came, so what one hides is never lost to another as the sign of a secret.
type redaction struct {
	text   string
	public []string // the result's own rule and file, which its subject has anyway
	hidden []bool   // by byte, or nil if none is
}

func (r *redaction) hide(from, to int) {
	if r.hidden == nil {
		r.hidden = make([]bool, len(r.text))
	}
	for i := from; i < to; i++ {
		r.hidden[i] = true
	}
}

func (r *redaction) hides(at int) bool { return r.hidden != nil && r.hidden[at] }

func (r *redaction) hideAll(value string) {
	for from := 0; ; from += len(value) {
		at := strings.Index(r.text[from:], value)
		if at < 0 {
			return
		}
		from += at
		r.hide(from, from+len(value))
	}
}

// String has one mask for each stretch of hidden bytes.
func (r *redaction) String() string {
	if r.hidden == nil {
		return r.text
	}
	var shown strings.Builder
	for i, hidden := range r.hidden {
		if !hidden {
			shown.WriteByte(r.text[i])
		} else if i == 0 || !r.hidden[i-1] {
			shown.WriteString(masked)
		}
	}
	return shown.String()
}

const (
	// addressMarks are those of which an address has at least one. A percent sign may stand for any.
	addressMarks = `/\@?#&;%`
	// Punctuation around a word is the sentence's.
	openers = "([{<'\"`‘“«"
	closers = ".,:;!?)]}>'\"`’”»"
)

// hideAddresses leaves the words that have no mark of an address, and of a URL the parts that are listed. It reads each byte a few times at most.
func (r *redaction) hideAddresses(listed sites) {
	if !strings.ContainsAny(r.text, addressMarks) {
		return
	}
	start := 0
	for line := range strings.Lines(r.text) {
		// A password may hold spaces, so one that may have begun runs to the line's last "@".
		lastAt, inPassword := start+strings.LastIndexByte(line, '@'), false
		for line != "" {
			word, rest := cutAny(line, " \t\n")
			end := start + len(word)
			if inPassword && start <= lastAt {
				r.hide(start-1, start+len(strings.TrimRight(word, closers)))
				r.hide(start, min(end, lastAt))
			} else if strings.ContainsAny(word, addressMarks) {
				inPassword = end <= lastAt && mayStartPassword(word)
				r.hideWord(start, word, inPassword, listed)
			}
			line = rest[min(len(rest), 1):]
			start = end + len(rest) - len(line)
		}
	}
}

var (
	// authorityStart gives what follows two slashes, which may be escaped, up to the next.
	authorityStart = pattern.Lazy(`/\\*/([^/]*)`)
	// markedCode has a mark, and is still no address: &buf, #include, @Override, %08x, 50%, or a package and its version.
	markedCode = pattern.Lazy(`^([&#@]\w+|%[-.0-9]*l*\w|[0-9.]+%|@?\w[\w./-]*@v?[0-9]+\.[0-9]+\.[0-9]+([-+~][\w.+~-]+)?)$`)
)

// mayStartPassword reports a word with an address in which no host is plainly the first thing after the slashes.
func mayStartPassword(word string) bool {
	return word != "//" && slices.ContainsFunc(authorityStart().FindAllStringSubmatch(word, -1), func(m []string) bool {
		return !domainAlone().MatchString(strings.TrimRight(m[1], ".,)]>'\""))
	})
}

// hideWord takes a word that has a mark. If it is open, a password may run on from it into the next.
func (r *redaction) hideWord(start int, word string, open bool, listed sites) {
	end := start + len(word)
	word = strings.TrimLeft(word, openers)
	start = end - len(word)
	if !open {
		word = strings.TrimRight(word, closers)
		end = start + len(word)
	}
	before, marked := cutAny(word, addressMarks)
	address, isURL := strings.CutPrefix(marked, "//")
	if isURL = isURL && strings.HasSuffix(before, ":"); isURL {
		start = end - len(address)
	}
	user, host, rest, plain := splitAddress(address)
	switch {
	case open:
		r.hide(start, end)
	case marked == "" || len(word) <= len("I/O") || slices.Contains(r.public, word) || markedCode().MatchString(word):
	case !strings.ContainsFunc(word, func(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }):
	case !isURL || !plain:
		r.hide(start, end)
	default:
		r.hide(start, start+len(user)-len("@"))
		if path, query := cutAny(rest, "?#;"); listed.show(host, path) {
			rest = query
		}
		r.hide(end-len(rest)+1, end) // but for the mark that starts it
	}
}
