package backup

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

// A proxy that speaks HTTP/1.0 to the node ends its own reply cleanly, wherever the node's was cut.
func TestOnlyAWholeExportReplacesTheLastOne(t *testing.T) {
	lab := newExporter(t)
	records, _ := json.Marshal(client.Records{Records: lab.Records()})
	for _, c := range []struct {
		promised, sent string
		whole          bool
	}{
		{"2", "{}\n{}\n", true}, {"0", "", true},
		{"2", "{}\n", false}, {"2", "{}\n{", false}, {"2", "", false}, {"", "{}\n", false},
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := string(records)
			if r.URL.Path == "/v1/blocks" {
				body = strings.ReplaceAll(c.sent, "{}", string(lab.lineAt(0)))
				w.Header().Set("Echomem-Lines", c.promised)
			}
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(proxy.Close)
		path := filepath.Join(t.TempDir(), "lab.jsonl")
		last := lab.export(0, 0)
		if err := os.WriteFile(path, last, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := ExportFile(t.Context(), client.New(proxy.URL, "token"), path, func(int64, int64) {}, func(string) {})
		content, _ := os.ReadFile(path)
		if replaced := string(content) != string(last); replaced != c.whole || (err == nil) != c.whole {
			t.Errorf("%q of %q lines: the error is %v, and the file holds %q", c.sent, c.promised, err, content)
		}
	}
}
