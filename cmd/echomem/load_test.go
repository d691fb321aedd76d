package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
	"tallowreach.example/echomem/internal/tools/load/traffic"
	"tallowreach.example/echomem/test/lengthy"
)

func startLoadLab(t *testing.T) *load.Lab {
	t.Helper()
	binary, err := exec.LookPath("echomem") // this test program, by TestMain
	if err != nil {
		t.Fatal(err)
	}
	lab := &load.Lab{Launch: cluster.Launch{Binary: binary}}
	t.Cleanup(func() {
		if err := lab.Close(); err != nil {
			t.Error(err)
		}
	})
	if err := lab.Start(t.Context(), cluster.Plan{Nodes: 3}); err != nil {
		t.Fatal(err)
	}
	return lab
}

func briefLoad(t *testing.T, nodes []cluster.Node, change func(*load.Options)) *load.Report {
	t.Helper()
	opts := load.Defaults()
	opts.Rate, opts.Warmup, opts.Duration = 100, 0, 2*time.Second
	change(&opts)
	report, err := load.Run(t.Context(), nodes, opts)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestLoadFindsEveryShapeRight(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab := startLoadLab(t)
	for i, shape := range traffic.Shapes() {
		r := briefLoad(t, lab.Nodes, func(o *load.Options) {
			o.Shape, o.Batch, o.Preload, o.Duration = shape, 1+4*(i%2), 600, time.Second
			o.Retractions, o.Runs = 0.1, 0.7
		})
		stored := r.Stored().N
		if r.Wrong > 0 || stored == 0 || r.Counted.N < 3*stored || r.FindingsChecked == 0 || r.CPU.Nodes != 3 || r.Received.Mean == 0 {
			t.Errorf("%s:\n%v", shape, r)
		}
	}
}

func TestLoadTellsAFloodFromTheTrafficBesideIt(t *testing.T) {
	t.Parallel()
	lab := startLoadLab(t)
	held := 0
	for _, batch := range []int{1, 50} {
		r := briefLoad(t, lab.Nodes, func(o *load.Options) {
			o.Flood, o.FloodBatch, o.FloodNodes, o.Duration = 500, batch, 2, time.Second
		})
		offered := 0
		for _, took := range r.Flood.Calls {
			offered += took.N
		}
		stored := r.Flood.Calls["stored"].N
		held += stored + r.Stored().N
		if r.Wrong > 0 || offered != 500 || stored == 0 || r.Agreement.Claims < uint64(held) || r.Flood.NodeP99.Worst == 0 || r.Agents != 3 {
			t.Errorf("%v%s", r, load.Curve([]*load.Report{r}))
		}
	}
}

func TestLoadWritesProfilesToARelativePath(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	command := exec.CommandContext(t.Context(), "echomem", "load", "--nodes=1", "--rate=20", "--warmup=0s", "--duration=1s", "--profile=profiles")
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if _, err := os.Stat(filepath.Join(dir, "profiles", "n0000.prof")); err != nil {
		t.Error(err)
	}
}

func TestLoadOutlivesANode(t *testing.T) {
	t.Parallel()
	lab := startLoadLab(t)
	time.AfterFunc(time.Second, lab.Processes[1].Kill)
	r := briefLoad(t, lab.Nodes, func(o *load.Options) { o.AllowDown, o.Duration = true, 3*time.Second })
	if r.Wrong > 0 || !slices.Equal(r.Agreement.Down, []string{"n0001"}) || r.Calls["publish: unanswered"].N == 0 || r.CPU.Nodes != 2 {
		t.Error(r)
	}
}

// rewriter edits a reply as it passes, piece by piece.
type rewriter struct {
	io.ReadCloser
	pattern *regexp.Regexp
	with    []byte // as long as what it replaces
}

func (r rewriter) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	return copy(p, r.pattern.ReplaceAll(bytes.Clone(p[:n]), r.with)), err
}

func TestLoadCatchesALyingNode(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab := startLoadLab(t)
	for _, lie := range []struct{ path, pattern, with, fault string }{
		{"/v1/feed", `"count":1\b`, `"count":2`, "the right count is 1"},
		{"/v1/feed", `data:`, `none:`, "never showed"},
		{"/v1/claims", `"count":1\b`, `"count":0`, "the right count is 1"},
		{"/v1/findings/", `"cited":1\b`, `"cited":2`, "right is from"},
		{"/v1/status", `"digest":".`, `"digest":"x`, "same digest"},
	} {
		target, _ := url.Parse(lab.Nodes[1].API)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(response *http.Response) error {
			if strings.HasPrefix(response.Request.URL.Path, lie.path) {
				response.Body = rewriter{response.Body, regexp.MustCompile(lie.pattern), []byte(lie.with)}
			}
			return nil
		}
		liar := httptest.NewServer(proxy)
		nodes := slices.Clone(lab.Nodes)
		nodes[1].API = liar.URL
		r := briefLoad(t, nodes, func(o *load.Options) { o.Duration, o.Settle = 500*time.Millisecond, 3*time.Second })
		liar.Close()
		if !strings.Contains(strings.Join(r.Faults, "\n"), lie.fault) {
			t.Errorf("%s says %s, and load reports:\n%v", lie.path, lie.with, r)
		}
	}
}
