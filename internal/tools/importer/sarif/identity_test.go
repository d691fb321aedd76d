package sarif

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A scan is a report with one result or more, and the flags with which it is imported.
type scan struct {
	tool    string // "Probe" if empty
	run     string // other members of the run
	results []string
	options Options
}

func (s scan) text() string {
	text := `"tool": {"driver": {"name": "` + cmp.Or(s.tool, "Probe") + `"}}, "results": [{` + strings.Join(s.results, "}, {") + `}]`
	if s.run != "" {
		text += ", " + s.run
	}
	return text
}

func (s scan) subjects(t *testing.T) []string {
	t.Helper()
	results, err := read(t, s.text(), s.options)
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	if err != nil {
		t.Errorf("%s: %v", s.text(), err)
	}
	return subjects(results)
}

var project = Options{Project: "p"}

func of(results ...string) scan { return scan{results: results, options: project} }

func (s scan) by(tool string) scan  { s.tool = tool; return s }
func (s scan) with(run string) scan { s.run = run; return s }
func (s scan) noProject() scan      { s.options.Project = ""; return s }
func (s scan) root(dir string) scan { s.options.Roots = []string{dir}; return s }

// hit is a result of a rule at a URI. After "^" in uri comes its base.
func hit(rule, uri, region string, more ...string) string {
	uri, base, _ := strings.Cut(uri, "^")
	return strings.Join(append([]string{`"ruleId": "` + rule + `", "message": {"text": "m"}, "locations": [{"physicalLocation": {
		"artifactLocation": {"uri": "` + uri + `", "uriBaseId": "` + base + `"}, "region": {` + region + `}}}]`}, more...), ", ")
}

const (
	line7 = `"startLine": 7`
	line9 = `"startLine": 9`
	bare  = `"ruleId": "R", "message": {"text": "m"}`
)

func repository(address string) string {
	return `"versionControlProvenance": [{"repositoryUri": "` + address + `"}]`
}
func image(name string) string { return `"properties": {"imageName": "` + name + `"}` }
func base(id, uri string) string {
	return `"originalUriBaseIds": {"` + id + `": {"uri": "` + uri + `"}}`
}

