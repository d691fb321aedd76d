package claim

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// NormalSubject returns a subject as it is signed: without invisible characters,
// with ASCII hyphens and spaces, trimmed, in NFC, and with CVE and CWE ids in upper case.
func NormalSubject(subject string) string {
	subject = plain(subject)
	if !mayHoldLowerCaseID(subject) {
		return subject
	}
	return upperCaseIDs(subject)
}

func upperCaseIDs(subject string) string {
	return catalogueID.ReplaceAllStringFunc(subject, func(match string) string {
		id := len(match) - len("cve-1") // a mark such as ⓐ has an upper case too
		return match[:id] + strings.ToUpper(match[id:])
	})
}

// FormerSpellings returns the other spellings that stored claims may have for a subject, with that in lower case first.
// Release 0.2.0 signed an id in the case that it was given, if the character before it was not ASCII, as in png：Cve-2031-0042.
// Several such ids have one case between them, or those that they have in the subject.
func FormerSpellings(subject string) (spellings []string) {
	if isASCII(subject) || !utf8.ValidString(subject) {
		return nil
	}
	given, normal := plain(subject), NormalSubject(subject)
	add := func(respell func(id string) string) {
		former := catalogueID.ReplaceAllStringFunc(given, func(match string) string {
			id := len(match) - len("cve-1")
			if match[0] >= utf8.RuneSelf {
				return match[:id] + respell(match[id:])
			}
			return match[:id] + strings.ToUpper(match[id:])
		})
		if former != normal && !slices.Contains(spellings, former) {
			spellings = append(spellings, former)
		}
	}
	if add(strings.ToLower); spellings == nil {
		return nil
	}
	add(func(id string) string { return id })
	const letters = len("cve")
	for capitals := range 1 << letters {
		add(func(id string) string {
			mixed := []byte(strings.ToLower(id))
			for i := range letters {
				if capitals>>i&1 == 1 {
					mixed[i] -= 'a' - 'A'
				}
			}
			return string(mixed)
		})
	}
	return spellings
}

// NormalVerdict returns a verdict as it is signed: spelt as a subject is, but all in lower case.
func NormalVerdict(verdict string) string {
	// Composing first makes the two spellings of a capital such as İ lower alike.
	return norm.NFC.String(strings.ToLower(plain(verdict)))
}

// catalogueID matches the start of a CVE or CWE id, and what comes before it. That is no letter with a
// case, accent or digit, but may be a letter of a script such as Chinese, which puts no space between words.
var catalogueID = regexp.MustCompile(`(?:^|[^\p{Lu}\p{Ll}\p{Lt}\pM\p{Nd}])[Cc][VvWw][Ee]-[0-9]`)

// mayHoldLowerCaseID spares nearly every subject the regular expression.
func mayHoldLowerCaseID(s string) bool {
	for {
		before, after, found := strings.Cut(s, "-")
		if !found {
			return false
		}
		if id := before[max(0, len(before)-3):]; len(id) == 3 && id[0]|0x20 == 'c' && id[2]|0x20 == 'e' && id != "CVE" && id != "CWE" {
			return true
		}
		s = after
	}
}

func isASCII(text string) bool {
	var all byte
	for ; len(text) >= 8; text = text[8:] {
		all |= text[0] | text[1] | text[2] | text[3] | text[4] | text[5] | text[6] | text[7]
	}
	for i := range len(text) {
		all |= text[i]
	}
	return all < utf8.RuneSelf
}

func plain(text string) string {
	if isASCII(text) {
		return strings.TrimSpace(text)
	}
	return norm.NFC.String(strings.TrimSpace(strings.Map(plainRune, text)))
}

// plainRune gives the character that r looks like, or -1 if it looks like nothing.
func plainRune(r rune) rune {
	switch {
	case r < utf8.RuneSelf:
		return r
	case '\u2010' <= r && r <= '\u2015', r == '\u2212', r == '\ufe58', r == '\ufe63', r == '\uff0d':
		return '-'
	case unicode.Is(unicode.Zs, r):
		return ' '
	case unicode.Is(unicode.Prepended_Concatenation_Mark, r): // formatting characters that are drawn
		return r
	case unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
		return -1
	}
	return r
}
