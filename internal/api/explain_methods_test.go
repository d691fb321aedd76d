package api

import "testing"

func TestEachWitnessShowsTheMethodThatItCountsTowards(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		finding, again := n.see("png", 1).Finding, observe("png", "exploitable")
		for _, again.Method = range []string{"libfuzzer", "gdb"} {
			n.say(1, again)
		}
		witnesses := n.call("GET /v1/findings/"+finding+"/explain", "").json["witnesses"].([]any)
		equal(t, "the method", witnesses[0].(map[string]any)["method"], "libfuzzer")
	})
}
