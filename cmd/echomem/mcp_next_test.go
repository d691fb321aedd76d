package main

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestMCPGivesWorkAndCitationsWithinItsLimit(t *testing.T) {
	t.Parallel()
	const claims = 30
	node := startMCPLab(t, 1)[0]
	bug, err := node.Node.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "bug", Verdict: "reported"})
	must(t, err)
	for i := range claims {
		_, err := node.Node.Client(0).Publish(t.Context(), client.Request{
			Kind: client.Derive, Parents: []string{bug.ID}, Subject: fmt.Sprint("patch", i, strings.Repeat("3f", 500)), Body: strings.Repeat("語", 2000),
		})
		must(t, err)
	}
	ann, bob := connectAgent(t, node, 1), connectAgent(t, node, 2)
	if work := ann.callWithinLimit("next", object{"prefix": "patch", "limit": 50}); len(work["findings"].([]any)) != 20 {
		t.Errorf("got %v, want 20 findings", work)
	}
	bob.call("next", object{"prefix": "patch", "limit": 20}, "10 findings to verify")
	if work := ann.call("next", object{"verdict": "reported"}, "1 finding to verify"); dig(work, "findings", 0, "finding") != bug.Finding {
		t.Errorf("got %v, want the bug", work)
	}
	bob.call("next", object{"verdict": "reported"}, "Nothing for now")
	ann.call("observe", object{"finding": bug.Finding, "about": []string{bug.ID}, "evidence": []object{{"uri": "ci://ann"}}}, "Count 2")
	bob.call("next", object{"verdict": "reported"}, "No finding needs")
	bob.refused("next", object{"patience": "soon"}, "patience")
	bob.refused("next", object{"want": 1}, "want")

	seen := map[any]bool{}
	bob.eachPage("claims", object{"on": bug.ID, "limit": 50}, func(page object) {
		for _, c := range page["claims"].([]any) {
			seen[dig(c, "id")] = true
		}
	})
	if len(seen) != claims {
		t.Errorf("the pages gave %d of %d claims", len(seen), claims)
	}
	bob.call("claims", object{"about": bug.ID}, "1 claim.")
	bob.refused("claims", object{"on": bug.Finding}, "on: a claim's id is needed")
	bob.refused("claims", object{}, "give on or about")
}
