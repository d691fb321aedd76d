package main

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestMCPGuardKnowsAllOfAFindingsEvidence(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	publish := func(t *testing.T, agent int, r client.Request) client.Claim {
		c, err := nodes[0].Node.Client(agent).Publish(t.Context(), r)
		must(t, err)
		return c
	}
	seen := func(t *testing.T, verdict, uri string) client.Claim {
		return publish(t, 0, client.Request{Kind: client.Observe, Subject: t.Name(), Verdict: verdict, Evidence: []client.Evidence{{URI: uri}}})
	}
	derived := func(t *testing.T, agent int, from client.Claim) string {
		return publish(t, agent, client.Request{Kind: client.Derive, Subject: t.Name(), Verdict: "bad", Parents: []string{from.ID}}).Finding
	}
	withheld := func(t *testing.T, c client.Claim) client.Claim {
		withholdInLab(t, lab.Dir, nodes[0], c.ID)
		return c
	}
	for name, arrange := range map[string]func(*testing.T, mcpAgent) (finding string, copied any){
		"beneath an own derivation": func(t *testing.T, _ mcpAgent) (string, any) {
			return derived(t, 0, seen(t, "crashes", "s3://log")), "s3://log"
		},
		"withheld beneath a derivation": func(t *testing.T, _ mcpAgent) (string, any) {
			return derived(t, 0, withheld(t, seen(t, "crashes", "s3://log"))), "s3://log"
		},
		"beneath a late derivation": func(t *testing.T, _ mcpAgent) (string, any) {
			first := seen(t, "bad", "s3://other")
			for range 30 {
				publish(t, 1, client.Request{Kind: client.Relay, Parents: []string{first.ID}})
			}
			return derived(t, 1, seen(t, "crashes", "s3://log")), "s3://log"
		},
		"cut short": func(t *testing.T, cat mcpAgent) (string, any) {
			finding := seen(t, "bad", "s3://"+strings.Repeat("x", 600)).Finding
			return finding, dig(cat.call("search", object{"subject": t.Name()}, "Count 1"), "findings", 0, "claims", 0, "untrusted", "evidence", 0, "uri")
		},
		"withheld": func(t *testing.T, _ mcpAgent) (string, any) {
			uri := "s3://hunter2/" + strings.Repeat("x", 64)
			leak := withheld(t, seen(t, "bad", uri))
			for like, want := range map[string]int{uri: 1, uri[1:]: 0, "": 0} {
				page, err := nodes[0].Node.Client(1).Evidence(t.Context(), leak.Finding, like, "")
				if err != nil || len(page.Evidence) != want || strings.Contains(fmt.Sprint(page), "hunter2") {
					t.Errorf("evidence like %q is %v: %v", like, page, err)
				}
			}
			return leak.Finding, uri
		},
	} {
		t.Run(name, func(t *testing.T) {
			cat := connectAgent(t, nodes[0], 2)
			finding, copied := arrange(t, cat)
			cat.refused("observe", object{"finding": finding, "evidence": []object{{"uri": copied}}}, "use relay")
			cat.call("observe", object{"finding": finding, "evidence": []object{{"uri": copied}, {"uri": "s3://own"}}}, "Count 2")
		})
	}
}

func TestLikeConfirmsNoPartOfAWithheldURI(t *testing.T) {
	t.Parallel()
	secret, hash := strings.Repeat("3f", 32), strings.Repeat("a1", 32)
	uri := "https://logs.example/a?sig=" + secret
	node, finding := observeAndWithhold(t, client.Evidence{URI: uri, SHA256: hash})
	for like, want := range map[string]int{uri: 1, hash: 1, secret: 0, "s3://wrong/" + secret: 0, strings.ToUpper(uri): 0} {
		page, err := node.Node.Client(1).Evidence(t.Context(), finding, like, "")
		if err != nil || len(page.Evidence) != want {
			t.Errorf("evidence like %q is %v: %v", like, page, err)
		}
	}
}
