package sarif

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tallowreach.example/echomem/internal/pattern"
)

var (
	// Token and key count only as words of their own: api_key and apiKey, but not monkey or keyword.
	secretWord = pattern.Lazy(`(?i:passw(or)?d|passphrase|secret|credential|cwe-(259|321|798)\b` +
		`|bearer|cookie|jwt|session[ _-]?id|entropy|authorization:|_(pass|auth) ?[=:])` +
		`|(^|[^A-Za-z]|(?i:api|auth|access|private))(?i:tokens?|keys?|pwd)($|[^A-Za-z])|[a-z](Tokens?|Keys?)($|[^A-Za-z])`)
	secretStems = []string{"pass", "secret", "credential", "cwe-", "token", "key", "pwd", "bearer", "cookie", "jwt", "session", "entropy", "auth"}
	wordStart   = pattern.Lazy(`([a-z0-9])([A-Z])`)
	// noSecret matches the tokens and keys of programming that open nothing, and any that is written as a type.
	noSecret = pattern.Lazy(`\b(?i:(cancel(l?ation)?|change|stop|syntax|lexer|lexical|parser|type|injection)[ _-]?tokens?|(foreign|composite|surrogate` +
		`|dict|dictionary|map|cache|sort|partition|lookup|index|registry|context|property|attribute|translation|row|hot|modifier|shortcut)[ _-]?keys?)\b` +
		`|\b(type|class|struct|interface|enum) ['"` + "`" + `]?[A-Z]\w*(Token|Key)\b|['"` + "`" + `(][A-Z][a-z]\w*(Token|Key) [a-z]\w*['"` + "`" + `,)]`)
	// opensSomething marks those among them that may hold a secret all the same, such as the type ApiKey.
	opensSomething = pattern.Lazy(`(?i)api|auth|access|private|secret|session|refresh|bearer|sign|crypt|pass|credential`)
)

// jumble matches a turn that words and names seldom take: from a digit to a letter, or to a capital that starts no word.
var jumble = pattern.Lazy(`[0-9][A-Za-z]|[a-z][A-Z][a-z]?([A-Z0-9_-]|$)`)

// oneCase matches more letters and digits than a name has without a capital or a sign between its words.
var oneCase = pattern.Lazy(`^([a-z0-9]{20,}|[A-Z0-9]{20,})$`)

// looksRandom reports a word that a machine may have drawn, as it does a token.
func looksRandom(word string) bool {
	const digits = "0123456789"
	if strings.ContainsAny(word, digits) && strings.Trim(word, digits) != "" && oneCase().MatchString(word) {
		return true
	}
	return len(word) >= 12 && len(jumble().FindAllStringIndex(word, 2)) == 2
}

// namesSecret reports whether text speaks of a secret. A term of programming does so only beside a word that looks like one.
func namesSecret(text string) bool {
	lower := strings.ToLower(text) // the stems spare most messages the slower pattern
	if !slices.ContainsFunc(secretStems, func(stem string) bool { return strings.Contains(lower, stem) }) || !secretWord().MatchString(text) {
		return false
	}
	if !strings.Contains(lower, "token") && !strings.Contains(lower, "key") || slices.ContainsFunc(strings.Fields(text), looksRandom) {
		return true
	}
	return secretWord().MatchString(noSecret().ReplaceAllStringFunc(text, func(match string) string {
		if opensSomething().MatchString(match) {
			return match
		}
		return " "
	}))
}

// findsSecrets reports whether a rule is about secrets, whatever its messages say.
// The description of an advisory tells of a package, and nothing in it is the user's.
func findsSecrets(tool string, rule resolvedRule) bool {
	names := []string{tool, rule.id}
	if d := rule.descriptor; d != nil && !advisoryID().MatchString(rule.id) {
		names = append(names, d.Name, d.ShortDescription.Text, d.FullDescription.Text, secretHelp().FindString(d.Help.Text))
		for _, property := range []string{"tags", "cwe", "category"} {
			names = append(names, fmt.Sprint(d.Properties[property]))
		}
		for _, related := range d.Relationships {
			names = append(names, "cwe-"+strings.TrimPrefix(fmt.Sprint(related.Target.ID), "CWE-"))
		}
	}
	return secretScanner().MatchString(tool) || namesSecret(wordStart().ReplaceAllString(strings.Join(names, " "), "$1 $2"))
}

