package sarif

import (
	"net/url"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Tools print URLs as they found them, with passwords that hold / ? # or @ unescaped. A parser takes
// the start of such a password for a host or a port, so the credentials come off before it sees the rest.

var (
	hostAndPort = pattern.Lazy(`^(\[[^\]]*\]|[^:]*)(:[0-9]*)?$`)
	domainAlone = pattern.Lazy(`^[\w-]+(\.[\w-]+)+$`)
	startsHost  = pattern.Lazy(`^([A-Za-z][\w.-]*|[0-9][\w-]*\.[\w.-]*[A-Za-z]{2}|[0-9]+(\.[0-9]+){3})([:/?#]|\W*$)|^\[`)
	inParameter = pattern.Lazy(`[?&;#]` + parameterName + `=`)
)

// withoutCredentials returns what follows them in an address that is given from after its "://".
func withoutCredentials(address string) string {
	end := strings.IndexAny(address+"/", "/?#")
	host := strings.LastIndexByte(address[:end], '@') + 1
	last := strings.LastIndexByte(address, '@')
	switch {
	case last < end:
	case !hostAndPort().MatchString(address[host:end]):
		return address[last+1:]
	case !domainAlone().MatchString(address[host:end]) && address[last-1] != '/' &&
		!inParameter().MatchString(address[end:last]) && startsHost().MatchString(address[last+1:]):
		return address[last+1:] // app:12/ab@db is a password, and web:80/?to=a@b is none
	}
	return address[host:]
}

const parameterName = `([\w.\[\]%$:-]+)`

var (
	secretParameter = pattern.Lazy(`(?i)pass|pwd|pswd|secret|cred|token|key|auth($|[^o]|ori[sz])|sess|cookie|signature|jwt|bearer|ticket|assertion` +
		`|(^|[^a-z]|%5b)(pw|p|sig|sid|code|otp|pin|cvv)($|[^a-z])`)
	smallNumber = pattern.Lazy(`^(-?[0-9]{1,6}|L[0-9]+(-L?[0-9]+)?)$`)
)

// maskParameters masks the values in a word that has a query, a fragment or parameters after ";". A value
// runs to the next name, since it may hold any mark. In a URL only plain values stay, under whatever name.
func maskParameters(word string, isURL bool) string {
	names := inParameter().FindAllStringSubmatchIndex(word, -1)
	start := len(word)
	if len(names) > 0 {
		start = names[0][0]
	}
	var done strings.Builder
	if at := strings.IndexAny(word[:start], "?#"); isURL && at >= 0 && !plainValue(word[at+1:start]) {
		done.WriteString(word[:at+1] + masked)
	} else {
		done.WriteString(word[:start])
	}
	for i, name := range names {
		value := word[name[1]:]
		if i+1 < len(names) {
			value = word[name[1]:names[i+1][0]]
		}
		if value != "" && (secretParameter().MatchString(word[name[2]:name[3]]) || isURL && !plainValue(value)) {
			value = masked
		}
		done.WriteString(word[name[0]:name[1]] + value)
	}
	return done.String()
}

var (
	beforeCommit  = pattern.Lazy(`^(commits?|blob|tree|compare)$`)
	percentEscape = pattern.Lazy(`%[0-9A-Fa-f]{2}`)
	// A stretch is letters and digits with no sign between them. A piece of one is a word, a row of capitals or a number.
	stretch     = pattern.Lazy(`[A-Za-z0-9]{6,}`)
	piece       = pattern.Lazy(`[A-Z]?[a-z]+|[0-9]+|[A-Z]+`)
	unspeakable = pattern.Lazy(`[b-df-hj-np-tv-xz]{6}|[B-DF-HJ-NP-TV-XZ]{6}`)
	apiVersion  = pattern.Lazy(`^v[0-9]+(alpha|beta)[0-9]*$`)
	// webhook matches a host or a segment after which one's secret comes, unless the path ends in a file.
	webhook    = pattern.Lazy(`(?i)^(web)?hooks?($|\.)`)
	userOrPort = pattern.Lazy(`^.*@|:[0-9]*$`)
	pageFile   = pattern.Lazy(`\.[a-z]{1,4}$`)
)

// mayBeToken reports a segment that does not read as words and numbers. It takes about one name
// in a hundred for a token, since a masked segment still tells its address from others.
func mayBeToken(segment string) bool {
	return looksRandom(segment) || slices.ContainsFunc(stretch().FindAllString(segment, -1), func(s string) bool {
		pieces := len(piece().FindAllStringIndex(s, -1))
		return pieces >= 3 && len(s) < 3*pieces && !apiVersion().MatchString(s) || len(s) >= 8 && unspeakable().MatchString(s)
	})
}

// maskPath masks each segment after the first that may be a token. A hash of it keeps two addresses apart.
func maskPath(address string) string {
	end := strings.IndexAny(address+"?", "?#;")
	segments := strings.Split(address[:end], "/")
	hook := slices.IndexFunc(segments, webhook().MatchString)
	if webhook().MatchString(userOrPort().ReplaceAllString(segments[0], "")) {
		hook = 0
	}
	for i := 1; i < len(segments); i++ {
		segment := segments[i]
		if mayBeToken(percentEscape().ReplaceAllString(segment, "-")) && !strings.HasPrefix(segment, masked) && !advisoryID().MatchString(segment) && !beforeCommit().MatchString(segments[i-1]) {
			segments[i] = maskSegment(segment)
		}
	}
	// A webhook's address is its secret. If no part of it looks like one, its owner chose words.
	if rest := segments[hook+1:]; hook >= 0 && !strings.Contains(strings.Join(rest, "/"), masked) && !pageFile().MatchString(address[:end]) {
		for i, segment := range rest {
			if segment != "" {
				rest[i] = maskSegment(segment)
			}
		}
	}
	return strings.Join(segments, "/") + address[end:]
}

func maskSegment(segment string) string { return masked + shortHash(segment)[:8] }

func plainValue(value string) bool {
	for part := range strings.FieldsFuncSeq(value, func(r rune) bool { return strings.ContainsRune("/,+&?#!", r) }) {
		if !isHarmless(part) && !smallNumber().MatchString(part) {
			return false
		}
	}
	return true
}

var (
	// spacedPassword is one that runs past the end of its word.
	spacedPassword = pattern.Lazy(`://[^\s/:]*:[^\s/@]*( +[^\s@/]+){0,3} +[^\s@/]*@`)
	// driverPassword matches the forms of Oracle's and Go's database drivers, which have no "://".
	driverPassword = pattern.Lazy(`(?i)(jdbc:oracle:\w+:)\S+(@)|[^\s'"]+:\S+(@(?:tcp|unix)\()`)
	addressWord    = pattern.Lazy(`\S*(://|[?&;#]\S*=)\S*`)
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
			from += strings.IndexAny(rest+" ", " \t\r\n")
		}
	}
	return done.String() + text[from:]
}

