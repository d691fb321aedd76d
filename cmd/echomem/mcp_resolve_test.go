package main

import "testing"

func TestMCPDatesAResolveByItsFix(t *testing.T) {
	t.Parallel()
	const before, fix = "2026-03-03T12:00:00Z", "2026-03-04T12:00:00Z"
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	crash := func(built string) object {
		return object{"subject": "CVE-1", "verdict": "crashes", "built_at": built, "evidence": []object{{"uri": built}}}
	}
	bug := ann.call("observe", crash(before), "Count 1")["id"]
	if resolved := ann.call("resolve", object{"finding": bug, "at": fix}, "Count 1", "Resolved"); dig(resolved, "finding", "open_count") != 0.0 {
		t.Errorf("the resolve gave %v", resolved)
	}
	if again := bob.call("observe", crash(fix), "Count 2"); dig(again, "finding", "open_count") != 1.0 {
		t.Errorf("a crash of the fix gave %v", again)
	}
}