var (
	secretScanner = pattern.Lazy(`(?i)leaks\b|trufflehog|ggshield|gitguardian|nosey ?parker`)
	// A rule's help is long, and often names a key or a password in passing.
	secretHelp = pattern.Lazy(`(?i)(hard.?coded|embedded|leaked|committed|exposed|literal) ([\w-]+ ){0,2}(passw|secret|credential|token|key)\w*`)
)

var (
	pemBlock = pattern.Lazy(`(?s)-----BEGIN .*?(-----END [^-]*-----|$)`)
	// labelled is what follows "=", or a label such as "Password found:".
	labelled = pattern.Lazy(`(?i)((?:(?:pass|secret|credential|token|key|pwd|value|match|auth|cookie)[^:=\n]{0,40}:[ \t]|(?:password|passwd|secret|token|key):|=)[ \t]*)[^\s'"` + "`" + `‘“«][^\n]*`)
	// introduced is the word after "password", which is the value unless it is prose.
	introduced = pattern.Lazy(`(?i)(\b(?:password|passphrase|secret) (?:is |was |of )?)(\pL[-\pL]{3,})\b`)
	prose      = pattern.Lazy(`(?i)(ed|ing|ly|ion|[ai]ble)$|^(from|with|that|which|should|must|does|found|value|string|literal|field|hash|policy|token|access|weak|empty)$`)
	// assigned finds the values in a line of code.
	assigned = pattern.Lazy(`"([^"]+)"|'([^']+)'|\x60([^\x60]+)\x60|[=:>][ \t]*([^\s"'\x60=;,<]+)`)
	// harmless is a word of prose, a name from code, a version or a public id.
	harmless = pattern.Lazy(`^(\p{Lu}?\p{Ll}{0,19}([-/_.'’]\p{Lu}?\p{Ll}{1,19})*|(\p{Lu}?\p{Ll}{2,})+|\p{Lu}{1,11}(_\p{Lu}{1,15})*s?|v?[0-9]{1,3}(\.[0-9]+)+|(CVE|CWE|GHSA)-[-0-9a-z]+)$`)
)

// maxSearch bounds the bytes that are read in looking for a result's values in its message. Past it, all is hidden.
const maxSearch = 1 << 26

// hideValues hides all that may be the value in a message about a secret. Nothing
// marks the value, and a claim cannot be unsaid, so it errs towards hiding.
func (r *redaction) hideValues(res *result) {
	values := res.values()
	if len(values)*len(r.text) > maxSearch {
		r.hide(0, len(r.text))
		return
	}
	for _, value := range values {
		if len(value) >= 4 && !slices.Contains(r.public, value) && !isSecretWord(value) {
			r.hideAll(value)
		}
	}
	if shown := res.wordsOfCode(); len(shown) > 0 {
		for _, at := range codeWord().FindAllStringIndex(r.text, -1) {
			if word := r.text[at[0]:at[1]]; shown[word] && !slices.Contains(r.public, word) && !isSecretWord(word) && !secretLabel().MatchString(word) {
				r.hide(at[0], at[1])
			}
		}
	}
	for _, at := range pemBlock().FindAllStringIndex(r.text, -1) {
		r.hide(at[0], at[1])
	}
	if strings.ContainsAny(r.text, ":=") {
		for _, at := range labelled().FindAllStringSubmatchIndex(r.text, -1) {
			r.hide(at[3], at[1])
		}
	}
	if lower := strings.ToLower(r.text); strings.Contains(lower, "pass") || strings.Contains(lower, "secret") {
		for _, at := range introduced().FindAllStringSubmatchIndex(r.text, -1) {
			if !prose().MatchString(r.text[at[4]:at[5]]) {
				r.hide(at[4], at[5])
			}
		}
	}
	r.hideQuoted()
}

var closingQuote = map[rune]string{'\'': "'", '"': `"`, '`': "`", '‘': "’", '“': "”", '«': "»"}

