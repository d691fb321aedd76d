package node_test

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/test/lengthy"
)

func TestAStandInServesOnlyANodesOwnAgents(t *testing.T) {
	lengthy.Test(t)
	lab, ctx := newLab(t, 3), t.Context()
	var stops []func()
	for _, n := range lab.Nodes {
		stops = append(stops, run(t, node.Options{Dir: lab.NodeDir(n)}))
	}
	for _, n := range lab.Nodes {
		awaitReady(t, n)
	}
	stops[0]()

	dir := lab.NodeDir(lab.Nodes[0])
	registry, err := identity.Open(disk.ReadOnly, filepath.Join(dir, node.RecordsDir))
	check(t, err)
	key, err := identity.ReadNodeKey(filepath.Join(dir, node.KeyFile))
	check(t, err)
	dial, err := mesh.GuestDialer(ctx, registry, key, lab.Nodes[0].Peer)
	check(t, err)
	g := guest.New(guest.Config{Node: key.Name(), Registry: registry, Dial: dial, Log: slog.New(slog.DiscardHandler)})
	g.Begin(false)
	defer g.End()

	agentOf := func(n cluster.Node) claim.EnrolmentID {
		agent, err := identity.ReadAgentKey(filepath.Join(lab.NodeDir(n), node.AgentsDir, n.Agents[0].Name+identity.KeySuffix))
		check(t, err)
		return agent.Enrolment()
	}
	own := agentOf(lab.Nodes[0])
	for _, c := range []struct {
		agent claim.EnrolmentID
		call  string
		want  int
	}{
		{own, "GET /v1/findings", http.StatusOK},
		{agentOf(lab.Nodes[1]), "GET /v1/findings", http.StatusUnauthorized},
		{agentOf(lab.Nodes[2]), "POST /v1/claims", http.StatusUnauthorized},
		{key.Enrolment(), "GET /v1/findings", http.StatusUnauthorized},
		{own, "GET /v1/blocks", http.StatusServiceUnavailable},
		{own, "GET /v1/claims/../blocks", http.StatusServiceUnavailable},
		{own, "POST /v1/drain", http.StatusServiceUnavailable},
	} {
		method, uri, _ := strings.Cut(c.call, " ")
		var answer guest.Answer
		eventually(t, func() (err error) {
			answer, err = g.Read(ctx, guest.Call{Agent: c.agent, Method: method, URI: []byte(uri)}, "", guest.Hooks{})
			return err
		})
		if answer.Status != c.want {
			t.Errorf("%s as %v got %d %s, want %d", c.call, c.agent, answer.Status, answer.Body, c.want)
		}
	}

	stranger, err := tls.Dial("tcp", lab.Nodes[1].Peer, &tls.Config{ServerName: "guest", InsecureSkipVerify: true})
	if err == nil { // TLS 1.3 refuses a client after its side of the handshake
		defer func() { _ = stranger.Close() }()
		_, _ = stranger.Write([]byte("\x00\x00\x00\x02{}"))
		_, err = stranger.Read(make([]byte, 1))
	}
	if err == nil {
		t.Error("a greeting with no key was answered")
	}
}
