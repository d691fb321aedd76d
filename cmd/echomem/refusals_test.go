package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/test/lengthy"
)

func inManual(t *testing.T, page, pattern string) [][]string {
	text, err := os.ReadFile("../../docs/" + page)
	must(t, err)
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
	if len(matches) == 0 {
		t.Fatalf("%s lacks %s", page, pattern)
	}
	return matches
}

// A proxy gives each refusal of the manual's table once, and then passes the publish on.
func TestEveryClientRetriesTheRefusalsThatTheManualCallsTemporary(t *testing.T) {
	lengthy.Test(t)
	node := &cluster.Process{Node: startMCPLab(t, 1)[0].Node}
	target, _ := url.Parse(node.Node.API)
	var due atomic.Pointer[client.Problem]
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p := due.Load(); r.Method == http.MethodPost && p != nil {
			due.Store(nil)
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(p.Status)
			_, _ = fmt.Fprintf(w, `{"type":%q,"status":%d,"detail":"as planned"}`, p.Type, p.Status)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	node.Node.API = proxy.URL
	succeeds := func(command ...string) bool {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Env = append(mcpProcess(node, 0).Env, "PYTHONPATH=../../python")
		return cmd.Run() == nil
	}
	agent := connectAgent(t, node, 0)
	clients := map[string]func(subject string) bool{
		"Go": func(subject string) bool {
			_, err := node.Node.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: subject, Verdict: "v"})
			return err == nil
		},
		"the command": func(subject string) bool { return succeeds("echomem", "observe", subject, "v") },
		"Python": func(subject string) bool {
			return succeeds("python3", "-Bc", "import echomem, sys; echomem.Client().observe(sys.argv[1], 'v')", subject)
		},
		"MCP": func(subject string) bool {
			result, _ := agent.try("observe", object{"subject": subject, "verdict": "v", "evidence": []object{{"uri": "s3://" + subject}}})
			return !result.IsError
		},
	}
	if !succeeds("python3", "-Bc", "import sys; sys.exit(sys.version_info < (3, 11))") {
		t.Skip("needs python3 3.11 or later")
	}
	temporary := inManual(t, "agents.md", `Both clients retry .* the answer is ([^.]*)`)[0][1]
	refusals := append(inManual(t, "reference/api.md", "(?m)^\\| `([a-z-]+)` \\| (\\d+) \\|"), []string{"", "a-proxys", "502"}, []string{"", "a-proxys", "504"})
	published := 0
	for _, row := range refusals {
		status, _ := strconv.Atoi(row[2])
		problem := &client.Problem{Type: client.ProblemType("urn:echomem:" + row[1]), Status: status}
		if problem.Type == client.ProblemInProgress { // only a preview gets it
			continue
		}
		for name, observe := range clients {
			due.Store(problem)
			published++
			if got, want := observe(fmt.Sprint("bug-", published)), strings.Contains(temporary, row[2]); got != want || due.Load() != nil {
				t.Errorf("after %s, %s succeeded: %t; it met the refusal: %t", row[1], name, got, due.Load() == nil)
			}
		}
	}
}
