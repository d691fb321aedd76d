package importer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// A statusNode is a listingNode with a status.
type statusNode struct {
	listingNode
	status map[string]any
}

func (n *statusNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/status" {
		return n.listingNode.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	n.status["lab_time"] = time.Now()
	err := json.NewEncoder(w).Encode(n.status)
	return w.Result(), err
}

func TestAFileIsNewOnlyWhereTheNodeWouldHoldItsImport(t *testing.T) {
	const (
		line = `{"kind":"observe","subject":"s","verdict":"v"}`
		log  = "src/a.c:3:30: runtime error: division by zero"
	)
	for _, c := range []struct {
		since, text string // since is a field of the status, which is an hour ago
		age         time.Duration
		options     Options
		refusal     string // unless the file is said to be new
	}{
		{"refilling_since", line, time.Minute, Options{Author: Mine}, "yet to catch up"},
		{"far_horizon", line, 2 * time.Hour, Options{Author: Mine}, "far horizon"},
		{"far_horizon", log, 2 * time.Hour, Options{Author: Mine, Project: "p"}, "far horizon"},
		{"far_horizon", report, 2 * time.Hour, Options{Author: Mine, Run: "job"}, "far horizon"},
		{"far_horizon", log, 2 * time.Hour, Options{Author: Copy, Project: "p"}, ""},
		{"far_horizon", line, time.Minute, Options{Author: Mine}, ""},
		{"horizon", line, 2 * time.Hour, Options{Author: Mine}, ""},
	} {
		for _, isNew := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				node := &statusNode{status: map[string]any{"agent": "ada", c.since: time.Now().Add(-time.Hour)}}
				im := Import{OnRefusal: func(r Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}, OnWait: func(string) {}, Impatient: true, New: isNew}
				err := im.Publish(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), aged(t, c.text, c.age, c.options))
				if isNew || c.refusal == "" {
					if err != nil || len(node.claims) != 1 {
						t.Errorf("%+v, new %v: published %d, with %v", c, isNew, len(node.claims), err)
					}
				} else if err == nil || !strings.Contains(err.Error(), c.refusal) || !strings.Contains(err.Error(), "--new") || len(node.claims) > 0 {
					t.Errorf("%+v: published %d, with %v", c, len(node.claims), err)
				}
			})
		}
	}
}

func TestWithNoTotalOnlyAnOldLogWaitsAndOnlyForAPeer(t *testing.T) {
	for age, want := range map[time.Duration]int{time.Minute: 0, 2 * likelyHeld: 1} {
		synctest.Test(t, func(t *testing.T) {
			node, waits := &statusNode{status: map[string]any{"agent": "ada", "refilling_since": time.Now(), "roster": 3, "connected": 1}}, 0
			im := Import{OnRefusal: func(r Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}, Impatient: true}
			im.OnWait = func(string) { waits, node.status["connected"] = waits+1, 2 }
			log := aged(t, "src/a.c:3:30: runtime error: division by zero", age, Options{Author: Mine, Project: "p"})
			err := im.Publish(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), log)
			if err != nil || waits != want || len(node.claims) != 1 {
				t.Errorf("a log of %v waited %d times, and published %d, with %v", age, waits, len(node.claims), err)
			}
		})
	}
}

// aged opens a file that was last changed some time ago.
func aged(t *testing.T, text string, age time.Duration, options Options) *Source {
	t.Helper()
	path, changed := filepath.Join(t.TempDir(), "file"), time.Now().Add(-age)
	if err := os.WriteFile(path, []byte(text+"\n"), 0o600); err != nil {
		t.Fatal(err)
	} else if err := os.Chtimes(path, changed, changed); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	source, err := Open(path, file, options)
	if err != nil {
		t.Fatal(err)
	}
	return source
}
