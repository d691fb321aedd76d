package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func TestMCPSpellsOutHiddenCharactersInStructuredContent(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	observation := func(uri string) object {
		return object{"subject": "png", "verdict": "bad", "body": "C:\\users\nfine\U000e0041", "evidence": []object{{"uri": uri}}}
	}
	id := ann.call("observe", observation("s3://runs/\u202e17"), "Count 1")["id"]
	result, _ := bob.try("explain", object{"id": id})
	again, err := json.Marshal(result.StructuredContent)
	must(t, err)
	if strings.ContainsAny(string(again), "\u202e\U000e0041") || !containsAll(string(again), []string{`C:\\users\nfine\\udb40\\udc41`, `runs/\\u202e17`}) {
		t.Errorf("a host would show %+q", again)
	}
	if text := result.Content[1].(*mcp.TextContent).Text; !strings.Contains(text, `C:\\users\nfine\udb40\udc41`) {
		t.Errorf("the text does not decode to the body: %s", text)
	}
	if result, headline := bob.try("observe", observation(`s3://runs/\u202e17`)); !result.IsError || !strings.Contains(headline, "use relay") {
		t.Errorf("evidence that was copied as shown gave %q", headline)
	}
}
