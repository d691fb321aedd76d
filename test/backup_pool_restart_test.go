//go:build linux

package test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// waitFor publishes claims that wait for a parent. Nine of them fill a page of a pool.
func (a agent) waitFor(parent string, claims int) (ids []string) {
	for i := range claims {
		waits := httpapi.Request{Kind: "derive", Subject: inventedID(i), Verdict: "v", Body: strings.Repeat("x", 30_000), Parents: []string{parent}}
		ids = append(ids, a.publishAs(httpapi.Pending, waits).ID)
	}
	return ids
}

// A start closes the gaps that a purge or a release has left in a pool, so the places in it change.
func TestABackupReadsAPoolAgainIfItsNodeRestartsBetweenPages(t *testing.T) {
	t.Parallel()
	const pending = 20
	l := lab.Up(t, lab.Plan{Nodes: 1})
	purged, kept := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	purged.waitFor(inventedID(1), pending)
	kept.waitFor(inventedID(2), pending)
	l.MustRun(kept.Client, "pending", "purge", "--agent", purged.name, "--dir", l.NodeDir(0))

	node, err := url.Parse(kept.Base)
	must(t, err)
	var pages atomic.Int32
	asked, restarted := make(chan struct{}), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/backup/pool" && pages.Add(1) == 2 {
			close(asked)
			<-restarted
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	var out strings.Builder
	backup := l.Command(httpapi.Client{Base: proxy.URL, Token: kept.Token}, "backup", filepath.Join(l.Dir, "backups"), "--json")
	backup.Stdout = &out
	must(t, backup.Start())
	ended := make(chan error, 1)
	go func() { ended <- backup.Wait() }()
	select {
	case <-asked:
	case err := <-ended:
		t.Fatalf("the run asked for no second page: %v", err)
	}
	func() {
		defer close(restarted)
		l.Stop(0)
		l.Start(0)
		l.AwaitReady(0)
	}()
	must(t, <-ended)
	var added struct{ Pending int }
	must(t, json.Unmarshal([]byte(out.String()), &added))
	same(t, "pending claims saved", added.Pending, pending)
}