// hideQuoted hides what is in quotes. A value may hold quotes itself, so it runs
// to the last such mark, or to the end if it was cut short.
func (r *redaction) hideQuoted() {
	last, done := map[rune]int{}, map[rune]int{} // by opening mark: its last closing one, and how far it has hidden
	for at, quote := range r.text {
		if quote < utf8.RuneSelf && quote != '\'' && quote != '"' && quote != '`' || closingQuote[quote] == "" || at < done[quote] {
			continue
		}
		start := at + utf8.RuneLen(quote)
		if quote == '\'' && isApostrophe(r.text[len(strings.TrimRightFunc(r.text[:at], unicode.IsLetter)):at], r.text[start:]) {
			continue
		}
		end, known := last[quote]
		if !known {
			end = strings.LastIndex(r.text, closingQuote[quote])
			last[quote] = end
		}
		if end < start && r.hides(at) { // it is a part of a value
			continue
		}
		if end < start {
			end = len(r.text)
		}
		r.hide(start, end)
		done[quote] = end + 1
	}
}

var (
	contraction  = pattern.Lazy(`^(s|t|d|m|re|ve|ll)( |$)`)
	stringPrefix = pattern.Lazy(`^(?i:[bfru]{1,2})$|^\pL$`)
)

// isApostrophe tells "don't" and "users' keys" from a quote with a prefix, as in Python's u'...' or SQL's N'...'.
func isApostrophe(before, after string) bool {
	return before != "" && (before == "I" || !stringPrefix().MatchString(before)) &&
		(contraction().MatchString(after) || strings.HasSuffix(before, "s") && strings.HasPrefix(after, " "))
}

// maskOddWords masks each word that is neither harmless nor public.
func maskOddWords(text string, public []string) string {
	var done strings.Builder
	done.Grow(len(text))
	for text != "" {
		end := strings.IndexFunc(text, func(r rune) bool { return r == ' ' || r == '\t' || r == '\n' }) + 1
		if end == 0 {
			end = len(text)
		}
		token := text[:end]
		text = text[end:]
		if !isShortOrPlain(strings.TrimSuffix(token, " ")) {
			word := strings.Trim(token, " \t\n.,;:?()[]{}<>'\"`‘’“”«»")
			if bare := strings.TrimRight(word, "=:*'\"`"); !slices.Contains(public, word) && !isHarmless(bare) {
				token = strings.Replace(token, word, masked, 1)
			}
		}
		done.WriteString(token)
	}
	return done.String()
}

// isHarmless spares most words the slower pattern, in which only a version or an id has a digit.
func isHarmless(word string) bool {
	return isShortOrPlain(word) || (strings.ContainsAny(word, ".-") || !strings.ContainsFunc(word, unicode.IsDigit)) && harmless().MatchString(word)
}

// isShortOrPlain reports up to three bytes, or a word of ASCII letters with no capital but the first.
func isShortOrPlain(word string) bool {
	return len(word) <= 3 || len(word) < 20 && 'a' <= word[0]|0x20 && word[0]|0x20 <= 'z' &&
		!strings.ContainsFunc(word[1:], func(r rune) bool { return r < 'a' || r > 'z' })
}

// isSecretWord reports a bare word such as "password", which names a secret and is none.
func isSecretWord(value string) bool {
	return slices.Contains([]string{"password", "secret", "credential", "token"}, strings.ToLower(value))
}

// values lists what a message may be quoting: its arguments, the code at its locations, and the values in that code.
func (r *result) values() []string {
	var values []string
	for _, argument := range r.Message.Arguments {
		values = append(values, string(argument))
	}
	for _, code := range r.snippets() {
		values = append(values, strings.TrimSpace(code))
		if !strings.ContainsAny(code, `"'=:>`+"`") {
			continue
		}
		for _, match := range assigned().FindAllStringSubmatch(code, 64) {
			values = append(values, match[1]+match[2]+match[3]+match[4])
		}
	}
	return values
}

func (r *result) snippets() (all []string) {
	for _, loc := range slices.Concat(r.Locations, r.RelatedLocations) {
		all = append(all, loc.PhysicalLocation.Region.Snippet.Text, loc.PhysicalLocation.ContextRegion.Snippet.Text)
	}
	return all
}

var (
	codeWord = pattern.Lazy(`[\pL\pN_]{4,}`)
	// secretLabel is a name such as DB_PASSWORD, which says what the secret is for.
	secretLabel = pattern.Lazy(`^(?i:[a-z]+_)+(?i:pass(word)?|secret|token|key)$`)
)

// wordsOfCode holds every word of the snippets, since a value needs no quotes or "=" in a Dockerfile or a command.
func (r *result) wordsOfCode() map[string]bool {
	shown := map[string]bool{}
	for _, code := range r.snippets() {
		for _, word := range codeWord().FindAllString(code, -1) {
			shown[word] = true
		}
	}
	return shown
}
