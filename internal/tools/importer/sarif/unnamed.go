package sarif

import (
	"regexp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

const (
	shellWord = `('[^'\n]*'?|"[^"\n]*"?|\S+)`
	// upToOption is the rest of a command as far as a dash. Its line may be continued, and its words quoted.
	upToOption = `(?:\\\n|[^\n])*?[\s"']-`
)

var (
	// userAndPassword is curl's option, and those like it.
	userAndPassword = pattern.Lazy(`\s(?:-[A-Za-z]*[uUa]|--(?:proxy-)?(?:user|auth|creds))[ =]*(?:'[^':\n]*:([^'\n]*)|"[^":\n]*:([^"\n]*)|[^\s:%]*[:%]` + shellWord + `)`)
	// passwordOption is a letter that means a password only to some programs.
	passwordOption = pattern.Lazy(`\b(?:(?:mysql|mariadb|mongo|sshpass|login|7z|unrar)` + upToOption + `p|redis-cli` + upToOption + `a|(?:sqlcmd|ipmitool|mosquitto|(?:un)?zip)` + upToOption + `P|ldap` + upToOption + `w) ?` + shellWord)
)

// hideUnnamed hides what is a secret though nothing calls it one: a password in a command line, and any word that a machine may have drawn.
func (r *redaction) hideUnnamed() {
	if strings.Contains(r.text, "-") {
		r.hideGroups(userAndPassword(), passwordOption())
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

var (
	// labelledInName is the value after a secret's label. One colon is a label's, and two are a scope's.
	labelledInName = pattern.Lazy(`(?:(?i:passw(?:or)?d|secret|token|key|pwd)["']? ?[=:] ?|_(?:PASS(?:WORD)?|SECRET|TOKEN|KEY) )("[^"]*"?|'[^']*'?|[^\s=:]\S*)`)
	// valueInName is an assigned value, or an argument that is quoted or jumbled. No name from code has those.
	valueInName = pattern.Lazy(`\w ?= ?("[^"]*"?|'[^']*'?|[^\s=(]\S*)|[(,] ?("[^"]*"|'[^']*'|[A-Za-z]*(?:[0-9]+[A-Za-z]+){2,}[0-9]*\b)`)
)

var (
	// plainSigns matches the forms whose ":" or "=" brings in no secret: a resource's name, a package's coordinates,
	// a version, a selector of Objective-C or Swift, and an empty default.
	plainSigns = pattern.Lazy(`\b[au]rn:[\w:/.*@+-]+|^(?:com|org|net|io)(?:\.[\w-]+)+:[a-z][a-z_.-]*(?:[0-9][a-z_.-]*)?(?::|$)|:v?[0-9]+\.[0-9]+\.[0-9]` +
		`|(?:\w+:)+(?:[\])]|$)|= ?(?:(?i:none|null|nil|true|false)|""|'')[,)]`)
	// parameterType is a colon and a type, where it stands in a list of parameters.
	parameterType = pattern.Lazy(`: ?[&*\[]*[A-Za-z_]+(?:8|16|32|64|128|256)?[ ,)\[\]<.?:|]`)
	// chosenByHand marks a secret that a person may have chosen, which could be guessed from its hash.
	chosenByHand = pattern.Lazy(`(?i:passw|passphrase|passcode|pwd|credential|pass(?:key|secret|token))|(?:\b|_)(?:pass|PASS)(?:[^a-z]|$)|Pass(?:[^a-z]|$)|(?i:pass)["']? ?[=: ]`)
)

// withoutPlainSigns blanks the signs of a name that label no value, and keeps its length.
func withoutPlainSigns(name string) string {
	blank := func(form string) string { return strings.ReplaceAll(strings.ReplaceAll(form, ":", "."), "=", ".") }
	function, parameters := cutAny(plainSigns().ReplaceAllStringFunc(name, blank), "(")
	return function + parameterType().ReplaceAllStringFunc(parameters, blank)
}

// publicName is what is published of a logical location's name. It goes into a subject, which nothing can withhold.
// But a mask can also make two bugs one, so only values are masked, and a plain name from code stays as it is.
// Where only a word such as "key" suggests a secret, the value may as well be what tells two bugs apart, so a hash stands for it.
func publicName(name string, aboutSecret bool) string {
	if name == "" {
		return ""
	}
	if aboutSecret && !strings.ContainsFunc(name, func(r rune) bool { return !isLetterOrDigit(r) }) && isDrawn(name) {
		return masked
	}
	text := redaction{text: name}
	text.hideGroups(userAndPassword(), passwordOption())
	inCommand := text.hidden != nil
	text.text = withoutPlainSigns(name)
	text.hideGroups(labelledInName())
	if aboutSecret || namesSecret(name) {
		text.hideGroups(valueInName())
	}
	text.text = name
	shown := text.String()
	if shown == name || aboutSecret || inCommand || chosenByHand().MatchString(name) {
		return shown
	}
	return shown + " #" + shortHash(name)
}

// hideGroups hides what the patterns capture.
func (r *redaction) hideGroups(patterns ...*regexp.Regexp) {
	for _, each := range patterns {
		for _, at := range each.FindAllStringSubmatchIndex(r.text, -1) {
			for value := range slices.Chunk(at[2:], 2) {
				r.hide(value[0], value[1])
			}
		}
	}
}
