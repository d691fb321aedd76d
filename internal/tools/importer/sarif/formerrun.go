package sarif

import (
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A lab may hold a report under a run whose hash spells some malformed addresses in another way: those with escaped
// slashes, no scheme, or a space in a password. This file has that spelling. Like runplace.go it is a stored format, and guards no secret.

var (
	// spacedPassword is one that runs past the end of its word.
	spacedPassword = pattern.Lazy(`://[^\s/:]*:[^\s/@]*( +[^\s@/]+){0,3} +[^\s@/]*@`)
	// driverPassword matches the forms of Oracle's and Go's database drivers, which have no "://".
	driverPassword = pattern.Lazy(`(?i)(jdbc:oracle:\w+:)\S+(@)|[^\s'"]+:\S+(@(?:tcp|unix)\()`)
)

var (
	// escapedAddress has its slashes as JSON or a regular expression may write them.
	escapedAddress = pattern.Lazy(`\S*\\/\\+/\S*`)
	escapedSlash   = pattern.Lazy(`\\+/`)
	// urlPattern has a regular expression's marks at the end of its scheme or the start of its host.
	urlPattern = pattern.Lazy(`[?+*)\]]://|//([(\\.]|\[[^\]:]*[\]^])`)
	// patternMarks would be read as credentials or as the start of a query. The groups hold what is around them.
	patternMarks = pattern.Lazy(`(//)(?:\[\^[^\]]{1,8}\][+*]|\\[wS][+*]|[.():?+*])+@|(\.\)|[(*+])\?|\?([:\\/.()|$]|$)`)
)

// unescapeAddresses gives addresses plain slashes. It leaves a regular expression in which only its own marks would be masked.
func unescapeAddresses(text string) string {
	spaced := spacedPassword().MatchString(escapedSlash().ReplaceAllString(text, "/"))
	return escapedAddress().ReplaceAllStringFunc(text, func(word string) string {
		plain := escapedSlash().ReplaceAllString(word, "/")
		if !spaced && urlPattern().MatchString(plain) {
			if literal := patternMarks().ReplaceAllString(plain, "$1$2$3"); maskPlainAddresses(literal) == literal {
				return word
			}
		}
		return plain
	})
}

var (
	// schemeless gives the mark before a "//", and what follows it up to the last "@".
	schemeless = pattern.Lazy(`(^|[\s'"(<\[{=,‘“«` + "`" + `])//([^\s/]*@)`)
	// credentials are a user and a password, or else a user alone.
	credentials = pattern.Lazy(`^(?:[^:]*:.*|[\w.%+~-]+)@`)
	nextString  = pattern.Lazy(`["'][\]}]*[,:][\[{\\]*["']`)
	// An XPath has its "@" in a predicate, before an attribute or in a string. A label has it before a version.
	xpathStart   = pattern.Lazy(`^[\w.-]+(::?[\w.*-]+)+\[(.*([\[(,=<>|]|[=,]["'][\w.+-]*))?@$`)
	predicateEnd = pattern.Lazy(`^[A-Za-z_*][^\[\]\n]{0,200}\]`)
	labelStart   = pattern.Lazy(`^[\w.+-]*:[\w.+-]+@$`)
	labelVersion = pattern.Lazy(`^[0-9]+(\.[0-9]+){1,2}($|[\s,;)\]'"` + "`" + `])`)
)

// maskSchemeless masks the credentials of each address that starts with "//". What may be either those or other text is masked.
func maskSchemeless(text string) string {
	var done strings.Builder
	from := 0
	for _, m := range schemeless().FindAllStringSubmatchIndex(text, -1) {
		before, start, found := text[m[2]:m[3]], m[4], text[m[4]:m[5]]
		if end := nextString().FindStringIndex(found); end != nil && before == found[end[0]:end[0]+1] {
			found = found[:end[0]]
		}
		found = credentials().FindString(found)
		rest := text[start+len(found):]
		if found == "" || start < from || xpathStart().MatchString(found) && predicateEnd().MatchString(rest) || labelStart().MatchString(found) && labelVersion().MatchString(rest) {
			continue
		}
		done.WriteString(text[from:start] + masked + "@")
		if from = start + len(found); maskParameters(found, false) != found { // the "@" may be in a secret parameter's value
			done.WriteString(masked)
			value, _ := cutAny(rest, " \t\r\n")
			from += len(value)
		}
	}
	return done.String() + text[from:]
}

// formerRunText is runText with those addresses masked too. Escaped slashes stay if nothing is masked.
func formerRunText(text string) string {
	unescaped := text
	if strings.Contains(text, `\/`) {
		unescaped = unescapeAddresses(text)
	}
	if done := maskPlainAddresses(unescaped); done != unescaped {
		return done
	}
	return text
}

func maskPlainAddresses(text string) string {
	if strings.Contains(text, "@") {
		text = maskSchemeless(text)
		text = driverPassword().ReplaceAllString(spacedPassword().ReplaceAllString(text, "://"+masked+"@"), "${1}"+masked+"$2$3")
	}
	return runText(text)
}