// maskAddresses masks the credentials and the parameters of every URL in text. Escaped slashes stay if nothing is masked.
func maskAddresses(text string) string {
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
	if !strings.Contains(text, "://") && !strings.Contains(text, "=") {
		return text
	}
	return addressWord().ReplaceAllStringFunc(text, func(word string) string {
		bare := strings.TrimRight(word, `.,:;)]>'"`+"`")
		parts := strings.Split(bare, "://")
		for i, address := range parts[1:] {
			if rest := withoutCredentials(address); rest != address && address != "git@"+rest {
				parts[i+1] = masked + "@" + rest
			}
			parts[i+1] = maskPath(parts[i+1])
		}
		return maskParameters(strings.Join(parts, "://"), len(parts) > 1) + word[len(bare):]
	})
}

// normalRemote lowers the scheme and host, drops the credentials and masks the parameters.
// A URI that does not parse is named by a hash, since nothing says which part of it is safe.
func normalRemote(text string) string {
	if start, address, ok := strings.Cut(text, "://"); ok && !strings.ContainsAny(start, "/?#") {
		text = start + "://" + withoutCredentials(address)
	} else if !strings.HasPrefix(text, "pkg:") { // whose path is a package's name
		text = maskPath(text)
	}
	text = maskAddresses(maskParameters(text, true))
	parsed, err := url.Parse(text)
	if err != nil {
		return "unparsed:" + shortHash(text)
	}
	parsed.Host, parsed.User = strings.ToLower(parsed.Host), nil
	parsed.Path, parsed.RawPath = strings.TrimRight(parsed.Path, "/"), strings.TrimRight(parsed.RawPath, "/")
	return parsed.String()
}
