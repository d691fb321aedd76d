package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestMCPSuitsStrictHosts(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	c, ann := connectByLine(t, node, "2025-11-25"), connectAgent(t, node, 0)
	tools, err := json.Marshal(c.ask(`{"jsonrpc":"2.0","id":2,"method":"tools/list"}`))
	must(t, err)
	if lists := strings.Count(string(tools), `"type":[`); lists > 0 {
		t.Errorf("%d schemas have a list as their type", lists)
	}
	if id, given := c.ask("{bad").(object)["id"]; given {
		t.Errorf("a parse error has the id %v", id)
	}
	reply := c.ask(`{"jsonrpc":"2.0","id":3,"method":"tools/call","params":{"name":"search","arguments":null}}`)
	if !strings.Contains(fmt.Sprint(reply), "No finding matches") {
		t.Errorf("null arguments got %v", reply)
	}
	ann.call("observe", object{"subject": "s", "verdict": "v", "body": nil, "about": nil, "confidence": nil,
		"evidence": []object{{"uri": "log", "sha256": nil}}}, "Count 1")
	ann.refused("observe", object{"subject": "s", "verdict": "v", "evidence": nil}, "needs evidence")
	ann.refused("explain", object{"id": nil}, "missing", "id")
	ann.refused("derive", object{"parents": []any{nil}}, "parents", "null has type")
}

// callWithinLimit goes by two bytes to a token, as hex takes.
func (a mcpAgent) callWithinLimit(tool string, arguments object) object {
	a.t.Helper()
	result, headline := a.try(tool, arguments)
	details, err := json.Marshal(result.StructuredContent)
	must(a.t, err)
	if size := len(headline) + len(details); size > 20_000 || result.IsError {
		a.t.Fatalf("%s gave %d bytes: %.300s", tool, size, headline)
	}
	answer := result.StructuredContent.(object)
	if answer["next"] != nil && !strings.Contains(headline, "pass next as after") {
		a.t.Errorf("%s does not say how to get more: %s", tool, headline)
	}
	return answer
}

func (a mcpAgent) eachPage(tool string, arguments object, visit func(object)) {
	a.t.Helper()
	for more := true; more; more = arguments["after"] != nil {
		page := a.callWithinLimit(tool, arguments)
		visit(page)
		arguments["after"] = page["next"]
	}
}

func TestMCPAnswersAreShortAndLeadToTheRest(t *testing.T) {
	t.Parallel()
	for name, filler := range map[string]string{"hex": "0x7f3a9c", "hidden": "\U000e0041\U000e0042"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const findings, agents, pieces = 6, 3, 20
			node := startMCPLab(t, 1)[0]
			var last client.Claim
			for i := range findings * agents {
				r := client.Request{Kind: client.Observe, Subject: "s" + strings.Repeat("3f", 500), Verdict: fmt.Sprint("v", i/agents), Body: strings.Repeat(filler, 2000)}
				for j := range pieces {
					uri := fmt.Sprint("s3://", i, "/", j, "/", strings.Repeat(filler, 50))
					r.Evidence = append(r.Evidence, client.Evidence{URI: uri, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(uri)))})
				}
				var err error
				last, err = node.Node.Client(i%agents).Publish(t.Context(), r)
				must(t, err)
			}
			ann, seen, body := connectAgent(t, node, 0), map[any]int{}, ""
			note := func(list any, key string) {
				items, _ := list.([]any)
				for _, item := range items {
					seen[dig(item, key)]++
				}
			}
			ann.eachPage("search", object{"limit": 50}, func(page object) { note(page["findings"], "finding") })
			ann.eachPage("explain", object{"id": last.Finding}, func(page object) { note(page["witnesses"], "id") })
			ann.eachPage("explain", object{"id": last.ID}, func(page object) {
				note(dig(page, "claim", "untrusted", "evidence"), "sha256")
				part, _ := dig(page, "claim", "untrusted", "body").(string)
				body += part
			})
			must(t, json.Unmarshal([]byte(`"`+body+`"`), &body)) // hidden characters are spelt out
			if len(seen) != findings+agents+pieces || body != last.Body {
				t.Errorf("the pages gave %d items, and %d of %d bytes", len(seen), len(body), len(last.Body))
			}
			for item, times := range seen {
				if times != 1 {
					t.Errorf("%v came %d times", item, times)
				}
			}
			relayed := ann.callWithinLimit("relay", object{"parent": last.ID})
			ann.callWithinLimit("compare", object{"a": last.ID, "b": relayed["id"]})
			ann.callWithinLimit("claims", object{"on": last.ID})
			ann.refused("explain", object{"id": last.ID, "after": "-1"}, "after")
			ann.refused("explain", object{"id": last.ID, "after": "60000.1"}, "without after")
			if _, refusal := ann.try("search", object{"limit": strings.Repeat(filler, 9000)}); len(refusal) > 10_000 {
				t.Errorf("a refusal has %d bytes", len(refusal))
			}
		})
	}
}
