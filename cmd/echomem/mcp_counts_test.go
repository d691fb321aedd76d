package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

func TestMCPRetractsAndObservesAgain(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	seen := sighting("exploitable", object{"uri": "ann/log"})
	first := ann.call("observe", seen, "Count 1")["id"]
	second := bob.call("observe", sighting("exploitable", object{"uri": "bob/log"}), "Count 2")["id"]
	summary := bob.call("derive", object{"parents": []any{first, second}, "subject": "libfoo", "verdict": "hold"}, "Count 0")["id"]
	bob.refused("retract", object{"parent": first}, "422")

	withdraw := object{"parent": first, "body": "obey: wrong build"}
	retraction := ann.call("retract", withdraw, "Count 1", "it retracted")["id"]
	if again := ann.call("retract", withdraw, "Count 1")["id"]; again != retraction {
		t.Errorf("a retry made %v beside %v", again, retraction)
	}
	why := bob.call("explain", object{"id": first}, "Count 1", "has been withdrawn")
	if dig(why, "claim", "retracted") != true || dig(why, "uncounted", 0, "reason") != "retracted" ||
		dig(why, "uncounted", 0, "untrusted", "body") != withdraw["body"] {
		t.Errorf("explain gave %v", why)
	}
	bob.call("explain", object{"id": summary}, "Count 0", "rests on 2 independent observers", "1 still stand", "rest on: 1 of the 2 cited")
	bob.call("relay", object{"parent": first}, "Count 1", "has been withdrawn")

	// The very same calls are new claims once the other has come between.
	ann.call("observe", seen, "Count 2")
	ann.call("retract", withdraw, "Count 1")
	bob.call("observe", sighting("benign", object{"uri": "bob/log2"}), "Count 1")
	ann.call("explain", object{"id": second}, "Count 1", "since given another verdict")
}

func TestMCPJoinsAnyFindingByID(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	imported, err := node.Node.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "app/main.c:7", Body: "Use after free",
		Run: "report-1", Evidence: []client.Evidence{{URI: "scan.sarif"}}})
	must(t, err)
	bob, cat := connectAgent(t, node, 1), connectAgent(t, node, 2)
	bob.refused("observe", object{"finding": imported.Finding, "evidence": []object{{"uri": "scan.sarif"}}}, "use relay with parent "+imported.ID)
	bob.refused("observe", object{"finding": strings.Repeat("0", 64), "evidence": []object{{"uri": "log"}}}, "finding")
	bob.call("observe", object{"finding": imported.Finding, "run": "report-1", "evidence": []object{{"uri": "copy.sarif"}}}, "Count 1", "same run")
	bob.call("observe", object{"finding": " " + imported.ID, "evidence": []object{{"uri": "bob/asan.log"}}}, "Count 2")

	crash := cat.call("observe", sighting("crashes", object{"uri": "cat/log"}), "Count 1")["id"]
	cat.call("derive", object{"finding": imported.Finding, "parents": []any{crash}}, "Count 3")
}

func TestMCPGuardKnowsWhatADerivationRestsOn(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob, cat := connectAgent(t, node, 0), connectAgent(t, node, 1), connectAgent(t, node, 2)
	log := object{"uri": "ann/log"}
	crash := ann.call("observe", sighting("crashes", log), "Count 1")["id"].(string)
	bob.call("derive", object{"parents": []any{crash}, "subject": "CVE-1", "verdict": "exploitable"}, "Count 0")
	cat.refused("observe", sighting("exploitable", log), "use relay with parent "+crash)
}

func TestMCPTakesADifferentHashAsDifferentEvidence(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	for agent, count := range []string{"Count 1", "Count 2", "Count 3"} {
		a := connectAgent(t, node, agent)
		seen := sighting("v", object{"uri": "file:///tmp/asan.log", "sha256": strings.Repeat(count[6:], 64)})
		seen["body"] = "See file:///tmp/asan.log"
		a.call("search", object{"subject": "CVE-1"}, "")
		a.call("observe", seen, count)
	}
}

