package main

import (
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

// observeAndWithhold starts a node, and returns it with a finding whose one witness is withheld.
func observeAndWithhold(t *testing.T, evidence ...client.Evidence) (node *cluster.Process, finding string) {
	lab, nodes := startMCPCluster(t, 1)
	c, err := nodes[0].Node.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "png", Verdict: "bad", Evidence: evidence})
	must(t, err)
	withholdInLab(t, lab.Dir, nodes[0], c.ID)
	return nodes[0], c.Finding
}

func withholdInLab(t *testing.T, dir string, node *cluster.Process, id string) {
	withhold := mcpProcess(node, 0)
	withhold.Args = []string{"echomem", "withhold", id, "--authority", filepath.Join(dir, cluster.AuthorityFile)}
	must(t, withhold.Run())
}

func TestMCPTakesAnOwnHashAtAWithheldURI(t *testing.T) {
	t.Parallel()
	uri, theirs := "https://ci.example/latest/asan.log", strings.Repeat("a1", 32)
	node, finding := observeAndWithhold(t, client.Evidence{URI: uri, SHA256: theirs})
	bo := connectAgent(t, node, 1)
	for _, copied := range []object{{"uri": uri}, {"sha256": theirs}, {"uri": uri, "sha256": theirs}, {"uri": "sha256:" + theirs}} {
		bo.refused("observe", object{"finding": finding, "evidence": []object{copied}}, "use relay")
	}
	bo.call("observe", object{"finding": finding, "evidence": []object{{"uri": uri, "sha256": strings.Repeat("b2", 32)}}}, "Count 2")
}