func TestOneBugHasOneSubject(t *testing.T) {
	plain := of(hit("R", "src/a.c", line7))
	own := `"fingerprints": {"id/v1": "f00d"}`
	lineHash := `"partialFingerprints": {"primaryLocationLineHash": "f00d:1"}`
	for want, scans := range map[string][]scan{
		"p probe R src/a.c:7": {
			plain, plain.by("PROBE"), plain.root("/anywhere"), plain.with(repository("https://git.example/other")),
			of(strings.Replace(plain.results[0], `"m"`, `"reworded at 10:31 in /home/ann"`, 1)),
			of(hit("R", "src/a.c^%SRCROOT%", line7+`, "endLine": 7, "startColumn": 1, "endColumn": 1`)),
			of(hit("R", "src/a.c^CHECKOUT", line7)).with(base("CHECKOUT", "file:///home/ann/app/")),
			of(hit("R", "src/a.c^ODD", line7)).with(base("ODD", "file:///srv/job-3/")),
			of(hit("R", "file:///srv/job-3/src/a.c", line7)).with(base("SRCROOT", "file:///srv/job-3/")),
			of(hit("R", "/srv/job-3/src/a.c^SRCROOT", line7)).with(base("SRCROOT", "file:///srv/job-3/")),
			of(hit("R", "a.c^SRCROOT", line7)).with(`"originalUriBaseIds": {"SRCROOT": {"uri": "file:///w/src/"}, "REPOROOT": {"uri": "file:///w/"}}`),
			of(hit("R", "../src/a.c^PWD", line7)).with(base("PWD", "file:///w/build/")).root("/w"),
			of(hit("R", "/w/src/a.c^%SRCROOT%", line7)).root("/w/"),
			of(hit("R", "file://localhost/my%20w/src/a.c", line7)).root("/my w"),
			plain.root("./src"),
			{results: []string{hit("R", "app/src/a.c", line7)}, options: Options{Project: "p", Rebases: []Rebase{{From: "app", To: ""}}}},
			of(hit("R", `.\\src\\a.c`, line7)), of(hit("R", `src%5Ca.c`, line7)),
			of(hit("R", "file:///D:/b/app/src/a.c", line7)).root(`D:\b\app`),
			of(hit("R", "file:///d%3A/B/app/src/a.c", line7)).root(`D:/b/app`),
			of(hit("R", `d:\\b\\app\\src\\a.c`, line7)).root(`file:///D:/b/app/`),
			of(hit("R", "file://box/share/src/a.c", line7)).root(`\\BOX\share`),
			of(hit("R", "src/a.c", line7, `"fingerprints": {"matchBasedId/v1": "requires login", "at": "/w/src/a.c:7"}`)),
			of(hit("R", "src/a.c", line7, `"partialFingerprints": {"commitSha": "f00d", "author": "ann"}`)),
			{results: []string{hit("R", "file:///D:/b/src/a.c", line7)}, options: Options{Project: "p", Rebases: []Rebase{{From: `D:\b`, To: ""}}}},
		},
		"p gcc R src/a.c:7":                        {plain.by("GNU C17"), plain.by("GNU C2X"), plain.by("GNU C++20"), plain.by("gcc")},
		"p semgrep R src/a.c:7":                    {plain.by("Semgrep OSS"), plain.by("semgrep")},
		"p probe R src/a.c#" + shortHash("f00d"):   {of(hit("R", "src/a.c", line7, own)), of(hit("R", "src/a.c", line9, `"fingerprints": {"id/v2": "beef", "id/v1": "f00d"}`, lineHash))},
		"p probe R src/a.c#" + shortHash("f00d:1"): {of(hit("R", "src/a.c", line7, lineHash)), of(hit("R", "src/a.c", line9, lineHash))},
		"p grype VENDOR-7-zed go.mod:7":            {of(hit("VENDOR-7-zed", "go.mod", line7, lineHash)).by("Grype")},
		"p GHSA-aaaa-bbbb-cccc go.mod":             {of(hit("GHSA-aaaa-bbbb-cccc-zed", "go.mod", line7, lineHash)).by("Grype"), of(hit("ghsa-AAAA-bbbb-cccc", "go.mod", line9))},
		"p RUSTSEC-2031-0007 Cargo.lock":           {of(hit("RUSTSEC-2031-0007", "Cargo.lock", line7)), of(hit("RUSTSEC-2031-0007", "Cargo.lock", line9)).by("Other")},
		"p semgrep no-shell a.py:7":                {of(hit("home.ann.checks.no-shell", "a.py", line7)).by("Semgrep OSS"), of(hit("no-shell", "a.py", line7)).by("semgrep")},
		"p probe checks.no-shell a.py:7":           {of(hit("checks.no-shell", "a.py", line7))},
		"p probe R lib/b.c:7": {
			of(hit("R", "lib/b.c^/home/ann/png/", line7)), of(hit("R", "b.c^/srv/png/lib", line7)).root("/srv/png"), of(hit("R", "lib/b.c^file:///srv/png/", line7)),
			of(hit("R", `b.c^D:\\png\\lib`, line7)).root("d:/png"), of(hit("R", "lib/b.c^.", line7)), of(hit("R", "b.c^lib/", line7)),
		},
		"p CVE-2031-0007 go.mod":                  {of(hit("CVE-2031-0007", "go.mod", line7, own)), of(hit("cve-2031-0007", "go.mod", "")).by("Other"), of(hit("CVE-2031-0007-zed", "go.mod", line9)).by("grype")},
		"registry.example/app probe R etc/a.conf": {of(hit("R", "/etc/a.conf", "")).with(image("registry.example:5000/app:1")).noProject()},
		"git.example/o/app probe R src/a.c:7": {
			plain.with(repository("https://git.example/o/app")).noProject(),
			{results: plain.results, options: Options{Project: "git.example/o/app"}},
			{results: []string{hit("R", "/w/src/a.c", line7)}, options: Options{Project: "git.example/o/app", Rebases: []Rebase{{From: "/w", To: "https://git.example/o/app"}}}},
			of(hit("R", "file:///w/src/a.c", line7)).noProject().with(`"versionControlProvenance": [{"repositoryUri": "https://git.example/o/app", "mappedTo": {"uri": "file:///w/"}}]`),
		},
	} {
		for _, s := range scans {
			if got := s.subjects(t); !slices.Equal(got, []string{want}) {
				t.Errorf("%s %+v:\ngot %q, want %q", s.text(), s.options, got, want)
			}
		}
	}
}

