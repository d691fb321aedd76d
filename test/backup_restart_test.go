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

	var pages atomic.Int32
	secondPage := func(r *http.Request) bool { return r.URL.Path == "/v1/backup/pool" && pages.Add(1) == 2 }
	out, err := runAcrossRestart(t, l, secondPage, "backup", filepath.Join(l.Dir, "backups"), "--json")
	must(t, err)
	var added struct{ Pending int }
	must(t, json.Unmarshal([]byte(out), &added))
	same(t, "pending claims saved", added.Pending, pending)
}

// The command cannot tell a restart from a new disk, which lacks what it has sent so far.
func TestARestoreKeepsItsHoldIfItsNodeHasRestarted(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, folder := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "backups")
	a.observeMany("accepted", 3)
	l.MustRun(a.Client, "backup", folder)
	l.Stop(0)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	l.Administer(0, "found", "--again")

	var releases atomic.Int32
	release := func(r *http.Request) bool { return r.Method == http.MethodDelete && releases.Add(1) == 1 }
	_, err := runAcrossRestart(t, l, release, "restore", folder, "--dir", l.NodeDir(0))
	same(t, "whether the restore has failed", err != nil, true)
	same(t, "a read after it", a.try(http.MethodGet, "/v1/findings", nil, nil).Code, http.StatusServiceUnavailable)
	l.MustRun(a.Client, "restore", folder, "--dir", l.NodeDir(0))
	same(t, "the findings after another", len(a.list("/v1/findings").Findings), 3)
}

// runAcrossRestart runs a command through the first node, which restarts just before the one request that is chosen. It returns the standard output.
func runAcrossRestart(t *testing.T, l *lab.Lab, chosen func(*http.Request) bool, args ...string) (string, error) {
	as := l.Nodes[0].As(0)
	node, err := url.Parse(as.Base)
	must(t, err)
	asked, restarted := make(chan struct{}), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if chosen(r) {
			close(asked)
			<-restarted
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	var out strings.Builder
	cmd := l.Command(httpapi.Client{Base: proxy.URL, Token: as.Token}, args...)
	cmd.Stdout = &out
	must(t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-asked:
	case err := <-ended:
		t.Fatalf("%s ended before the chosen request: %v", args[0], err)
	}
	func() {
		defer close(restarted)
		l.Stop(0)
		l.Start(0)
		l.Await("open", func(s httpapi.Status) bool { return s.Claims+s.Pending > 0 }, 0)
	}()
	err = <-ended
	return out.String(), err
}
