package sarif

import (
	"reflect"
	"strings"
	"testing"
)

const testTool = `"tool": {
	"driver": {"name": "Lint", "globalMessageStrings": {"shared": {"text": "Shared {0}."}, "leak": {"text": "Wrong."}},
		"rules": [{"id": "L0"}, {"id": "L1", "guid": "AA", "messageStrings": {"leak": {"text": "{1} leaks {{{0}}}."}}}]},
	"extensions": [{"name": "Pack", "guid": "BB", "globalMessageStrings": {"shared": {"text": "Pack's."}},
		"rules": [{"id": "P0", "messageStrings": {"leak": {"text": "From the pack."}}}]}]},
	"originalUriBaseIds": {"REPO": {}, "SRC": {"uri": "src/", "uriBaseId": "REPO"}, "HOME": {"uri": "file:///home/ann/"},
		"ZLIB": {"uri": "zlib/", "uriBaseId": "HOME"}, "PNG": {"uri": "png/", "uriBaseId": "HOME"}, "LOOP": {"uri": "x/", "uriBaseId": "LOOP"}},
	"versionControlProvenance": [{"repositoryUri": "https://ann:secret@git.example/png.git", "mappedTo": {"uriBaseId": "PNG"}}],
	"logicalLocations": [{"name": "f", "fullyQualifiedName": "pkg.f"}],
	"artifacts": [{"location": {"uri": "a.c", "uriBaseId": "SRC"}, "hashes": {"sha-256": "AB12"}},
		{"location": {"uri": "app.zip"}}, {"location": {"uri": "/lib/b.so"}, "parentIndex": 1}, {"location": {"uri": "self"}, "parentIndex": 3}]`

func resolveOne(t *testing.T, result string, rebases ...Rebase) Result {
	t.Helper()
	report, err := Parse([]byte(`{"version": "2.1.0", "runs": [{"results": [{` + result + `}], ` + testTool + `}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for resolved := range report.Results(rebases) {
		return resolved
	}
	t.Fatal("no result")
	return Result{}
}

func at(physical string) string {
	return `"message": {"text": "m"}, "locations": [{"physicalLocation": {` + physical + `}}]`
}

func TestRulesAndMessages(t *testing.T) {
	const leak = `, "message": {"id": "leak", "arguments": ["{1}", "p"]}`
	for result, want := range map[string][2]string{
		`"ruleId": "L1"` + leak:                                          {"Lint L1", "p leaks {{1}}."},
		`"ruleIndex": 1` + leak:                                          {"Lint L1", "p leaks {{1}}."},
		`"rule": {"index": 1}` + leak:                                    {"Lint L1", "p leaks {{1}}."},
		`"rule": {"guid": "aa"}` + leak:                                  {"Lint L1", "p leaks {{1}}."},
		`"ruleId": "L1", "ruleIndex": -1` + leak:                         {"Lint L1", "p leaks {{1}}."},
		`"ruleId": "L1", "ruleIndex": 0` + leak:                          {"Lint L1", "p leaks {{1}}."},
		`"rule": {"id": "L1/md5"}` + leak:                                {"Lint L1/md5", "p leaks {{1}}."},
		`"rule": {"index": 0, "toolComponent": {"index": 0}}` + leak:     {"Lint P0", "From the pack."},
		`"rule": {"index": 0, "toolComponent": {"guid": "bb"}}` + leak:   {"Lint P0", "From the pack."},
		`"ruleId": "P0", "message": {"id": "shared"}`:                    {"Lint P0", "Pack's."},
		`"ruleId": "X", "message": {"id": "shared", "arguments": ["y"]}`: {"Lint X", "Shared y."},
		`"ruleId": "L1", "message": {"id": "leak", "text": "Inline."}`:   {"Lint L1", "Inline."},
		`"message": {"text": "a{2} { {{b}}\r\nc"}`:                       {"Lint", "a{2} { {b}\nc"},
	} {
		if got := resolveOne(t, result); got.Err != nil || [2]string{got.Subject, got.Body} != want {
			t.Errorf("%s:\ngot %+v, want %q", result, got, want)
		}
	}
}

func TestLocations(t *testing.T) {
	for result, want := range map[string]string{
		at(`"artifactLocation": {"uri": ".//a.c", "uriBaseId": "SRC"}, "region": {"startLine": 3}`):     "src/a.c:3",
		at(`"artifactLocation": {"uri": "./x/../a.c", "uriBaseId": "SRC"}, "region": {"startLine": 3}`): "src/x/../a.c:3",
		at(`"artifactLocation": {"index": 0}, "region": {"startLine": 3, "startColumn": 1}`):            "src/a.c:3",
		at(`"artifactLocation": {"index": 0}, "region": {"startLine": 3, "startColumn": 7}`):            "src/a.c:3:7",
		at(`"artifactLocation": {"index": 2}, "region": {"byteOffset": 0}`):                             "app.zip!/lib/b.so@byte0",
		at(`"artifactLocation": {"uri": "a b.c", "uriBaseId": "%SRCROOT%"}`):                            "a%20b.c",
		at(`"artifactLocation": {"uri": "%61%20b.c"}`):                                                  "a%20b.c",
		at(`"artifactLocation": {"uri": ".", "uriBaseId": "REPO"}`):                                     ".",
		at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "ZLIB"}`):                                   "file:///home/ann/zlib/a.c",
		at(`"artifactLocation": {"uri": "file:/b.c", "uriBaseId": "ZLIB"}`):                             "file:///b.c",
		at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "PNG"}`):                                    "https://git.example/png/a.c",
		at(`"artifactLocation": {"uri": "png2/a.c", "uriBaseId": "HOME"}`):                              "file:///home/ann/png2/a.c",
		at(`"address": {"absoluteAddress": 4096}`):                                                      "@0x1000",
		`"message": {"text": "m"}, "locations": [{"logicalLocations": [{"index": 0}]}]`:                 "pkg.f",
	} {
		if got := resolveOne(t, result); got.Err != nil || got.Subject != "Lint "+want {
			t.Errorf("%s:\ngot %+v, want %q", result, got, want)
		}
	}
	got := resolveOne(t, at(`"artifactLocation": {"index": 0}, "region": {"startLine": 3}`)).Places
	if want := []Place{{"src/a.c:3", "ab12"}}; !reflect.DeepEqual(got, want) {
		t.Errorf("places = %v, want %v", got, want)
	}
}

func TestRebase(t *testing.T) {
	rebases := []Rebase{{"/home", "wrong"}, {"/home/ann/zlib", "zlib"}, {"", "project/"}, {"file:///home/ann/png/", ""}}
	for base, want := range map[string]string{"ZLIB": "zlib/a.c", "SRC": "project/src/a.c", "PNG": "a.c"} {
		got := resolveOne(t, at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "`+base+`"}`), rebases...)
		if got.Subject != "Lint "+want {
			t.Errorf("%s: got %q, want %q", base, got.Subject, want)
		}
	}
}

