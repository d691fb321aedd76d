package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The upgrade unpacks the new program first. A node of 0.2.0 has no policy in its status, even while it drops claims.
func TestRetainDoesNotTakeAnOlderNodesSilenceForNoPolicy(t *testing.T) {
	older := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"node": "rack1", "version": "v0.2.0", "state": "ready", "horizon": "2026-12-28T03:00:00Z", "connected": 1, "roster": 1}`)
	}))
	defer older.Close()
	t.Setenv("ECHOMEM_API", older.URL)
	t.Setenv("ECHOMEM_TOKEN", "token")
	for _, args := range [][]string{{"retain"}, {"retain", "--json"}, {"retain", "--at-least=7d", "--dry-run"}} {
		root := newRootCommand()
		root.SetArgs(args)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "rack1 runs release 0.2.0 or older") {
			t.Errorf("%v: %v", args, err)
		}
	}
}