func TestDifferentBugsHaveDifferentSubjects(t *testing.T) {
	one := of(hit("R", "a.c", line7)).noProject()
	logical := func(loc string) string { return bare + `, "locations": [{"logicalLocations": [{` + loc + `}]}]` }
	member := func(index string) string { return at(`"artifactLocation": {"index": ` + index + `}`) }
	after := func(line string) string {
		return strings.Replace(hit("R", "a.c", line7), "}}}]", `}}}, {"physicalLocation": {"artifactLocation": {"uri": "a.c"}, "region": {`+line+`}}}]`, 1)
	}
	const same = `"fingerprints": {"context/v1": "f00d"}`
	checkouts := of(hit("R", "a.c^ONE", ""), hit("R", "a.c^TWO", "")).with(`"versionControlProvenance": [
		{"repositoryUri": "https://git.example/one", "mappedTo": {"uriBaseId": "ONE"}}, {"repositoryUri": "https://git.example/two", "mappedTo": {"uriBaseId": "TWO"}}]`)
	for name, scans := range map[string][]scan{
		"repositories":                   {one.with(repository("https://git.example/one")), one.with(repository("https://git.example/two"))},
		"images":                         {one.with(image("registry.example/one:1")), one.with(image("registry.example/two:1"))},
		"tools":                          {of(bare), of(bare).by("Other")},
		"projects with no location":      {of(bare), {results: []string{bare}, options: Options{Project: "q"}}},
		"repositories in one run":        {checkouts.noProject()},
		"repositories under one project": {checkouts},
		"ends":                           {of(hit("R", "a.c", line7+`, "endLine": 8`)), of(hit("R", "a.c", line7+`, "endLine": 9`)), of(hit("R", "a.c", line7+`, "endColumn": 9`))},
		"lengths":                        {of(hit("R", "a", `"byteOffset": 4, "byteLength": 1`)), of(hit("R", "a", `"byteOffset": 4, "byteLength": 2`))},
		"targets":                        {of(bare + `, "analysisTarget": {"uri": "a.so"}`), of(bare + `, "analysisTarget": {"uri": "b.so"}`)},
		"targets at one location":        {of(hit("R", "a.c", line7, `"analysisTarget": {"uri": "a.so"}`), hit("R", "a.c", line7, `"analysisTarget": {"uri": "b.so"}`))},
		"requests": {
			of(bare + `, "webRequest": {"method": "GET", "target": "https://a.example/x"}`), of(bare + `, "webRequest": {"method": "PUT", "target": "https://a.example/x"}`),
			of(bare + `, "webRequest": {"index": 0}`).with(`"webRequests": [{"method": "GET", "target": "https://b.example/x"}]`),
		},
		"nested offsets": {of(member("1"), member("2")).with(`"artifacts": [{"location": {"uri": "rom"}}, {"parentIndex": 0, "offset": 0}, {"parentIndex": 0, "offset": 64}]`)},
		"parents": {of(logical(`"index": 2`), logical(`"name": "run", "parentIndex": 1`)).
			with(`"logicalLocations": [{"name": "Cat"}, {"name": "Dog"}, {"name": "run", "parentIndex": 0}]`)},
		"overloads":                    {of(logical(`"name": "f", "decoratedName": "_Z1fi"`)), of(logical(`"name": "f", "decoratedName": "_Z1fd"`))},
		"bases with no URI":            {of(hit("R", "a.c^ONE", "")), of(hit("R", "a.c^TWO", ""))},
		"two bases named as roots":     {of(hit("R", "a.c^SRCROOT", ""), hit("R", "a.c^REPOROOT", ""))},
		"absolute bases":               {of(hit("R", "a.c^ONE", ""), hit("R", "a.c^TWO", "")).with(`"originalUriBaseIds": {"ONE": {"uri": "file:///1/"}, "TWO": {"uri": "file:///2/"}}`)},
		"escapes":                      {of(hit("R", "a%2Fb", "")), of(hit("R", "a/b", "")), of(hit("R", "a%252Fb", ""))},
		"lines with one fingerprint":   {of(hit("R", "a.c", line7, same), hit("R", "a.c", line9, same))},
		"files with one fingerprint":   {of(hit("R", "a.c", line7, same)), of(hit("R", "b.c", line7, same))},
		"one CVE twice in a file":      {of(hit("CVE-2031-0007", "lock", line7), hit("CVE-2031-0007", "lock", line9))},
		"one CVE in two packages":      {of(hit("CVE-2031-0007-ssl", "lock", ""), hit("CVE-2031-0007-crypto", "lock", "")).by("grype")},
		"two uses after the same free": {of(after(`"startLine": 8`), after(line9))},
	} {
		var all []string
		for _, s := range scans {
			all = append(all, s.subjects(t)...)
		}
		if distinct := slices.Compact(slices.Sorted(slices.Values(all))); len(all) < 2 || len(distinct) != len(all) {
			t.Errorf("%s: got %q", name, all)
		}
	}
}

