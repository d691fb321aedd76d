package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func claimsProcess(t *testing.T, api, token string, flags ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), scriptWait)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, "echomem", append([]string{"claims"}, flags...)...)
	cmd.Env = append(os.Environ(), "ECHOMEM_API="+api, "ECHOMEM_TOKEN="+token)
	return cmd
}

func startReading(t *testing.T, cmd *exec.Cmd) *bufio.Reader {
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	return bufio.NewReader(out)
}

func TestClaimsPrintsEachPageBeforeItHasTheNext(t *testing.T) {
	t.Parallel()
	printed := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.FormValue("after") == "" {
			_, _ = io.WriteString(w, `{"claims":[{"id":"a"}],"next":"1"}`)
			return
		}
		select {
		case <-printed:
			_, _ = io.WriteString(w, `{"claims":[{"id":"b"},{"id":"c"}],"next":"2"}`)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(node.Close)
	cmd := claimsProcess(t, node.URL, "token", "--json", "--limit", "3")
	out := startReading(t, cmd)
	start, err := out.ReadString('}')
	must(t, err)
	close(printed)
	rest, err := out.ReadString('\n')
	must(t, err)
	must(t, cmd.Wait())
	var page client.ClaimPage
	must(t, json.Unmarshal([]byte(start+rest), &page))
	if len(page.Claims) != 3 || page.Next != "2" {
		t.Errorf("it printed %s", start+rest)
	}
}

func TestFollowPrintsEveryClaimAndResumes(t *testing.T) {
	t.Parallel()
	node, state := startMCPLab(t, 1)[0].Node, filepath.Join(t.TempDir(), "state")
	follow := func() *exec.Cmd {
		return claimsProcess(t, node.API, node.Agents[0].Token, "--follow", "--state", state)
	}
	publish := func(bodies ...string) {
		for _, body := range bodies {
			_, err := node.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "s", Body: body})
			must(t, err)
		}
	}
	expect := func(out *bufio.Reader, bodies ...string) {
		t.Helper()
		for _, body := range bodies {
			line, err := out.ReadBytes('\n')
			must(t, err)
			var c client.Claim
			must(t, json.Unmarshal(line, &c))
			if c.Body != body {
				t.Fatalf("it printed %s, want %q", line, body)
			}
		}
	}
	refused := func(why string) {
		t.Helper()
		if out, err := follow().CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
			t.Errorf("it said %q (%v), want %q", out, err, why)
		}
	}
	for _, run := range []string{"first", "second"} {
		publish(run+" a", run+" b")
		readOnly, err := os.Open(os.DevNull)
		must(t, err)
		unwritten := follow()
		unwritten.Stdout = readOnly
		if unwritten.Run() == nil {
			t.Error("it could not write, and did not fail")
		}
		must(t, readOnly.Close())

		cmd := follow()
		out := startReading(t, cmd)
		expect(out, run+" a", run+" b")
		publish(run + " live")
		expect(out, run+" live")
		refused("is using it")
		must(t, cmd.Process.Signal(os.Interrupt))
		must(t, cmd.Wait())
	}
	node = startMCPLab(t, 1)[0].Node
	refused("print every claim again")
	must(t, os.WriteFile(state, []byte("{}"), 0o600))
	refused("not a state file")
}
