package main

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestMCPSkipsNothingWhenAListChangesBetweenPages(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	var claims []client.Claim
	for agent := range 3 {
		r := client.Request{Kind: client.Observe, Subject: "s" + strings.Repeat("3f", 500), Verdict: "v", Body: strings.Repeat("\U000e0041", 2000)}
		for i := range 10 {
			name := fmt.Sprint("input-", agent, "-", i)
			file, err := client.Attach(name, strings.NewReader(name))
			must(t, err)
			r.Evidence = append(r.Evidence, client.Evidence{URI: "s3://" + name + strings.Repeat("\U000e0041", 100)}, file)
		}
		c, err := node.Node.Client(agent).Publish(t.Context(), r)
		must(t, err)
		claims = append(claims, c)
	}
	ann := connectAgent(t, node, 0, "--files", t.TempDir())
	calls := map[string]object{"fetch": {"id": claims[0].Finding, "out": "inputs"}, "explain": {"id": claims[0].Finding}}
	for tool, arguments := range calls {
		arguments["after"] = ann.call(tool, arguments, "", "pass next")["next"]
		ann.call(tool, arguments, "")
	}
	_, err := node.Node.Client(0).Publish(t.Context(), client.Request{Kind: client.Retract, Parents: []string{claims[0].ID}})
	must(t, err)
	for tool, arguments := range calls {
		ann.refused(tool, arguments, "call again without after")
		delete(arguments, "after")
		ann.call(tool, arguments, "")
	}
}
