//go:build linux

package test

import (
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// behind returns a client that reaches a node through a proxy.
func behind(t *testing.T, a agent, proxy http.Handler) httpapi.Client {
	server := httptest.NewServer(proxy)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return httpapi.Client{Base: server.URL, Token: a.Token}
}

func proxyTo(t *testing.T, a agent) *httputil.ReverseProxy {
	target, err := url.Parse(a.Base)
	must(t, err)
	return httputil.NewSingleHostReverseProxy(target)
}

func TestARedirectIsAnErrorThatNamesTheNewAddress(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 1, Agents: 2})
	a := agentOf(t, l, 0, 0)
	var followed atomic.Int64
	moved := behind(t, a, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		followed.Add(1)
		proxyTo(t, a).ServeHTTP(w, r)
	}))
	for _, code := range []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect} {
		old := behind(t, a, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, moved.Base+r.RequestURI, code)
		}))
		for _, args := range [][]string{
			{"observe", "libfoo", "exploitable"},
			{"revoke", "agent", l.Nodes[0].Agents[1].Name, "--authority", filepath.Join(l.NodeDir(0), "..", "..", "authority.key")},
		} {
			if out, err := l.Command(old, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), moved.Base) {
				t.Errorf("%s behind a %d: %v, %s", args[0], code, err, out)
			}
		}
	}
	same(t, "requests that took a token to the new address", followed.Load(), 0)
}

func TestWatchWorksBehindAProxy(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	a.publish(observation("libfoo"))
	same(t, "what tells nginx not to buffer", a.stream(http.StatusOK, "/v1/watch?min_count=1", "").Header.Get("X-Accel-Buffering"), "no")
	var calls atomic.Int64
	flaky := behind(t, a, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/watch" && calls.Add(1) < 3 {
			http.Error(w, "<html>Bad Gateway</html>", http.StatusBadGateway)
			return
		}
		proxyTo(t, a).ServeHTTP(w, r)
	}))
	if out := l.MustRun(flaky, "watch", "--min-count", "1", "--limit", "1"); !strings.Contains(string(out), "libfoo") {
		t.Errorf("got %s", out)
	}
}

func TestServingAsRootLeavesNoFilesOfRoots(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const service = 54321
	l := lab.New(t, lab.Plan{Nodes: 1, Serve: []string{"--assume-ready"}})
	eachFile := func(do func(path string, owner uint32)) {
		must(t, filepath.Walk(l.NodeDir(0), func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				do(path, info.Sys().(*syscall.Stat_t).Uid)
			}
			return err
		}))
	}
	eachFile(func(path string, _ uint32) { must(t, os.Chown(path, service, service)) })
	l.Start(0)
	l.AwaitReady(0)
	agentOf(t, l, 0, 0).publish(observation("libfoo"))
	l.Stop(0)
	l.Verify(0)
	eachFile(func(path string, owner uint32) { same(t, "the owner of "+path, owner, service) })
}

func TestTheAPIOverTLS(t *testing.T) {
	l := lab.New(t, lab.Plan{Nodes: 1})
	issuer := httptest.NewTLSServer(nil) // for its certificate, which names 127.0.0.1
	issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	must(t, err)
	cert := filepath.Join(l.NodeDir(0), "cert.pem")
	must(t, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}), 0o600))
	must(t, os.WriteFile(filepath.Join(l.NodeDir(0), "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	l.Set(0, `tls_cert = "cert.pem"`)
	l.Set(0, `tls_key = "key.pem"`)
	l.Start(0)
	plain := agentOf(t, l, 0, 0)
	address := strings.TrimPrefix(plain.Base, "http://")
	secure := httpapi.Client{Base: "https://" + address, Token: plain.Token}
	eventually(t, "an open store", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, secure.Base+"/v1/status", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+secure.Token)
		reply, err := issuer.Client().Do(request)
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
	if out, err := l.Command(secure, "status").CombinedOutput(); err == nil || !strings.Contains(string(out), "SSL_CERT_FILE") {
		t.Errorf("without trust in the certificate: %v, %s", err, out)
	}
	observe := l.Command(secure, "observe", "libfoo", "exploitable")
	observe.Env = append(observe.Env, "SSL_CERT_FILE="+cert)
	if out, err := observe.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	same(t, "plain HTTP", plain.try(http.MethodGet, "/v1/status", nil, nil).Code, http.StatusBadRequest)
}

func TestEveryReplySaysWhatItCovers(t *testing.T) {
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	l.Await("both nodes", func(s httpapi.Status) bool { return s.Connected == 2 }, 0)
	began := time.Now()
	stranger := agent{httpapi.Client{Base: a.Base}, t, "stranger"}
	for what, header := range map[string]http.Header{
		"a publish":    a.call(http.StatusCreated, http.MethodPost, "/v1/claims", observation("libfoo"), nil).Header,
		"a batch":      a.call(http.StatusOK, http.MethodPost, "/v1/claims/batch", object{"claims": []object{}}, nil).Header,
		"a list":       a.call(http.StatusOK, http.MethodGet, "/v1/findings", nil, nil).Header,
		"an export":    a.call(http.StatusOK, http.MethodGet, "/v1/blocks", nil, nil).Header,
		"a stream":     a.stream(http.StatusOK, "/v1/feed", "").Header,
		"no such id":   a.call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+inventedID(1), nil, nil).Header,
		"no such path": a.call(http.StatusNotFound, http.MethodGet, "/v1/nothing", nil, nil).Header,
		"a bad limit":  a.call(http.StatusUnprocessableEntity, http.MethodGet, "/v1/ids?limit=x", nil, nil).Header,
		"no token":     stranger.call(http.StatusUnauthorized, http.MethodGet, "/v1/status", nil, nil).Header,
	} {
		same(t, what+" covers", header.Get("Echomem-Connected"), "2/2")
		if age := began.Sub(instant(t, header.Get("Echomem-Synced-At"))); age > 5*time.Second {
			t.Errorf("%s was synced %v before it was asked for", what, age)
		}
	}
}
