package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer"
)

func TestImportGoesOnPastABadFileAndNamesEachClaim(t *testing.T) {
	calls := 0
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = fmt.Fprint(w, `{"agent":"a"}`)
			return
		}
		calls++
		_, _ = fmt.Fprintf(w, `{"results":[{"id":"c%d","status":"stored"}]}`, calls)
	}))
	defer node.Close()
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"a.log":   "built\nsrc/a.c:1:2: runtime error: division by zero\n",
		"b.log":   "all tests passed\n",
		"c.sarif": `{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "T"}}, "results": [{"ruleId": "R", "message": {"text": "m"}}]}]}`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out, notes bytes.Buffer
	s := &session{ctx: t.Context(), node: client.New(node.URL, "token"), out: &out, notes: &notes, json: true}
	err := publishFiles(s, []string{"a.log", "b.log", "missing.log", "c.sarif"}, importer.Options{Author: importer.Mine, Project: "p"}, true)
	var got struct {
		importer.Summary
		Claims []importer.Receipt
	}
	if err := json.Unmarshal(out.Bytes(), &got); err != nil {
		t.Fatalf("%s: %v", &out, err)
	}
	if want := "[{a.log line 2 c1 stored  <nil> } {c.sarif runs[0].results[0] c2 stored  <nil> }]"; fmt.Sprint(got.Claims) != want {
		t.Errorf("got %v, want %s", got.Claims, want)
	}
	if err == nil || got.Format != importer.Mixed || got.Stored != 2 || len(got.Errors) != 2 || got.Errors[1].File != "missing.log" ||
		!strings.Contains(notes.String(), "b.log: it holds no report") {
		t.Errorf("got %s, %s, %v", &out, &notes, err)
	}
}
