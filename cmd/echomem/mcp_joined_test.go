package main

import (
	"slices"
	"testing"
)

func TestMCPGoesByAJoinedBugsGroup(t *testing.T) {
	t.Parallel()
	nodes := startMCPLab(t, 2)
	ann, bob := connectAgent(t, nodes[0], 0), connectAgent(t, nodes[1], 0)
	see := func(a mcpAgent, subject string) any {
		return a.call("observe", object{"subject": subject, "verdict": "reported", "evidence": []object{{"uri": subject}}}, "Count 1")["id"]
	}
	header, body := see(ann, "header"), see(bob, "body")
	ann.call("same", object{"finding": header, "as": body}, "Count 1")
	bob.call("same", object{"finding": header, "as": body}, "Count 2")

	fix := object{"finding": header, "body": "bounded the copy"}
	first := ann.call("resolve", fix, "Count 1")["id"]
	if see(bob, "body") == body {
		t.Error("a sighting after the group's resolve was taken for a retry")
	}
	if ann.call("resolve", fix, "Count 1")["id"] == first {
		t.Error("a resolve after the group's regression was taken for a retry")
	}

	cat := connectAgent(t, nodes[0], 1)
	trailer := see(cat, "trailer")
	ann.call("same", object{"finding": header, "as": trailer}, "Count 1")
	bob.call("same", object{"finding": header, "as": trailer}, "Count 2")
	see(ann, "alone")
	cat.call("observe", object{"subject": "alone", "verdict": "reported", "evidence": []object{{"uri": "cat/log"}}}, "Count 2")
	found := ann.call("search", object{"joined": true, "sort": "count"}, "Count")
	if dig(found, "findings", 0, "joined_count") != 3.0 {
		t.Errorf("the bug with three witnesses is not first: %v", found)
	}
}

func TestMCPExplainsAJoinedBugWithItsPatch(t *testing.T) {
	t.Parallel()
	nodes := startMCPLab(t, 2)
	ann, bob, log := connectAgent(t, nodes[0], 0), connectAgent(t, nodes[1], 0), []object{{"uri": "log://1"}}
	a := dig(ann.call("observe", object{"subject": "a", "verdict": "reported", "evidence": log}, "Count 1"), "finding", "finding")
	b := dig(bob.call("observe", object{"subject": "b", "verdict": "reported", "evidence": log}, "Count 1"), "finding", "finding")
	for _, agent := range []mcpAgent{ann, bob} {
		agent.call("search", object{"fresh": true}, "Count 1")
		agent.call("same", object{"finding": a, "as": b}, "Count")
	}
	bob.call("observe", object{"subject": "patch", "verdict": "fixes-it", "about": []any{b}, "evidence": []object{{"uri": "ci://2"}}}, "Count 1")
	bob.call("resolve", object{"finding": b, "body": "merged"}, "Count 1")
	why := ann.call("explain", object{"id": a, "fresh": true}, "Count 1", "see joined", "gave the same evidence", "see concerning")
	got := []any{dig(why, "joined", "other_witnesses", 0, "untrusted", "subject"), dig(why, "concerning", 0, "untrusted", "subject"), dig(why, "resolve", "untrusted", "body")}
	if !slices.Equal(got, []any{"b", "patch", "merged"}) {
		t.Errorf("explain gave %v", why)
	}
	ann.call("claims", object{"about": a}, "1 claim.")
}
