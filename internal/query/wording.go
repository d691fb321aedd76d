package query

import (
	"slices"
	"strings"
	"unicode"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// Wording is the filters on a finding's text. A filter is given as it was typed, and
// matches a finding in today's spelling or in any that an earlier release signed.
type Wording struct {
	subject, Verdict     string // in today's spelling
	hasSubject           bool
	HasVerdict           bool
	typed, spelt, prefix string // the prefix as typed, in today's spelling, and as filed
	Links                bool   // links match too
}

func NewWording(subject, prefix, verdict string, links bool) Wording {
	w := Wording{
		subject: claim.NormalSubject(subject), hasSubject: subject != "",
		Verdict: claim.NormalVerdict(verdict), HasVerdict: verdict != "",
		typed: strings.TrimLeftFunc(prefix, unicode.IsSpace), Links: links,
	}
	if w.typed != "" { // a letter after it keeps its trailing spaces
		w.spelt = strings.TrimSuffix(claim.NormalSubject(prefix+"x"), "x")
		w.prefix = strings.TrimSuffix(tally.Filed(prefix+"x"), "x")
	}
	return w
}

// FiltersText reports whether there is a prefix or a verdict.
func (w *Wording) FiltersText() bool { return w.prefix != "" || w.HasVerdict }

func (w *Wording) Matches(f *Finding) bool {
	return (w.Links || f.SameAs == "") && (!w.hasSubject || f.Subject == w.subject || f.SameAs != "" && f.SameAs == w.subject || claim.NormalSubject(f.Subject) == w.subject) &&
		(!w.HasVerdict || f.Verdict == w.Verdict || claim.NormalVerdict(f.Verdict) == w.Verdict) &&
		(strings.HasPrefix(f.Subject, w.typed) || w.starts(claim.NormalSubject(f.Subject)))
}

// Spelling is a finding's subject and verdict, as they were signed and in today's spelling.
type Spelling struct {
	signedSubject, subject, signedVerdict, verdict string
	link                                           bool
}

func SpellingOf(f *Finding) *Spelling {
	return &Spelling{f.Subject, claim.NormalSubject(f.Subject), f.Verdict, claim.NormalVerdict(f.Verdict), f.SameAs != ""}
}

// Admits is matches for a watch, which has no filter on the whole subject. It respells nothing.
func (w *Wording) Admits(s *Spelling) bool {
	return (w.Links || !s.link) &&
		(!w.HasVerdict || s.signedVerdict == w.Verdict || s.verdict == w.Verdict) && (strings.HasPrefix(s.signedSubject, w.typed) || w.starts(s.subject))
}

// starts reports whether a subject in today's spelling has the prefix, which may end within an id that is signed in upper case.
func (w *Wording) starts(subject string) bool {
	return strings.HasPrefix(subject, w.spelt) || strings.HasPrefix(subject, w.prefix)
}

// WithPrefix returns the findings that could have a wording's prefix, and whether that is all: it must have one, and they must be fewer than most.
func (v *View) WithPrefix(w *Wording, most int) (findings []uint64, all bool, err error) {
	if w.prefix == "" {
		return nil, false, nil
	}
	err = w.eachWithPrefix(v, "", func(e tally.SubjectEntry) bool {
		findings = append(findings, e.Finding())
		return len(findings) < most
	})
	return findings, len(findings) < most, err
}

// eachWithPrefix calls fn, by filed subject and from one on, for the findings that could have the prefix. One that
// ends partway through "cve-" or "cwe-" may be the start of either, which is filed in upper case.
func (w *Wording) eachWithPrefix(v *View, first string, fn func(tally.SubjectEntry) bool) (err error) {
	prefixes := []string{w.prefix}
	for _, id := range []string{"CVE-", "CWE-"} {
		for n := 1; n < len(id) && n <= len(w.prefix); n++ {
			stem, end := w.prefix[:len(w.prefix)-n], w.prefix[len(w.prefix)-n:]
			if end != id[:n] && strings.EqualFold(end, id[:n]) {
				prefixes = append(prefixes, stem+id)
			}
		}
	}
	slices.Sort(prefixes)
	for i, more := 0, true; i < len(prefixes) && more && err == nil; i++ {
		err = v.Index.EachWithPrefix(prefixes[i], first, func(e tally.SubjectEntry) bool { more = fn(e); return more })
	}
	return err
}
