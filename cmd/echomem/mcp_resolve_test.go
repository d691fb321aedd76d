package main

import (
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

func TestMCPResolvesAndSeesARegression(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	seen := sighting("exploitable", object{"uri": "ann/log"})
	fix := object{"finding": ann.call("observe", seen, "Count 1")["id"], "body": "fixed in 9f2c1e"}
	first := bob.call("resolve", fix, "Count 1", "Resolved by n0000-a1", "not seen since")
	if again := bob.call("resolve", fix, "Count 1"); again["id"] != first["id"] || dig(again, "finding", "open_count") != 0.0 {
		t.Errorf("a retry gave %v after %v", again, first)
	}
	ann.call("search", object{}, "Count 1", "Resolved by")
	ann.call("search", object{"open": true}, "No finding matches")

	// The very same calls are new claims once the other has come between.
	back := ann.call("observe", seen, "Count 1", "seen again since: open count 1")["id"]
	why := bob.call("explain", object{"id": dig(first, "finding", "finding")}, "Count 1")
	if dig(why, "seen_since", 0, "id") != back {
		t.Errorf("the explanation does not give %v as seen since: %v", back, why)
	}
	second := bob.call("resolve", fix, "Count 1", "not seen since")["id"]
	bob.call("retract", object{"parent": second}, "Count 1", "open count 1")
	bob.refused("resolve", object{"finding": ""}, "finding")
}

func TestMCPDatesAResolveByItsFix(t *testing.T) {
	t.Parallel()
	const before, fix = "2026-03-03T12:00:00Z", "2026-03-04T12:00:00Z"
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	crash := func(built string) object {
		return object{"subject": "CVE-1", "verdict": "crashes", "built_at": built, "evidence": []object{{"uri": built}}}
	}
	bug := ann.call("observe", crash(before), "Count 1")["id"]
	doubted := object{"finding": bug, "at": fix, "body": "fixed?"}
	ann.call("retract", object{"parent": ann.call("resolve", doubted, "Count 1")["id"]}, "Count 1")
	ann.refused("resolve", doubted, "another body")
	if resolved := ann.call("resolve", object{"finding": bug, "at": fix}, "Count 1", "Resolved"); dig(resolved, "finding", "open_count") != 0.0 {
		t.Errorf("the resolve gave %v", resolved)
	}
	if again := bob.call("observe", crash(fix), "Count 2"); dig(again, "finding", "open_count") != 1.0 {
		t.Errorf("a crash of the fix gave %v", again)
	}
}

// Neither the dates nor the group's open count tell that the resolve has closed the first call's claim.
func TestMCPSeesARegressionAfterAResolveByASlowClock(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), node.Node.Client(1)
	seen := sighting("exploitable", object{"uri": "ann/log"})
	finding, _ := dig(ann.call("observe", seen, "Count 1"), "finding", "finding").(string)
	_, err := bob.Publish(t.Context(), client.Request{Kind: client.Resolve, Finding: finding, DefaultAt: time.Now().Add(-time.Hour)})
	must(t, err)
	_, err = bob.Publish(t.Context(), client.Request{Kind: client.Observe, Finding: finding})
	must(t, err)
	ann.call("observe", seen, "Count 2", "open count 2")
}
