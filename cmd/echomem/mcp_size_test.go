package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/client"
)

// At about 4.3 bytes to a token, this is a third of the 23,000 that whole output schemas took.
func TestMCPsListOfToolsIsShort(t *testing.T) {
	t.Parallel()
	tools, err := connectAgent(t, startMCPLab(t, 1)[0], 0).session.ListTools(t.Context(), nil)
	must(t, err)
	text, err := json.Marshal(tools)
	must(t, err)
	if len(text) > 32_700 {
		t.Errorf("the list takes %d bytes", len(text))
	}
}

func TestMCPGivesALineForEachOfManyFindings(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	see := func(agent, bug int, verdict string) client.Claim {
		c, err := node.Node.Client(agent).Publish(t.Context(), client.Request{
			Kind: client.Observe, Subject: fmt.Sprint("bug ", bug), Verdict: verdict, Body: "a long stack", Evidence: []client.Evidence{{URI: fmt.Sprint("log://", bug)}},
		})
		must(t, err)
		return c
	}
	for bug := range 10 {
		see(0, bug, "reported")
	}
	disputed := see(1, 4, "reported")
	see(2, 4, "benign")
	ann := connectAgent(t, node, 2)
	ann.call("resolve", object{"finding": disputed.Finding}, "Count 2")

	found := ann.call("search", object{"verdict": "reported"}, "Count 2, 1, 1, ", "10 findings")
	first, second := dig(found, "findings", 0).(object), dig(found, "findings", 1).(object)
	got := fmt.Sprint(first["finding"], first["untrusted"], first["open_count"], first["nodes"], first["own_evidence"], first["other_verdicts"], first["resolved_by"] != nil)
	if want := disputed.Finding + "map[subject:bug 4 verdict:reported] 0 1 1 [map[count:1 untrusted:map[verdict:benign]]] true"; got != want {
		t.Errorf("the first line has %s, want %s", got, want)
	}
	if len(second) != 5 {
		t.Errorf("a plain finding's line is %v, want its two counts, id, statement and claim", second)
	}
	ann.call("relay", object{"parent": dig(second, "claims", 0, "id")}, "Count 1")

	for _, full := range []object{{"subject": "bug 4"}, {"verdict": "reported", "detail": true}} {
		if result, _ := ann.try("search", full); !strings.Contains(result.Content[1].(*mcp.TextContent).Text, "a long stack") {
			t.Errorf("a search for %v leaves out the bodies", full)
		}
	}
}
