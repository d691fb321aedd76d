package sarif

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

const shellWord = `('[^'\n]*'?|"[^"\n]*"?|\S+)`

var (
	// userAndPassword is curl's option, and those like it.
	userAndPassword = pattern.Lazy(`\s(?:-[A-Za-z]*[uUa]|--(?:proxy-)?(?:user|auth|creds))[ =]*(?:'[^':\n]*:([^'\n]*)|"[^":\n]*:([^"\n]*)|[^\s:%]*[:%]` + shellWord + `)`)
	// passwordOption is a letter that means a password only to some programs.
	passwordOption = pattern.Lazy(`\b(?:(?:mysql|mariadb|mongo|sshpass|login|7z|unrar)[^\n]*? -p|redis-cli[^\n]*? -a|(?:sqlcmd|ipmitool|mosquitto|(?:un)?zip)[^\n]*? -P|ldap[^\n]*? -w) ?` + shellWord)
)

// hideUnnamed hides what is a secret though nothing calls it one: a password in a command line, and any word that a machine may have drawn.
func (r *redaction) hideUnnamed() {
	if strings.Contains(r.text, " -") {
		for _, at := range slices.Concat(userAndPassword().FindAllStringSubmatchIndex(r.text, -1), passwordOption().FindAllStringSubmatchIndex(r.text, -1)) {
			for value := range slices.Chunk(at[2:], 2) {
				r.hide(value[0], value[1])
			}
		}
	}
	for start := 0; start < len(r.text); start++ {
		word := r.text[start : len(r.text)-len(strings.TrimLeftFunc(r.text[start:], isLetterOrDigit))]
		if isDrawn(word) && !slices.ContainsFunc(r.public, func(public string) bool { return strings.Contains(public, word) }) {
			r.hide(start, start+len(word))
		}
		start += len(word)
	}
}

func isLetterOrDigit(r rune) bool { return 'a' <= r|0x20 && r|0x20 <= 'z' || '0' <= r && r <= '9' }

var syllables = pattern.Lazy(`[a-z]{4,}`)

// isDrawn is looksRandom where nothing speaks of a secret. It spares addresses, mangled names, and names that are mostly words.
func isDrawn(word string) bool {
	if len(word) < 12 || !strings.ContainsAny(word, "0123456789") || strings.HasPrefix(word, "0x") || strings.HasPrefix(word, "ZN") || !looksRandom(word) {
		return false
	}
	return word == strings.ToLower(word) || 2*len(syllables().ReplaceAllString(word, "")) > len(word)
}

// publicName is what is published of a logical location's name. It goes into a subject, which nothing can withhold and
// which every import must spell alike, so a plain name from code stays as it is.
func publicName(name string, aboutSecret bool) string {
	if name == "" || !aboutSecret && !namesSecret(name) {
		return name
	}
	text := redaction{text: name}
	if !strings.Contains(name, "(") {
		text.hideUnnamed()
	}
	if !strings.ContainsAny(strings.ReplaceAll(name, "operator=", ""), "='\"`") && !strings.Contains(name, ": ") {
		return text.String()
	}
	text.hideValues(&result{})
	return maskOddWords(text.String(), nil)
}