// Twins are results of one run, rule and file that the tool's fingerprint does not tell apart.
// Each kind is given a line and its order among the twins, from 0.
var twinKinds = map[string]func(line string, order int) string{
	"an equal fingerprint": func(line string, _ int) string {
		return hit("R", "a.c", line, `"fingerprints": {"context/v1": "f00d"}`)
	},
	"a numbered line hash": func(line string, order int) string {
		return hit("R", "a.c", line, fmt.Sprintf(`"partialFingerprints": {"primaryLocationLineHash": "f00d:%d"}`, order+1))
	},
	"a numbered match": func(line string, order int) string {
		return hit("R", "a.c", line, fmt.Sprintf(`"fingerprints": {"matchBasedId/v1": "f00d_%d"}`, order))
	},
	"one CVE": func(line string, _ int) string { return hit("CVE-2031-0007", "lock", line) },
}

func TestTwinsNeverTakeEachOthersFindings(t *testing.T) {
	// Each scan gives the line of bugs A, B and so on, and 0 for one that is not there.
	histories := map[string][2][]int{
		"one fixed and another added":         {{10, 20, 0}, {0, 20, 47}},
		"the same, just as a move would look": {{10, 20, 0}, {0, 20, 30}},
		"the same, added above":               {{10, 20, 0}, {10, 0, 5}},
		"the same, added on the fixed line":   {{10, 20, 0}, {0, 25, 10}},
		"one of three replaced":               {{10, 20, 30, 0}, {10, 0, 30, 40}},
		"the first fixed":                     {{10, 20}, {0, 10}},
		"one moved to the other's line":       {{10, 20}, {20, 30}},
		"two changed places":                  {{10, 20}, {31, 10}},
	}
	for kind, twin := range twinKinds {
		for history, scans := range histories {
			bugOf := map[string]int{}
			for _, lines := range scans {
				var results []string
				var bugs []int
				for _, line := range slices.Sorted(slices.Values(lines)) {
					if line > 0 {
						results = append(results, twin(fmt.Sprintf(`"startLine": %d`, line), len(results)))
						bugs = append(bugs, slices.Index(lines, line))
					}
				}
				for i, subject := range of(results...).subjects(t) {
					if earlier, seen := bugOf[subject]; seen && earlier != bugs[i] {
						t.Errorf("%s, %s: %q passed from bug %c to bug %c", kind, history, subject, 'A'+earlier, 'A'+bugs[i])
					}
					bugOf[subject] = bugs[i]
				}
			}
		}
	}
}

func TestTwinsMeetInTwoCheckouts(t *testing.T) {
	for kind, twin := range twinKinds {
		in := func(root string, order ...int) []string {
			var results []string
			for _, i := range order {
				results = append(results, strings.Replace(twin(fmt.Sprintf(`"startLine": %d`, 7+2*i), i), `"uri": "`, `"uri": "`+root+"/", 1))
			}
			return of(results...).root(root).subjects(t)
		}
		ann := in("/home/ann", 0, 1, 2)
		if ci := in("/srv/ci", 2, 0, 1, 0); !slices.Equal(ci, []string{ann[2], ann[0], ann[1], ann[0]}) {
			t.Errorf("%s: another checkout, another order and a repeat make %q of %q", kind, ci, ann)
		}
	}
}

func TestTwinsInNamedFunctionsFollowTheirLines(t *testing.T) {
	in := func(function, line string) string {
		return strings.Replace(twinKinds["an equal fingerprint"](`"startLine": `+line, 0), "}}}]", `}}, "logicalLocations": [{"name": "`+function+`"}]}]`, 1)
	}
	before := of(in("f", "7"), in("g", "9"), in("h", "80")).subjects(t)
	if moved := of(in("f", "9"), in("g", "11"), in("h", "100")).subjects(t); !slices.Equal(moved, before) {
		t.Errorf("moving the lines makes %q of %q", moved, before)
	}
	after := of(in("g", "7"), in("h", "9"), in("k", "80")).subjects(t)
	if !slices.Equal(after[:2], before[1:]) || slices.Contains(before, after[2]) {
		t.Errorf("fixing one and adding another makes %q of %q", after, before)
	}
}

