package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

// The proxy passes reads on, so each command gets as far as its change.
func TestARedirectedChangeFailsAndNamesTheNewAddress(t *testing.T) {
	lab := startLoadLab(t)
	node := lab.Nodes[0]
	var followed atomic.Int32
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		followed.Add(1)
		_, _ = io.WriteString(w, "{}")
	}))
	defer elsewhere.Close()
	target, _ := url.Parse(node.API)
	authority, dir := "--authority="+filepath.Join(lab.Dir, cluster.AuthorityFile), "--dir="+lab.NodeDir(node)
	for _, code := range []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			} else {
				http.Redirect(w, r, elsewhere.URL+r.URL.Path, code)
			}
		}))
		defer proxy.Close()
		t.Setenv("ECHOMEM_API", proxy.URL)
		t.Setenv("ECHOMEM_TOKEN", node.Agents[0].Token)
		for _, args := range [][]string{
			{"revoke", "agent", "n0001-a0", authority},
			{"retire", "n0001", authority},
			{"void", "agent", "n0001-a0", "--since=1h", "--until=now", authority},
			{"retain", "--claims=5", authority},
			{"observe", "s", "v"},
			{"drain", dir},
			{"pending", "purge", "--all", dir},
		} {
			root := newRootCommand()
			root.SetArgs(args)
			if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), elsewhere.URL) || followed.Load() > 0 {
				t.Errorf("%d to %v: %v, and %d requests followed it", code, args, err, followed.Load())
			}
		}
	}
}
