package sarif

import (
	"cmp"
	"reflect"
	"strings"
	"testing"
)

const testTool = `"tool": {
	"driver": {"name": "Lint", "globalMessageStrings": {"shared": {"text": "Shared {0}."}, "leak": {"text": "Wrong."}},
		"rules": [{"id": "L0", "shortDescription": {"text": "Described."}}, {"id": "L1", "guid": "AA", "messageStrings": {"leak": {"text": "{1} leaks {{{0}}}."}}}]},
	"extensions": [{"name": "Pack", "guid": "BB", "globalMessageStrings": {"shared": {"text": "Pack's."}},
		"rules": [{"id": "P0", "messageStrings": {"leak": {"text": "From the pack."}}}]}]},
	"originalUriBaseIds": {"REPO": {}, "SRC": {"uri": "src/", "uriBaseId": "REPO"}, "HOME": {"uri": "file:///home/ann/"},
		"ZLIB": {"uri": "zlib/", "uriBaseId": "HOME"}, "PNG": {"uri": "png/", "uriBaseId": "HOME"}, "LOOP": {"uri": "x/", "uriBaseId": "LOOP"}},
	"versionControlProvenance": [{"repositoryUri": "https://ann:secret@git.example/png.git", "mappedTo": {"uriBaseId": "PNG"}}],
	"logicalLocations": [{"name": "f", "fullyQualifiedName": "pkg.f"}],
	"artifacts": [{"location": {"uri": "a.c", "uriBaseId": "SRC"}, "hashes": {"sha-256": "AB12"}},
		{"location": {"uri": "app.zip"}}, {"location": {"uri": "/lib/b.so"}, "parentIndex": 1}, {"location": {"uri": "self"}, "parentIndex": 3}]`

// read returns the results of a report with one run, which has the given members.
func read(t *testing.T, run string, options Options) ([]Result, error) {
	t.Helper()
	report, err := Parse([]byte(`{"version": "2.1.0", "runs": [{` + run + `}]}`))
	if err != nil {
		t.Fatalf("%s: %v", run, err)
	}
	options.Body = cmp.Or(options.Body, Message)
	results, _, err := report.Results(options)
	return results, err
}

func resolveOne(t *testing.T, result string) Result {
	t.Helper()
	results, err := read(t, `"results": [{`+result+`}], `+testTool, Options{Project: "p"})
	if err != nil {
		t.Fatalf("%s: %v", result, err)
	}
	return results[0]
}

func at(physical string) string {
	return `"message": {"text": "m"}, "locations": [{"physicalLocation": {` + physical + `}}]`
}