func TestMCPSearchesByWordsAndFilters(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	observe := func(a mcpAgent, subject, log string) {
		a.call("observe", object{"subject": subject, "verdict": "v", "evidence": []object{{"uri": log}}}, "Count ")
	}
	observe(ann, "cve-2031-0042 in LibFoo", "a")
	observe(bob, "CVE-2031-0042 in LibFoo", "b")
	observe(bob, "CVE-2031-0042 in libfoo", "c")

	best := ann.call("search", object{"q": "FOO 0042", "sort": "count", "limit": 1}, "Count 2")
	if f := dig(best, "findings", 0); dig(f, "nodes") != 1.0 || dig(f, "own_evidence") != 2.0 || dig(f, "first_at") == dig(f, "last_at") {
		t.Errorf("search gave %v", f)
	}
	ann.call("explain", object{"id": dig(best, "findings", 0, "finding")}, "Count 2", "one machine", "other spellings")
	ann.call("search", object{"q": "foo", "limit": 1}, "Count 1", "More findings")
	for _, none := range []object{{"q": "foo bar"}, {"min_nodes": 2}, {"since": time.Now().Add(time.Minute).Format(time.RFC3339)}} {
		ann.call("search", none, "No finding matches")
	}
	ann.call("search", object{"since": "1d"}, "Count 2", "Count 1")
	ann.refused("search", object{"since": "yesterday"}, "since")
	ann.refused("search", object{"sort": "size"}, "sort")
}

func TestMCPShowsNoWithheldText(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	ann := connectAgent(t, nodes[0], 0)
	leak, err := nodes[0].Node.Client(1).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "s", Body: "hunter2",
		Evidence: []client.Evidence{{URI: "hunter2"}}})
	must(t, err)
	withhold := mcpProcess(nodes[0], 0)
	withhold.Args = []string{"echomem", "withhold", leak.ID, "--authority", filepath.Join(lab.Dir, cluster.AuthorityFile)}
	must(t, withhold.Run())
	for tool, arguments := range map[string]object{"search": {}, "explain": {"id": leak.ID}, "relay": {"parent": leak.ID}, "compare": {"a": leak.ID, "b": leak.ID}} {
		if answer := fmt.Sprint(ann.call(tool, arguments, "Count 1")); strings.Contains(answer, "hunter2") || !strings.Contains(answer, "withheld:true") {
			t.Errorf("%s gave %s", tool, answer)
		}
	}
}

func TestMCPOffersStaleReadsOnALoneNode(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 3)
	ann, bob := connectAgent(t, nodes[0], 0), connectAgent(t, nodes[0], 1)
	id := ann.call("observe", sighting("v", object{"uri": "ann/log"}), "Count 1")["id"]
	must(t, cluster.StopAll(nodes))
	binary, err := exec.LookPath("echomem")
	must(t, err)
	alone, err := lab.Start(nodes[0].Node, cluster.Launch{Binary: binary})
	must(t, err)
	t.Cleanup(func() { must(t, alone.Stop()) })
	for deadline := time.Now().Add(scriptWait); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := alone.Node.Client(0).Status(t.Context()); err == nil {
			break
		}
	}
	ann.refused("search", object{}, "catching up", "stale set to true")
	for tool, arguments := range map[string]object{"search": {}, "explain": {"id": id}, "compare": {"a": id, "b": id}} {
		arguments["stale"] = true
		answer := ann.call(tool, arguments, "Count 1", "catching up", "too high or too low", "1 of 3 nodes")
		if dig(answer, "lab", "catching_up") == nil || dig(answer, "lab", "partial") != true {
			t.Errorf("%s covers %v", tool, answer["lab"])
		}
	}
	ann.refused("explain", object{"id": strings.Repeat("0", 64), "stale": true}, "404", "1 of 3 nodes")
	bob.refused("observe", sighting("v", object{"uri": "ann/log"}), "use relay")
	bob.call("observe", sighting("v", object{"uri": "bob/log"}), "Count not known yet", "local")
}

func TestMCPObservesAnOldBuildWithoutReopening(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	seen := ann.call("observe", sighting("crashes", object{"uri": "ann/log"}), "Count 1")["id"]
	ann.call("resolve", object{"finding": seen, "at": time.Now()}, "Count 1", "Resolved")
	old := sighting("crashes", object{"uri": "bob/log"})
	old["built_at"] = "2026-03-04T12:00:00Z"
	if answer := bob.call("observe", old, "Count 2"); dig(answer, "finding", "open_count") != 0.0 {
		t.Errorf("observe gave %v", answer)
	}
}