func TestAmbiguousReportsNameTheFlag(t *testing.T) {
	good := hit("R", "a.c", line7)
	for flag, scans := range map[string][]scan{
		"--project": {
			of(good).noProject(), of(bare).noProject().with(`"automationDetails": {"id": "nightly/"}`),
			of(good).noProject().with(repository("file:///home/ann/app")), of(good).noProject().with(repository("../app")),
			of(good).noProject().with(image("image.tar")), of(good).noProject().with(image("sha256:0123456789abcdef")),
			of(good).noProject().with(`"versionControlProvenance": [{"repositoryUri": "https://git.example/one"}, {"repositoryUri": "https://git.example/two"}]`),
		},
		"--root": {
			of(good, hit("R", "file:///home/ann/a.c", "")), of(hit("R", `C:\\a.c`, "")), of(hit("R", "/w2/a.c", "")).root("/w"),
			of(hit("R", "/w/a.c^%SRCROOT%", "")), of(hit("R", "../a.c^PWD", "")).with(base("PWD", "file:///w/build/")),
		},
	} {
		for _, s := range scans {
			if results, err := read(t, s.text(), s.options); len(results) > 0 || err == nil || !strings.Contains(err.Error(), flag) {
				t.Errorf("%s: got %q, %v; want a refusal that names %s", s.text(), subjects(results), err, flag)
			}
		}
	}
}

func TestProjectsHaveOneSpelling(t *testing.T) {
	for want, spellings := range map[string][]string{
		"git.example/org/app": {
			"git.example/org/app", "https://Git.Example/Org/App.git/", "http://ann:pw@www.git.example:80/org/app", "git://git.example/org/app",
			"git@git.example:org/app.git", "git.example:org/app", "ssh://git@git.example:2222/org/app.git", "git+https://git.example/org/app#main",
			"https://git.example:8443/org/app.git", "git.example:8443/org/app", "ssh://git@ssh.git.example:443/org/app", "https://git.example/scm/org/app.git",
		},
		"dev.azure.com/org/team/app": {"https://org@dev.azure.com/org/team/_git/app", "git@ssh.dev.azure.com:v3/org/team/app"},
		"localhost/billing":          {"localhost/billing:1.4", "localhost:5000/billing"},
		"registry.example/app":       {"ci:a^b@registry.example/app:1", "registry.example:5000/app:1.2", "registry.example:5000/app@sha256:0123", "registry.example:5000/app:1@sha256:0123"},
		"nginx":                      {"nginx", "nginx@sha256:0123", "nginx:1.25@sha256:0123", "docker.io/library/nginx:1.25", "index.docker.io/nginx"},
		"Team A/app:2":               {" Team A/app:2 "},
		"app.js:v2":                  {"app.js:v2"},
	} {
		for _, spelling := range spellings {
			if got, err := ProjectName(spelling); err != nil || got != want {
				t.Errorf("%q: got %q, %v; want %q", spelling, got, err, want)
			}
		}
	}
}

func TestTakingSuppressedResultsRenamesNoOther(t *testing.T) {
	s := of(hit("CVE-2031-0007", "lock", line7), hit("CVE-2031-0007", "lock", line9, `"suppressions": [{"kind": "external"}]`))
	without, _ := read(t, s.text(), project)
	with, _ := read(t, s.text(), Options{Project: "p", Suppressed: true})
	if without[1].Skip != Suppressed || with[1].Skip != "" || with[0].Subject != without[0].Subject || with[0].Subject == with[1].Subject {
		t.Errorf("without the flag %+v\nwith it %+v", without, with)
	}
}

func TestRuns(t *testing.T) {
	runOf := func(text string, options Options) string {
		results, err := read(t, text, options)
		if err != nil {
			t.Fatal(err)
		}
		return results[0].Run
	}
	const saved = `"tool":{"driver":{"name":"T"}},"results":[{"rank":1.50,"message":{"text":"é/<"}}]`
	const resaved = "\r\n\t" + `"results": [ {"message": {"text": "e\u0301\/\u003c"}, "rank": 15e-1} ], "tool": {"driver": {"name": "T"}}`
	if a, b := runOf(saved, project), runOf(resaved, project); a != b || !strings.HasPrefix(a, "sha256:") {
		t.Errorf("saved again, run %q became %q", a, b)
	}
	ended := func(at string) string { return runOf(saved+`,"invocations":[{"endTimeUtc":"`+at+`"}]`, project) }
	if ended("2031-03-04T10:00:00Z") == ended("2031-03-04T10:00:01Z") {
		t.Error("a later scan has the same run")
	}
	if ended("2031-03-04T10:00:00Z") != ended("2031-03-04T11:00:00.000+01:00") {
		t.Error("saved in another zone, a scan has another run")
	}
	guid := func(guid string) string { return saved + `,"automationDetails":{"guid":"` + guid + `"}` }
	if got := runOf(guid("AB-12"), project); got != "ab-12" {
		t.Errorf("with a GUID: %q", got)
	}
	if got := runOf(guid("0000-0000"), project); !strings.HasPrefix(got, "sha256:") {
		t.Errorf("with a GUID of zeros: %q", got)
	}
}
