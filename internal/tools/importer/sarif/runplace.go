package sarif

import (
	"net/url"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// This file says how an address is spelt in the hash that names a run. None of it is published, so it
// guards no secret. It is a stored format: with any other spelling, the copy of a report that an
// earlier release imported would be a second witness.

func runRemote(text string) string {
	if start, address, ok := strings.Cut(text, "://"); ok && !strings.ContainsAny(start, "/?#") {
		text = start + "://" + withoutCredentials(address)
	} else if !strings.HasPrefix(text, "pkg:") {
		text = maskPath(text)
	}
	text = runText(maskParameters(text, true))
	parsed, err := url.Parse(text)
	if err != nil {
		return "unparsed:" + shortHash(text)
	}
	parsed.Host, parsed.User = strings.ToLower(parsed.Host), nil
	parsed.Path, parsed.RawPath = strings.TrimRight(parsed.Path, "/"), strings.TrimRight(parsed.RawPath, "/")
	return parsed.String()
}

func runLocal(text string) string {
	if host, onHost := strings.CutPrefix(text, "//"); onHost && !absolute(host) {
		text = "//" + withoutCredentials(host)
	}
	if strings.Contains(text, "=") {
		text = maskParameters(text, strings.Contains(text, "?"))
	}
	return text
}

var addressWord = pattern.Lazy(`\S*(://|[?&;#]\S*=)\S*`)

// runText spells the addresses in a text, such as a logical location's name.
func runText(text string) string {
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

// mayBeToken reports a segment that does not read as words and numbers.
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
