package main

import (
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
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

func TestMCPKnowsWhatItShowedOfAClaimThatIsNowWithheld(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	ada, bo := nodes[0].Node.Client(0), connectAgent(t, nodes[0], 1)
	long, quoted := "https://logs.example/17?token="+strings.Repeat("Zq81", 150), "s3://runs/17/asan.log"
	root, err := ada.Publish(t.Context(), client.Request{
		Kind: client.Observe, Subject: "png", Verdict: "crashes", Body: "The log is at " + quoted + ".", Evidence: []client.Evidence{{URI: long}},
	})
	must(t, err)
	above, err := ada.Publish(t.Context(), client.Request{Kind: client.Derive, Subject: "png", Verdict: "bad", Parents: []string{root.ID}})
	must(t, err)
	bo.call("search", object{"subject": "png"}, "Count 1")
	withholdInLab(t, lab.Dir, nodes[0], root.ID)
	for _, finding := range []string{root.Finding, above.Finding} {
		for _, uri := range []string{terminal.Cut(long, 400), quoted} {
			bo.refused("observe", object{"finding": finding, "evidence": []object{{"uri": uri}}}, "use relay with parent "+root.ID)
		}
	}
	bo.call("observe", object{"subject": "gif", "verdict": "crashes", "evidence": []object{{"uri": quoted}}}, "Count 1")
	bo.call("observe", object{"finding": root.Finding, "evidence": []object{{"uri": quoted}, {"uri": "s3://runs/18/asan.log"}}}, "Count 2")
}

func TestWithholdingAResolveHidesOnlyItsNote(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	agent := nodes[0].Node.Client(0)
	seen, err := agent.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "png", Body: "it crashes"})
	must(t, err)
	resolve, err := agent.Publish(t.Context(), client.Request{Kind: client.Resolve, Finding: seen.Finding, Body: "password"})
	must(t, err)
	withholdInLab(t, lab.Dir, nodes[0], resolve.ID)
	for id, want := range map[string]string{seen.ID: "it crashes", resolve.ID: ""} {
		if c, err := agent.Claim(t.Context(), id); err != nil || c.Body != want {
			t.Errorf("a claim of the kind %s has the body %q, not %q: %v", c.Kind, c.Body, want, err)
		}
	}
}

// The record must name the finding, which may outlast the claim.
func TestAStatementThatIsWithheldWhilePendingIsHiddenInItsFinding(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	agent, absent := nodes[0].Node.Client(0), "0000000000000001-"+strings.Repeat("a1", 32)
	leak, err := agent.Publish(t.Context(), client.Request{Kind: client.Derive, Parents: []string{absent}, Subject: " db ", Body: "hunter2 <é>\n"})
	must(t, err)
	withholdInLab(t, lab.Dir, nodes[0], leak.ID)
	for body, hidden := range map[string]bool{"hunter2 <é>\n": true, "other": false} {
		c, err := agent.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "db", Body: body})
		must(t, err)
		if c.Withheld != hidden || (c.Body == "") != hidden {
			t.Errorf("%q is shown as %q, withheld: %v", body, c.Body, c.Withheld)
		}
	}
}
