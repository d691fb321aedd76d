package importer

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func requestsIn(t *testing.T, path string, options Options) (requests []client.Request) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	source, err := Open(path, strings.NewReader(string(data)), options)
	if err != nil {
		t.Fatal(err)
	}
	for item := range source.Items {
		var request client.Request
		if err := json.Unmarshal(item.Request, &request); err != nil || strings.Contains(string(item.Request), "made-up-") {
			t.Fatalf("%s: %s is refused, or has the password: %v", path, item.Request, item.Err)
		}
		requests = append(requests, request)
	}
	return requests
}

func TestRealScansMeetAcrossCheckoutsAndNotAcrossProjects(t *testing.T) {
	for tool, bugs := range map[string]int{"gcc": 2, "clang": 2, "cppcheck": 2, "ruff": 5, "bandit": 2, "eslint": 2, "gosec": 3} {
		ann := requestsIn(t, "testdata/scans/"+tool+"-ann.sarif", Options{Project: "png", Roots: []string{"/home/ann/png"}})
		ci := requestsIn(t, "testdata/scans/"+tool+"-ci.sarif", Options{Project: "png", Roots: []string{"/srv/ci/job-81/png"}})
		other := requestsIn(t, "testdata/scans/"+tool+"-ci.sarif", Options{Project: "gif", Roots: []string{"/srv/ci/job-81/png"}})
		findings := func(requests ...[]client.Request) int {
			subjects := map[string]bool{}
			for _, request := range slices.Concat(requests...) {
				subjects[request.Subject] = true
			}
			return len(subjects)
		}
		if got, want := []int{findings(ann), findings(ann, ci), findings(ann, other)}, []int{bugs, bugs, 2 * bugs}; !slices.Equal(got, want) {
			t.Errorf("%s: alone, in two checkouts and in two projects, got %v findings, want %v", tool, got, want)
		}
		// These two write the very same bytes wherever they run, which is what --run is for.
		if sameRun, want := ann[0].Run == ci[0].Run, tool == "cppcheck" || tool == "gosec"; sameRun != want {
			t.Errorf("%s: the checkouts have one run: %v", tool, sameRun)
		}
	}
}
