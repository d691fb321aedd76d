//go:build linux

package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Its node gives no status until a stream is asked for, so a command that waits for the status first never begins.
func TestAStreamBeginsAtOnceAndOnALineOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"watch --from now --json --limit 1", "claims --follow"} {
		streaming := make(chan struct{})
		begin := sync.OnceFunc(func() { close(streaming) })
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/status":
				select {
				case <-streaming:
					_, _ = io.WriteString(w, "{}")
				case <-r.Context().Done():
					t.Errorf("%s waited for the status", command)
				}
			case r.URL.Path == "/v1/claims":
				_, _ = io.WriteString(w, `{"claims":[{"id":"a"}]}`)
			case r.URL.Query().Has("hints"): // nothing stands at the start
				begin()
				_, _ = io.WriteString(w, "id: 0\n\nid: 0\ndata: {\"hint\":\"named\"}\n\n")
			case r.URL.Path == "/v1/feed" && r.Header.Get("Last-Event-ID") != "":
				w.WriteHeader(http.StatusGone)
			default:
				begin()
				_, _ = io.WriteString(w, "id: 0\n\nid: 1\ndata: {\"id\":\"a\"}\n\n")
			}
		}))
		const cut = `{"id":"cut sho`
		path := filepath.Join(t.TempDir(), "out")
		must(t, os.WriteFile(path, []byte(cut), 0o600))
		out, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), scriptWait)
		cmd := exec.CommandContext(ctx, "echomem", strings.Fields(command)...)
		cmd.Env, cmd.Stdout = append(os.Environ(), "ECHOMEM_API="+node.URL, "ECHOMEM_TOKEN=t"), out
		end := cmd.Run() // the follower ends at the 410
		cancel()
		node.Close()
		must(t, out.Close())
		printed, err := os.ReadFile(path)
		must(t, err)
		if !strings.HasPrefix(string(printed), cut+"\n"+`{"id":"a"`) {
			t.Errorf("%s left %q, and ended with %v", command, printed, end)
		}
	}
}
