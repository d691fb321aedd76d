package main

import "testing"

func TestMCPJoinsTwoFindings(t *testing.T) {
	t.Parallel()
	nodes := startMCPLab(t, 2)
	ann, bob := connectAgent(t, nodes[0], 0), connectAgent(t, nodes[1], 0)
	crash := func(a mcpAgent, caller string) any {
		return a.call("observe", object{"subject": "png overflow copy < " + caller, "verdict": "reported", "evidence": []object{{"uri": caller}}}, "Count 1")["id"]
	}
	header, body := crash(ann, "header"), crash(bob, "body")
	ann.call("explain", object{"id": header}, "Count 1", "see alike")
	ann.refused("same", object{"finding": header, "as": header}, "as: has the same subject")
	link := ann.call("same", object{"finding": header, "as": body}, "Count 1", "the link does not hold")["id"]
	ann.refused("same", object{"finding": link, "as": body}, "finding: is a link")
	bob.call("same", object{"finding": body, "as": header, "body": "one bound"}, "Count 2", "the link holds")

	why := ann.call("explain", object{"id": header}, "Count 1", "2 findings are one bug, with a joined count of 2")
	found := ann.call("search", object{"joined": true, "min_count": 2}, "Count 1")
	if len(why["members"].([]any)) != 2 || len(dig(why, "links", 0, "by").([]any)) != 2 || len(found["findings"].([]any)) != 1 {
		t.Errorf("explain gave %v, and search %v", why, found)
	}
}