func TestSkips(t *testing.T) {
	for result, want := range map[string]Skip{
		`"baselineState": "absent"`:              Absent,
		`"baselineState": "unchanged"`:           "",
		`"kind": "pass"`:                         Passing,
		`"kind": "notApplicable"`:                NotApplicable,
		`"kind": "review"`:                       "",
		`"suppressions": []`:                     "",
		`"suppressions": [{"kind": "inSource"}]`: Suppressed,
		`"suppressions": [{"status": "rejected"}, {"status": "accepted"}]`:    Suppressed,
		`"suppressions": [{"status": "rejected"}, {"status": "underReview"}]`: "",
	} {
		if got := resolveOne(t, result+`, "message": {"text": "m"}`); got.Err != nil || got.Skip != want {
			t.Errorf("%s: got %+v, want %q", result, got, want)
		}
	}
}

func TestBadResultsAreNamed(t *testing.T) {
	for result, want := range map[string]string{
		`"message": {}`: "neither text nor id",
		`"ruleId": "L0", "message": {"id": "gone"}`: `message id "gone"`,
		`"ruleId": "L1", "message": {"id": "leak"}`: "uses {1} but has 0 arguments",
		`"ruleIndex": 9`: "rule index 9",
		`"rule": {"toolComponent": {"index": 1}}`: "component index 1",
		`"kind": "Pass"`:                                            `unknown kind "Pass"`,
		at(`"artifactLocation": {"index": 9}`):                      "artifact index 9",
		at(`"artifactLocation": {"index": 3}`):                      "loop",
		at(`"artifactLocation": {"uri": "a", "uriBaseId": "LOOP"}`): "loop",
	} {
		got := resolveOne(t, result)
		if got.Err == nil || !strings.Contains(got.Err.Error(), want) || got.Where != "runs[0].results[0]" {
			t.Errorf("%s: got %+v, want an error with %q", result, got, want)
		}
	}
}

func TestBadReportsAreRefused(t *testing.T) {
	for report, want := range map[string]string{
		`{"version": "1.0.0", "runs": [{"results": [{"message": "old"}]}]}`: `version "1.0.0"`,
		"{\"version\": \"2.1.0\",\n\"runs\": [\n{,":                         "line 3: not valid JSON",
		"{\"version\": \"2.1.0\",\n\"runs\": 3}":                            `line 2: SARIF does not allow a JSON number as "runs"`,
		`{"runs": []}`:                                                      `no "version"`,
		`{"version": "2.1.0", "runs": null}`:                                `no "runs"`,
		`{"version": "2.1.0", "runs": [{}]}`:                                "tool.driver.name",
		`{"version": "2.1.0", "runs": [{` + testTool + `, "externalPropertyFileReferences": {"results": [{}]}}]}`: "external property files",
	} {
		if _, err := Parse([]byte(report)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", report, err, want)
		}
	}
}

func FuzzReport(f *testing.F) {
	f.Add(`{"version": "2.1.0", "runs": [{"results": [{"ruleIndex": 1, ` + at(`"artifactLocation": {"index": 2}`) + `}], ` + testTool + `}]}`)
	f.Fuzz(func(t *testing.T, data string) {
		report, err := Parse([]byte(data))
		if err != nil {
			return
		}
		seen := 0
		for result := range report.Results([]Rebase{{"", "p"}}) {
			seen++
			if result.Err == nil && result.Skip == "" && result.Subject == "" {
				t.Errorf("%s has no subject", result.Where)
			}
		}
		if seen != report.Len() {
			t.Errorf("%d of %d results", seen, report.Len())
		}
	})
}
