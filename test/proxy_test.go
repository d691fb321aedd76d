//go:build linux

package test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// hoarder passes a reply on only in whole buffers, until its end.
type hoarder struct {
	http.ResponseWriter
	held []byte
}

func (h *hoarder) Write(p []byte) (int, error) {
	h.held = append(h.held, p...)
	whole := len(h.held) &^ (8<<10 - 1)
	if _, err := h.ResponseWriter.Write(h.held[:whole]); err != nil {
		return 0, err
	}
	h.held = h.held[whole:]
	return len(p), http.NewResponseController(h.ResponseWriter).Flush()
}

// behindProxy returns a client whose requests are limited, and whose replies are buffered.
func behindProxy(t *testing.T, as httpapi.Client, limit int64) httpapi.Client {
	node, err := url.Parse(as.Base)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(node)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > limit {
			_, _ = bufio.NewReader(r.Body).Discard(int(r.ContentLength))
			http.Error(w, "too large", http.StatusRequestEntityTooLarge)
			return
		}
		reply := &hoarder{ResponseWriter: w}
		forward.ServeHTTP(reply, r)
		_, _ = w.Write(reply.held)
	}))
	t.Cleanup(proxy.Close)
	as.Base = proxy.URL
	return as
}

// The allowance is less than a batch, so an import that began again at each 429 would never end.
func TestImportRestoreAndWatchWorkBehindAProxy(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 1})
	l.Set(0, "agent_bytes_per_second = 150000")
	l.Set(0, "agent_burst_bytes = 150000")
	l.Start(0)
	l.AwaitReady(0)
	proxied := behindProxy(t, l.Nodes[0].As(0), 32<<10)
	lines, export := filepath.Join(l.Dir, "lines"), filepath.Join(l.Dir, "export")
	var text []byte
	for i := range 301 {
		words := 300
		if i == 7 {
			words = 7000 // too large even alone
		}
		text = fmt.Appendf(text, `{"kind":"observe","subject":"s%d","verdict":"v","body":%q}`+"\n", i, strings.Repeat("word ", words))
	}
	must(t, os.WriteFile(lines, text, 0o600))
	if out, err := l.Command(proxied, "import", lines).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("line 8")) {
		t.Errorf("the import gave %v: %s", err, out)
	}
	same(t, "the claims imported", l.Status(0).Claims, 300)

	l.MustRun(proxied, "export", export)
	l.Kill(0)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	l.MustRun(proxied, "restore", export, "--dir", l.NodeDir(0))
	l.Await("restored", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Claims == 300 }, 0)

	agentOf(t, l, 0, 1).observeMany("paged", 1)
	watch := l.Command(proxied, "watch", "--min-count", "1", "--prefix", "paged", "--limit", "1")
	must(t, watch.Start())
	defer time.AfterFunc(14*time.Second, func() { _ = watch.Process.Kill() }).Stop() // before a heartbeat could push it through
	must(t, watch.Wait())
}
