package claim

import (
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var spellings = map[string]string{
	"cve-2031-0042":                                     "CVE-2031-0042",
	"Cve\u20112031\u20130042":                           "CVE-2031-0042",
	"\ufeff CVE-\u200b2031-00\u00ad42\u2060":            "CVE-2031-0042",
	"png/cwe-79,cwe-80 fix_cve-2031-1.c":                "png/CWE-79,CWE-80 fix_CVE-2031-1.c",
	"no\u00a0break\u3000here\U000e0041":                 "no break here",
	"“cve-1” •cwe-2 →cve-3（cve-4）ⓐcve-5 漏洞cve-6 écve-7": "“CVE-1” •CWE-2 →CVE-3（CVE-4）ⓐCVE-5 漏洞CVE-6 écve-7",
	"cafe\u200d\u0301":                                  "café",
	"archive-2031 xcve-1 cve-list Parser":               "archive-2031 xcve-1 cve-list Parser",
}

func TestSubjectsThatLookAlikeAreSpeltAlike(t *testing.T) {
	for given, want := range spellings {
		if got := NormalSubject(given); got != want {
			t.Errorf("%+q is spelt %+q, want %+q", given, got, want)
		}
	}
	if got := NormalVerdict("False\u2011Positive\u200b\u00a0CWE-79"); got != "false-positive cwe-79" {
		t.Errorf("the verdict is spelt %+q", got)
	}
}

func TestAFindingCanBeJoinedInItsOldSpelling(t *testing.T) {
	old := Claim{Kind: Observe, Subject: "cve\u20112031-0042", Verdict: "real\u200b"}
	block, _, err := SealAsSpelt(old, testKey)
	if err != nil {
		t.Fatal(err)
	}
	if got, _, err := Decode(block.Payload); err != nil || got.Finding() != old.Finding() {
		t.Fatalf("it joins %q, %q: %v", got.Subject, got.Verdict, err)
	}
}

func FuzzSpellingTwiceChangesNothing(f *testing.F) {
	for given := range spellings {
		f.Add(given)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if once := NormalSubject(text); utf8.ValidString(text) && NormalSubject(once) != once {
			t.Fatalf("%+q is spelt %+q and then %+q", text, once, NormalSubject(once))
		}
	})
}

func FuzzNoShortcutChangesASpelling(f *testing.F) {
	for given := range spellings {
		f.Add(given)
	}
	f.Add(" c-e-cwe-1 eight ch\u200b ")
	f.Fuzz(func(t *testing.T, text string) {
		want := norm.NFC.String(strings.TrimSpace(strings.Map(plainRune, text)))
		if got := NormalSubject(text); got != upperCaseIDs(want) {
			t.Fatalf("%+q is spelt %+q", text, got)
		}
	})
}
