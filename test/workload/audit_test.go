package workload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// lateNode is an empty node whose streams speak as an audit lists it. It changes once, a second after that.
type lateNode struct {
	feeds  *feeds
	change func(*lateNode)

	mu       sync.Mutex
	status   httpapi.Status
	accepted int
	listedAt time.Time
}

func (n *lateNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.listedAt.IsZero() && time.Since(n.listedAt) > time.Second {
		n.change(n)
	}
	switch r.URL.Path {
	case "/v1/status":
		_ = json.NewEncoder(w).Encode(n.status)
	case "/metrics":
		_, _ = fmt.Fprintln(w, "echomem_accepted_claims_total", n.accepted)
	default:
		if n.listedAt.IsZero() {
			n.listedAt = time.Now()
			n.feeds.lastHeard.Store(int64(history.Now()))
		}
		_, _ = fmt.Fprint(w, "{}")
	}
}

func TestAnAuditThatACutOvertakesIsMadeAgain(t *testing.T) {
	for _, c := range []struct {
		name     string
		change   func(*lateNode)
		attempts int
	}{
		{"nothing", func(*lateNode) {}, 1},
		{"the horizon", func(n *lateNode) { n.status.Horizon = "later" }, 2},
		{"the far horizon", func(n *lateNode) { n.status.FarHorizon = "later" }, 2},
		{"claims that come back", func(n *lateNode) { n.accepted = 1 }, 2},
		{"a claim that only comes late", func(n *lateNode) { n.accepted, n.status.Claims = 1, 1 }, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			recorder, err := history.Create(filepath.Join(t.TempDir(), "history"))
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = recorder.Close() }()
			node := &lateNode{feeds: followFeeds(Config{}, false, recorder), change: c.change}
			node.status = httpapi.Status{State: httpapi.Ready, Digest: "empty", Horizon: "early"}
			server := httptest.NewServer(node)
			defer server.Close()
			r := &Run{Config: Config{Nodes: []httpapi.Node{{API: server.URL, Agents: []httpapi.Agent{{}}}}}, recorder: recorder, feeds: node.feeds}
			r.generator.Config = &r.Config
			r.Audit(Audit{Since: history.Now(), Patience: time.Minute})
			if r.attempt != c.attempts {
				t.Errorf("it was made %d times, want %d", r.attempt, c.attempts)
			}
		})
	}
}
