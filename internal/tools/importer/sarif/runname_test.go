package sarif

import (
	"slices"
	"strings"
	"testing"
)

func (s scan) runName(t *testing.T) string {
	t.Helper()
	results, err := read(t, s.text(), s.options)
	if err != nil {
		t.Fatal(err)
	}
	return results[0].Run
}

func TestWhatACIAddsDoesNotRenameARun(t *testing.T) {
	first, second := hit("R", "a.c", line7), hit("S", "b.c", line9)
	scanned := of(first, second)
	for name, s := range map[string]scan{
		"a category":    scanned.with(`"automationDetails": {"id": "nightly/7"}`),
		"provenance":    scanned.with(repository("https://git.example/png")),
		"properties":    scanned.with(`"properties": {"job": 81}, "conversion": {"tool": {"driver": {"name": "Merge"}}}`),
		"an invocation": scanned.with(`"invocations": [{"executionSuccessful": true}]`),
		"fingerprints":  of(hit("R", "a.c", line7+`, "snippet": {"text": "x"}`, `"partialFingerprints": {"primaryLocationLineHash": "f00d:1"}, "guid": "ab"`), second),
		"a baseline":    of(first+`, "baselineState": "new"`, second, hit("T", "c.c", line7, `"baselineState": "absent"`)),
		"a suppression": of(first, second+`, "suppressions": [{"kind": "external"}]`),
		"another order": of(second, first),
		"--root":        scanned.root("/srv/png"),
	} {
		if s.runName(t) != scanned.runName(t) {
			t.Errorf("with %s, a copy has another run", name)
		}
	}
	seen := map[string]bool{}
	for _, s := range []scan{
		scanned, scanned.by("Other"), of(first), of(first, hit("T", "b.c", line9)), of(first, hit("S", "c.c", line9)), of(first, hit("S", "b.c", line7)),
		of(first, strings.Replace(second, `"m"`, `"n"`, 1)), scanned.with(`"invocations": [{"startTimeUtc": "2031-03-04T10:00:00Z"}]`),
		of(hit("R", "a.c^/home/ann/png", line7)), of(hit("R", "a.c^/srv/png", line7)),
	} {
		if seen[s.runName(t)] {
			t.Errorf("%s has the run of another scan", s.text())
		}
		seen[s.runName(t)] = true
	}
}

func TestSemgrepRulesOfOneNameStayApart(t *testing.T) {
	for _, folder := range []string{"home.ann.", "tmp.job7.", ""} {
		got := of(hit(folder+"flask.no-shell", "a.py", line7), hit(folder+"django.no-shell", "a.py", line7)).by("semgrep").subjects(t)
		if want := []string{"p semgrep no-shell a.py:7 flask", "p semgrep no-shell a.py:7 django"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
