package sarif

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// together returns the results of a report with one run for each scan.
func together(t *testing.T, scans ...scan) []Result {
	t.Helper()
	var runs []string
	for _, s := range scans {
		runs = append(runs, s.text())
	}
	results, err := read(t, strings.Join(runs, "}, {"), project)
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestAFindingHasOneRunInAReport(t *testing.T) {
	shared := hit("R", "a.c", line7)
	debug, release := of(shared, hit("R", "debug.c", line7)), of(shared).with(`"automationDetails": {"guid": "AB"}`)
	got, reversed := together(t, debug, release), together(t, release, debug)
	if got[0].Run != got[2].Run || got[0].Run != reversed[0].Run || got[1].Run != debug.runName(t) {
		t.Errorf("got %+v\nand in the other order %+v", got, reversed)
	}
}

func TestTwinsStayApartAcrossRunsAndScans(t *testing.T) {
	twin := func(line, function string) string {
		return strings.Replace(twinKinds["an equal fingerprint"](line, 0), "}}}]", `}}, "logicalLocations": [{"name": "`+function+`"}]}]`, 1)
	}
	load := of(twin(line7, "load")).subjects(t)[0]
	for name, results := range map[string][]Result{
		"one in no function": together(t, of(twin(line7, "load"), twin(line9, ""))),
		"in two runs":        together(t, of(twin(line7, "load")), of(twin(line9, "save"))),
		"in two scans":       slices.Concat(together(t, of(twin(line7, "load"))), together(t, of(twin(line9, "save")))),
	} {
		if results[0].Subject != load || results[1].Subject == load {
			t.Errorf("%s: got %q, and %q alone", name, subjects(results), load)
		}
	}
	if got := together(t, of(twin(line7, "")), of(twin(line9, ""))); got[0].Subject == got[1].Subject {
		t.Errorf("in two runs and no function: got %q", subjects(got))
	}
	if got := together(t, of(hit("CVE-2031-0007", "lock", line7)), of(hit("CVE-2031-0007", "lock", line9)).by("Other")); got[0].Subject != got[1].Subject {
		t.Errorf("two scanners in one report do not meet: %q", subjects(got))
	}
}

func TestListingASubmoduleRenamesNothing(t *testing.T) {
	const zlib = `{"repositoryUri": "https://git.example/zlib", "mappedTo": {"uri": "ext/zlib/", "uriBaseId": "SRCROOT"}}`
	for _, main := range []string{`, "mappedTo": {"uriBaseId": "SRCROOT"}`, ""} {
		for _, bases := range []string{", " + base("SRCROOT", "file:///w/"), ""} {
			for _, name := range []string{"p", "png", "git.example/png"} {
				s := of(hit("R", "src/a.c^SRCROOT", ""), hit("R", "ext/zlib/z.c^SRCROOT", "")).
					with(`"versionControlProvenance": [` + zlib + `, {"repositoryUri": "https://git.example/png"` + main + `}]` + bases)
				s.options.Project = name
				if got := s.subjects(t); !slices.Equal(got, []string{name + " probe R src/a.c", name + " probe R ext/zlib/z.c"}) {
					t.Errorf("%s: got %q", s.run, got)
				}
			}
		}
	}
}

func TestAToolsNameHasNoVersion(t *testing.T) {
	for want, names := range map[string][]string{
		"cppcheck":  {"Cppcheck 2.13.0", "cppcheck-2.14", "Cppcheck v2.14.1 dev", "Cppcheck (2.14)", "Cppcheck version 2.14", "cppcheck@2.1.0", "Cppcheck 2", "cppcheck/v2.1"},
		"gcc":       {"GNU C17 14.2.0", "GNU C++20"},
		"semgrep":   {"Semgrep OSS 1.50.0"},
		"flake8":    {"Flake8", "flake8 7.0"},
		"check-509": {"check-509"},
	} {
		for _, name := range names {
			if got := toolName(name); got != want {
				t.Errorf("%q: got %q, want %q", name, got, want)
			}
		}
	}
}

func TestAnOddValueSpoilsOnlyItsResult(t *testing.T) {
	good := hit("R", "a.c", line7)
	for odd, want := range map[string]string{
		hit("R", "a.c", `"startLine": 9.0, "startColumn": "2"`):        "p t R a.c:9:2",
		`"ruleId": "R", "message": {"text": "{0}", "arguments": [4]}`:  "p t R",
		hit("R", "a.c", line9+`, "startColumn": 18446744073709551615`): "/region/startColumn",
		`"ruleId": "R", "message": "plain"`:                            `"/message" in the result`,
		`"ruleId": "Odd"`:                                              `"/name" in its rule`,
		at(`"artifactLocation": {"index": 0}`):                         `"/length" in its artifact`,
	} {
		results, err := read(t, `"results": [{`+good+`}, {`+odd+`}, null], "artifacts": [{"length": "long"}],
			"tool": {"driver": {"name": "T", "rules": [{"name": 7, "id": "Odd"}]}}`, project)
		if err != nil {
			t.Fatal(err)
		}
		got := results[1].Subject
		if results[1].Err != nil {
			got = results[1].Err.Error()
		}
		if results[0].Err != nil || results[0].Subject != "p t R a.c:7" || !strings.Contains(got, want) || results[2].Err == nil {
			t.Errorf("%s: got %+v, want %q", odd, results, want)
		}
	}
}

func TestAListThatIsGivenTwiceIsRefused(t *testing.T) {
	run := of(bare).text()
	for _, runs := range []string{`"runs": [{` + run + `, "results": [{}]}]`, `"runs": [{` + run + `, "Results": null}]`, `"runs": [{` + run + `}], "runs": []`} {
		if _, err := Parse([]byte(`{"version": "2.1.0", ` + runs + `}`)); err == nil || !strings.Contains(err.Error(), "twice") {
			t.Errorf("%s: %v", runs, err)
		}
	}
}

func TestEveryWayInWhichARuleSpeaksOfSecrets(t *testing.T) {
	for _, rule := range []string{
		`"fullDescription": {"text": "Finds passwords."}`, `"help": {"text": "Remove the hard-coded API key."}`, `"name": "HardcodedPassword"`,
		`"relationships": [{"target": {"id": "798"}}]`, `"properties": {"cwe": ["CWE-259"]}`,
	} {
		const found = `"ruleId": "R", "message": {"text": "Found Zq81xK"}`
		results, err := read(t, `"tool": {"driver": {"name": "T", "rules": [{"id": "R"}, {"id": "R", `+rule+`}]}},
			"results": [{"ruleIndex": 0, `+found+`}, {"ruleIndex": 1, `+found+`}]`, project)
		if err != nil || results[0].Body != "Found Zq81xK" || results[1].Body != "Found ***" {
			t.Errorf("%s: got %+v, %v", rule, results, err)
		}
	}
}

func TestAValueInAnyQuotesOrSnippetIsMasked(t *testing.T) {
	for _, c := range []struct{ value, region, snippet string }{
		{value: "u'quince'"}, {value: "N'quince'"}, {value: "rb'quince'"}, {value: "text'quince'"},
		{snippet: "const password = `quince`;"}, {snippet: "ENV DB_PASSWORD quince"}, {snippet: "login ann quince", region: "contextRegion"},
	} {
		message := "Hard-coded credential " + cmp.Or(c.value, "quince") + " in a call"
		got := resolveOne(t, strings.Replace(at(`"`+cmp.Or(c.region, "region")+`": {"snippet": {"text": "`+c.snippet+`"}}`), `"m"`, `"`+message+`"`, 1))
		if !strings.HasPrefix(got.Body, "Hard-coded credential ") || strings.Contains(got.Body, "quince") {
			t.Errorf("%+v: got %q", c, got.Body)
		}
	}
}

func TestTakingSuppressedResultsRenamesNoRun(t *testing.T) {
	const run = `{"tool": {"driver": {"name": "T"}}, "automationDetails": {"guid": %q}, "results": [{"ruleId": "R", "message": {"text": "m"}%s}]}`
	report, err := Parse(fmt.Appendf(nil, `{"version": "2.1.0", "runs": [`+run+","+run+"]}", "a", `, "suppressions": [{"kind": "inSource"}]`, "b", ""))
	if err != nil {
		t.Fatal(err)
	}
	for _, suppressed := range []bool{false, true} {
		results, _, err := report.Results(Options{Project: "p", Suppressed: suppressed})
		if err != nil || results[1].Run != "b" || suppressed && results[0].Run != "b" {
			t.Errorf("suppressed is %t: got %+v, %v", suppressed, results, err)
		}
	}
}