func TestRulesAndMessages(t *testing.T) {
	const leak = `, "message": {"id": "leak", "arguments": ["{1}", "p"]}`
	for result, want := range map[string][2]string{
		`"ruleId": "L1"` + leak:                                          {"p lint L1", "p leaks {{1}}."},
		`"ruleIndex": 1` + leak:                                          {"p lint L1", "p leaks {{1}}."},
		`"rule": {"index": 1}` + leak:                                    {"p lint L1", "p leaks {{1}}."},
		`"rule": {"guid": "aa"}` + leak:                                  {"p lint L1", "p leaks {{1}}."},
		`"ruleId": "L1", "ruleIndex": -1` + leak:                         {"p lint L1", "p leaks {{1}}."},
		`"ruleId": "L1", "ruleIndex": 0` + leak:                          {"p lint L1", "p leaks {{1}}."},
		`"rule": {"id": "L1/md5"}` + leak:                                {"p lint L1/md5", "p leaks {{1}}."},
		`"rule": {"index": 0, "toolComponent": {"index": 0}}` + leak:     {"p lint P0", "From the pack."},
		`"rule": {"index": 0, "toolComponent": {"guid": "bb"}}` + leak:   {"p lint P0", "From the pack."},
		`"ruleId": "P0", "message": {"id": "shared"}`:                    {"p lint P0", "Pack's."},
		`"ruleId": "X", "message": {"id": "shared", "arguments": ["y"]}`: {"p lint X", "Shared y."},
		`"ruleId": "L1", "message": {"id": "leak", "text": "Inline."}`:   {"p lint L1", "Inline."},
		`"ruleId": "L0", "message": {"text": ""}`:                        {"p lint L0", "Described."},
		`"ruleId": "X", "message": {}`:                                   {"p lint X", ""},
		`"ruleId": "L0", "message": {"markdown": "*Bad*"}`:               {"p lint L0", "*Bad*"},
		`"message": {"text": "a{2} { {{b}}\r\nc"}`:                       {"p lint", "a{2} { {b}\nc"},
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
		at(`"artifactLocation": {"uri": "a b.c", "uriBaseId": "%repo%"}`):                               "a%20b.c",
		at(`"artifactLocation": {"uri": "%61%20b.c"}`):                                                  "a%20b.c",
		at(`"artifactLocation": {"uri": ".", "uriBaseId": "REPO"}`):                                     ".",
		at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "ZLIB"}`):                                   "%HOME%/zlib/a.c",
		at(`"artifactLocation": {"uri": "file:/home/ann/b.c", "uriBaseId": "ZLIB"}`):                    "%HOME%/b.c",
		at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "PNG"}`):                                    "a.c",
		at(`"artifactLocation": {"uri": "png2/a.c", "uriBaseId": "HOME"}`):                              "%HOME%/png2/a.c",
		at(`"address": {"absoluteAddress": 4096}`):                                                      "@0x1000",
		`"message": {"text": "m"}, "locations": [{"logicalLocations": [{"index": 0}]}]`:                 "pkg.f",
	} {
		if got := resolveOne(t, result); got.Err != nil || got.Subject != "p lint "+want {
			t.Errorf("%s:\ngot %+v, want %q", result, got, want)
		}
	}
	got := resolveOne(t, at(`"artifactLocation": {"index": 0}, "region": {"startLine": 3}`)).Places
	if want := []Place{{"src/a.c:3", "ab12"}}; !reflect.DeepEqual(got, want) {
		t.Errorf("places = %v, want %v", got, want)
	}
}

func TestRebase(t *testing.T) {
	rebases := []Rebase{{From: "/home", To: "wrong"}, {From: "/home/ann/zlib", To: "zlib"}, {From: "", To: "project/"}, {From: "file:///home/ann/png/", To: ""}}
	in := func(base string) string {
		return `{` + at(`"artifactLocation": {"uri": "a.c", "uriBaseId": "`+base+`"}`) + `}`
	}
	run := `"results": [` + in("ZLIB") + `,` + in("SRC") + `,` + in("PNG") + `], ` + testTool
	results, err := read(t, run, Options{Project: "p", Rebases: rebases})
	if want := []string{"p lint zlib/a.c", "p lint project/src/a.c", "p lint a.c"}; err != nil || !reflect.DeepEqual(subjects(results), want) {
		t.Errorf("got %q, %v; want %q", subjects(results), err, want)
	}
	typo := Options{Project: "p", Rebases: append(rebases, Rebase{From: "/home/anne", To: "x"})}
	if _, err := read(t, run, typo); err == nil || !strings.Contains(err.Error(), "--rebase /home/anne=x matches no") {
		t.Errorf("a rule that matches nothing: %v", err)
	}
	if _, err := read(t, `"results": [], `+testTool, typo); err != nil {
		t.Errorf("a clean report: %v", err)
	}
}

func subjects(results []Result) (all []string) {
	for _, result := range results {
		all = append(all, result.Subject)
	}
	return all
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
		"{\"version\": \"2.1.0\",\n\"runs\": 3}":                            `line 2: SARIF does not allow this value at "/runs"`,
		`{"runs": [{"results": [{"message": "old"}]}], "version": "1.0.0"}`: `version "1.0.0"`,
		`{"runs": []}`:                       `no "version"`,
		`{"version": "2.1.0", "runs": null}`: `no "runs"`,
		`{"version": "2.1.0", "runs": [{}]}`: "tool.driver.name",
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
		results, _, _ := report.Results(Options{Project: "p", Roots: []string{"/home"}})
		for _, result := range results {
			if result.Err == nil && result.Skip == "" && (!strings.HasPrefix(result.Subject, "p ") || result.Run == "") {
				t.Errorf("%+v lacks its project or run", result)
			}
		}
	})
}
