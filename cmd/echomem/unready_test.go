package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/importer"
)

// inFront returns a node as it is behind a proxy, which may answer a request itself, or edit the node's reply.
func inFront(t *testing.T, node *cluster.Process, answer func(http.ResponseWriter, *http.Request) bool, edit func(*http.Response, []byte) []byte) *cluster.Process {
	address, err := url.Parse(node.Node.API)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.ModifyResponse = func(reply *http.Response) error {
		body, err := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		reply.Body = io.NopCloser(bytes.NewReader(edit(reply, body)))
		reply.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answer(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return &cluster.Process{Node: cluster.Node{API: server.URL, Agents: node.Node.Agents}}
}

func refuseAsCatchingUp(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "3600")
	w.Header().Set(client.ConnectedHeader, "1/3")
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(w, `{"type":"urn:echomem:catching-up","detail":"this node is catching up"}`)
}

var standsField = regexp.MustCompile(`,"stands":(true|false)(,"reason":"[a-z_]+")?(,"why":"[^"]*")?`)

// unjudged makes the reply to a publish as that of a node that is catching up.
func unjudged(reply *http.Response, body []byte) []byte {
	if reply.Request.Method != http.MethodPost {
		return body
	}
	return standsField.ReplaceAll(body, nil)
}

// asGuest is a node that passes calls to a peer. Its own store, which alone answers for standing, has no resolve yet.
func asGuest(t *testing.T, node *cluster.Process) *cluster.Process {
	return inFront(t, node, func(w http.ResponseWriter, r *http.Request) bool {
		own := strings.HasSuffix(r.URL.Path, "/standing")
		if own && r.URL.Query().Has("stale") {
			_, _ = io.WriteString(w, `{"sightings_open":1}`)
		} else if own {
			refuseAsCatchingUp(w)
		}
		return own
	}, func(reply *http.Response, body []byte) []byte {
		if reply.Request.URL.Path == "/v1/status" {
			return bytes.Replace(body, []byte("{"), []byte(`{"refilling_since":"2026-03-04T12:00:00Z",`), 1)
		}
		reply.Header.Set(client.ViaHeader, "n0001")
		return unjudged(reply, body)
	})
}

// asCutOff is a node that takes publishes, and answers only stale reads.
func asCutOff(t *testing.T, node *cluster.Process) *cluster.Process {
	return inFront(t, node, func(w http.ResponseWriter, r *http.Request) bool {
		reads := strings.HasPrefix(r.URL.Path, "/v1/findings") || strings.HasPrefix(r.URL.Path, "/v1/claims")
		refused := reads && r.Method == http.MethodGet && !r.URL.Query().Has("stale")
		if refused {
			refuseAsCatchingUp(w)
		}
		return refused
	}, unjudged)
}

const crashLog = "==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n"

func importAsMine(ctx context.Context, node *client.Client, file io.Reader, project string) (importer.Import, error) {
	im := importer.Import{OnRefusal: func(importer.Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	source, err := importer.Open("-", file, importer.Options{Author: importer.Mine, Project: project})
	if err == nil {
		err = im.Publish(ctx, node, source)
	}
	return im, err
}

func TestAnothersReportIsDismissedWhereAPublishCannotTell(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	var long strings.Builder
	for _, pid := range "123456789" {
		long.WriteString(strings.Replace(crashLog, "7", string(pid), 1))
	}
	for name, c := range map[string]struct {
		node     *cluster.Process
		log      string
		unjudged int
	}{"guest": {asGuest(t, node), crashLog, 0}, "long": {asGuest(t, node), long.String(), 0}, "cut-off": {asCutOff(t, node), crashLog, 1}} {
		first, err := importAsMine(t.Context(), c.node.Node.Client(0), strings.NewReader(c.log), name)
		must(t, err)
		second, err := importAsMine(t.Context(), c.node.Node.Client(1), strings.NewReader(c.log), name)
		must(t, err)
		if first.Summary.Dismissed != 0 || first.Unjudged != c.unjudged || second.Summary.Dismissed != 1 {
			t.Errorf("%s: the first is %+v with %d unjudged, and the second %+v", name, first.Summary, first.Unjudged, second.Summary)
		}
	}
}

func TestMCPsReportWarnsOnANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "log"), []byte(crashLog), 0o600))
	ann := connectAgent(t, asCutOff(t, startMCPLab(t, 1)[0]), 0, "--files", dir)
	ann.call("report", object{"mine": true, "file": "log", "project": "p"}, "Published 1 claim", "cannot yet tell", "Warning", "1 of 3")
}

