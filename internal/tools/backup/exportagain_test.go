package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAnExportToAFileBeginsAgainAfterADrop(t *testing.T) {
	var expired atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/v1/blocks":
			_, _ = fmt.Fprintf(w, `{"expired":%d}`, expired.Load())
		case expired.Swap(1) == 0:
			w.Header().Set(client.LinesHeader, "2")
			_, _ = fmt.Fprintln(w, `{"id":"of the first try"}`)
		default:
			w.Header().Set(client.LinesHeader, "1")
			_, _ = fmt.Fprintln(w, `{"id":"of the second try"}`)
		}
	}))
	t.Cleanup(node.Close)
	path := filepath.Join(t.TempDir(), "export")
	exported, err := ExportFile(t.Context(), client.New(node.URL, "token"), path, func(int64, int64) {}, func(string) {})
	if content, _ := os.ReadFile(path); err != nil || exported.Blocks != 1 || strings.Contains(string(content), "first try") {
		t.Errorf("it exported %q: %v", content, err)
	}
}
