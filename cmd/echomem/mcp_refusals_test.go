package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

// connectToReplies connects to a stand-in for a node, which gives each path a fixed status and body.
func connectToReplies(t *testing.T, replies map[string]fixedReply) mcpAgent {
	routes := http.NewServeMux()
	for path, r := range replies {
		routes.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", "https://moved.example/")
			w.WriteHeader(r.status)
			_, _ = io.WriteString(w, r.body)
		})
	}
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return connectAgent(t, &cluster.Process{Node: cluster.Node{API: server.URL, Agents: []cluster.Agent{{Token: "token"}}}}, 0)
}

type fixedReply struct {
	status int
	body   string
}

func TestMCPAdvisesOnRefusals(t *testing.T) {
	t.Parallel()
	id := "0000000000000001-" + strings.Repeat("ab", 32)
	ann := connectToReplies(t, map[string]fixedReply{
		"/v1/claims/":  {http.StatusGone, `{"detail":"it is from before the horizon"}`},
		"/v1/claims":   {http.StatusForbidden, `{"detail":"this token is read-only"}`},
		"/v1/compare":  {http.StatusMovedPermanently, ""},
		"/v1/findings": {http.StatusOK, `{"findings":[]}`},
		"/v1/status":   {http.StatusOK, `{"horizon":"2031-05-01T00:00:00Z"}`},
	})
	ann.refused("explain", object{"id": id}, "older than what the lab keeps")
	ann.refused("relay", object{"parent": id}, "read-only", "another ECHOMEM_TOKEN")
	ann.refused("compare", object{"a": id, "b": id}, "https://moved.example/")
	ann.call("search", object{"q": "old"}, "No finding matches", "before 2031-05-01T00:00:00Z may have expired")
}