func TestMCPOnAFillingNodeTakesNoRegressionForARetry(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, seen := connectAgent(t, asGuest(t, node), 0), sighting("exploitable", object{"uri": "ann/log"})
	first, _ := ann.call("observe", seen, "Count 1")["id"].(string)
	if again := ann.call("observe", seen, "Count 1")["id"]; again != first {
		t.Errorf("a retry gave %v after %v", again, first)
	}
	_, err := node.Node.Client(1).Resolve(t.Context(), first, "")
	must(t, err)
	ann.refused("observe", seen, "filling its disk", "repeating the same call later is safe")
}

func TestAResolveThatWasCancelledIsRetriedAsItself(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	see := func(agent int) string {
		c, err := node.Node.Client(agent).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "bug", Verdict: "bad"})
		must(t, err)
		return c.Finding
	}
	call, cancel := context.WithCancel(t.Context())
	var stalled atomic.Bool
	givenUp := make(chan struct{})
	ann := connectAgent(t, inFront(t, node, func(_ http.ResponseWriter, r *http.Request) bool {
		stalls := strings.HasSuffix(r.URL.Path, "/explain") && !stalled.Swap(true)
		if stalls {
			cancel()
			<-r.Context().Done()
			close(givenUp)
		}
		return stalls
	}, func(_ *http.Response, body []byte) []byte { return body }), 0)
	fix := object{"finding": see(1)}
	if _, err := ann.session.CallTool(call, &mcp.CallToolParams{Name: "resolve", Arguments: fix}); err == nil {
		t.Fatal("the call was answered")
	}
	<-givenUp
	see(2)
	ann.call("resolve", fix, "Count 2", "open count 1")
}

func TestAPipedReportThatDisplacesAnEqualOneSaysSo(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	out, in := io.Pipe()
	go func() {
		_, _ = io.WriteString(in, crashLog)
		_, _ = io.WriteString(in, "\n") // which is read only once the log's time is noted
		_, err := importAsMine(t.Context(), node.Node.Client(1), strings.NewReader(crashLog), "p")
		_ = in.CloseWithError(err)
	}()
	piped, err := importAsMine(t.Context(), node.Node.Client(0), out, "p")
	if must(t, err); piped.Summary.Dismissed != 1 {
		t.Errorf("the piped import gave %+v", piped.Summary)
	}
	again, err := importAsMine(t.Context(), node.Node.Client(0), strings.NewReader(crashLog), "p")
	if must(t, err); again.Summary.Dismissed != 0 {
		t.Errorf("the same again gave %+v", again.Summary)
	}
}

func TestASlowImportThatDisplacesAnEqualReportSaysSo(t *testing.T) {
	t.Parallel()
	node, path := startMCPLab(t, 1)[0], filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(path, []byte(crashLog), 0o600))
	slow := inFront(t, node, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost {
			if _, err := importAsMine(t.Context(), node.Node.Client(1), strings.NewReader(crashLog), "p"); err != nil {
				t.Error(err)
			}
		}
		return false
	}, func(_ *http.Response, body []byte) []byte { return body })
	file, err := os.Open(path)
	must(t, err)
	defer func() { _ = file.Close() }()
	if im, err := importAsMine(t.Context(), slow.Node.Client(0), file, "p"); err != nil || im.Summary.Dismissed != 1 {
		t.Errorf("the import gave %+v, %v", im.Summary, err)
	}
}

func TestMCPGuardPassesNoEchoForAReadThatFails(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann := node.Node.Client(0)
	seen, err := ann.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "bug", Verdict: "crashes", Evidence: []client.Evidence{{URI: "s3://log"}}})
	must(t, err)
	concluded, err := ann.Publish(t.Context(), client.Request{Kind: client.Derive, Subject: "bug", Verdict: "bad", Parents: []string{seen.ID}})
	must(t, err)
	var stalls atomic.Bool
	bob := connectAgent(t, inFront(t, node, func(w http.ResponseWriter, r *http.Request) bool {
		beneath := r.URL.Path == "/v1/claims/"+concluded.ID+"/explain"
		if beneath && stalls.Load() {
			<-r.Context().Done()
		} else if beneath {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return beneath
	}, func(_ *http.Response, body []byte) []byte { return body }), 1)
	call := object{"finding": concluded.Finding, "evidence": []object{{"uri": "s3://log"}}}
	bob.refused("observe", call, "500")
	stalls.Store(true)
	bob.refused("observe", call, "repeating the same call")
	bob.call("observe", call, "Count 2") // or one vast derivation would keep all others out
}
