package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// To its callers, a node whose time is told as 4 s earlier is as a right one is to a machine that is 4 s fast.
func TestEveryWayToPublishTakesTheNodesClock(t *testing.T) {
	t.Parallel()
	const fast = 4 * time.Second
	_, nodes := startMCPCluster(t, 1)
	node := nodes[0].Node
	target, err := url.Parse(node.API)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if told, err := time.Parse(time.RFC3339, r.Header.Get("Echomem-Time")); err == nil {
			r.Header.Set("Echomem-Time", told.Add(-fast).Format(time.RFC3339Nano))
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	command := func(input string, args ...string) func() error {
		return func() error {
			cmd := exec.CommandContext(t.Context(), "echomem", args...)
			cmd.Env, cmd.Stdin = append(os.Environ(), "ECHOMEM_API="+server.URL, "ECHOMEM_TOKEN="+node.Agents[0].Token), strings.NewReader(input)
			return cmd.Run()
		}
	}
	skewed := client.New(server.URL, node.Agents[0].Token)
	for subject, publish := range map[string]func() error{
		"one": func() error {
			_, err := skewed.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "one", Verdict: "v"})
			return err
		},
		"batch": func() error {
			_, err := skewed.PublishBatch(t.Context(), []client.Request{{Kind: client.Observe, Subject: "batch", Verdict: "v"}})
			return err
		},
		"command": command("", "observe", "command", "v"),
		"import":  command(`{"kind":"observe","subject":"import","verdict":"v"}`+"\n", "import", "-", "--mine"),
	} {
		began := time.Now()
		must(t, publish())
		latest := time.Now().Add(-fast)
		page, err := node.Client(0).Findings(t.Context(), client.FindingQuery{Subject: subject})
		must(t, err)
		if at := page.Findings[0].LastAt; at.After(latest) || at.Before(began.Add(-2*fast)) {
			t.Errorf("%s is dated %v after the node's time", subject, at.Sub(latest))
		}
	}
}
